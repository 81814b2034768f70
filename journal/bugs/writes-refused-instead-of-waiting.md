# Writes got 429 where a short wait would have served them

**Found by** the developers (models): in `fair-import` and `pause-and-replay` on cold clusters, 0.2 to 2% of the edits got 429 without a
full backlog, and `resize` on two cores had hundreds.

| Cause | Fix | Test |
|---|---|---|
| A gateway held 32 puts for a lagging store, and at most 128, of whichever workspace. When the congestion window engages, it admits nothing for about a second, so even a small excess overflowed that | `DeferredPuts` holds 3 s of writes | `SlowClusterSimulationTest.putsWaitForAStoreThatIsSlightlyTooSlow` |
| The puts of a small workspace competed with those of the one that caused the lag | They are resent from each workspace in turn, and only those with an average share or more are refused | `laggingStoreRefusesOnlyTheWorkspaceThatOverloadsIt` |
| A leader refuses requests once its oldest has waited 2 s, even with 4 KB queued. The gateway passed that on, also for deletes | It sends them again until `gateway.write_timeout` | `writeWaitsForALeaderWhoseQueueIsOverdue` |
| While single writes were slow, an import had 128 KiB in flight, and its last puts expired although the log had capacity | Writes past half of their timeout keep 1 MiB in flight | `importDoesNotYieldToSlowSingleWritesUntilItExpires` |
| A network thread that was 80 ms late refused requests, even if it got 30 a second and was late because compilers had the cores. These were 597 of 729 failures in a run of `resize` | Below 200 requests a second it must be 500 ms late | `ThreadLoadTest.threadWithFewRequestsRefusesOnlyIfItIsVeryLate` |

A single write that expires in the gateway while its leader answers now gets 429, and no longer a 503 that claims there is no leader.

**Wrong guess.** At first a thread with few requests refused nothing at all. `resize` on two cores then had 1,124 writes without a response
within 15 s, against 53. A starved thread does need the relief.

**Cost.** Under a lasting overload of a store, the admitted puts of the heaviest workspaces wait about 3 s for their acknowledgement.
A write to a leader whose queue stays full gets its 429 after the timeout instead of at once, unless `PutThrottle` refuses it first.
