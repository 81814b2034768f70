# Under an overload from many workspaces, puts waited 10 s for their 429

**Found** in a run at 40,000 edits/s on nine machines, and reproduced in the simulator with three times the capacity, a tenth of it in one workspace and the rest in 4,500.

| Bottleneck | Cause | Fix | 429 at p90, before; after |
|---|---|---|---|
| The log | `PutThrottle` exempted every light workspace. Beside one busy workspace, all others are light | They are exempt for half of the log's rate | Some unanswered after 10 s; 1 ms |
| A store | `DeferredPuts` refused only a workspace with an average share, and one with nothing queued never has it | The share includes the new put | Over 9.3 s; 4 ms |

Three more steps were needed for the store.

- A busy workspace got one turn in 0.8 s among the others, so its puts passed their timeout in the queue. Each is now sent again within 2 s.
- New puts overtake queued ones, so a full queue only delayed the refusals: by 2.3 s at p90. It shrinks to 64 once a put has waited 2 s.
- That also refused five small workspaces beside a large one, whose shares a short queue cannot tell apart. It now shrinks only while a workspace holds under two puts on average.

The slowest refusal in steady overload takes about 4 s. At the onset, writes still wait until the overload has lasted 2 to 3 s.

**Test.** `OverloadSimulationTest.overloadFromManyWorkspacesIsRefusedQuickly`.
