# In an overload, searches and refusals took seconds

**Found by** [a run on nine machines](../admission-control.md#nine-machines) at three times their capacity.

**How it showed.** Served searches took 786 ms at p99, and refusals 1,019. The gateways' limits lay between 9 and 1,679. Below the capacity, a gateway on a slow host refused a tenth of its requests.

**Reproduction.** Three nodes with TLS, each on two cores of its own, and the production profile with 200,000 chunks and default erasure. The generator ran on other cores of a machine with a load average near 100.
3,000 edits/s met the latency limits for 25 s, and 3,500 did not. A temporary trace recorded each request's time in the gateway, and the limits twice a second.

| Cause | Fix |
|---|---|
| A gateway that refused nothing for a second took the overload for ended, and queued requests for up to 3 s again | While most gateways are overloaded, all keep their queues short |
| At a median of 45 or 90 ms, the slowest searches took 300 ms and more | The targets of reads are halved meanwhile |
| The gateway with the highest latency went to its lowest limit, and the others took its share | `GatewayLoads` gives each a floor of three quarters of the mean limit, or no limit while most have none |
| An HTTP thread ran for 28% of the time and waited for a core for 55%. On nine machines those were 32% and 54% | One thread for two cores instead of four, and at least two |
| With a few dozen workspaces, all flows became busy, and the shared limits got no samples | Many busy flows together steer them, which [does not suffice](#open) |

**Result** at 9,000 edits/s. Each row is one run, and only the first and the last two had a backup.

| Build | Seconds | Edits/s | Served searches at p99, ms: client; inside the gateways | Refusals at p99: client |
|---|---|---|---|---|
| `2d9effa4`, with a generator that was itself 174 ms late at p99 | 30 | 3,696 | 1,533; 855 to 3,238 | 1,969 |
| The first three fixes | 30 | 3,033 | 299; 145 to 162 | 207 |
| `0f1bfad8`, 70 s after a restart | 30 | 2,892 | **174**; 135 to 144 | **77** |
| Shortly before `eab12699`, on a corpus that the deletes drained | 300 | 4,259 | 586 | 630 |
| `eab12699`, with 5% deletes and 14% new pages | 300 | 3,912 | 673; **140 to 147** | 534 |

**Tests.** `AdmissionControlTest`: `threeTimesTheCapacity*` with a p99 of 200 ms again, and `gatewayOnASlowMachine*`. The slow host was checked in that model only, where a mean delay of 100 ms still gets 0.02% refused.

**Cost.** Two numbers in each heartbeat, and more threads. The first version compared a request's arrival with the time of the latest heartbeat, and so refused some below the capacity, which `FailoverSimulationTest` found. The figures above include that bug. That test also showed that a limit engaged when the arrivals stopped, because only slow requests remained to complete. It no longer does.

## Connection storms

On an idle machine of 32 cores, three nodes of four cores ran the production profile with TLS and a backup, on 400,000 chunks without ageing or erasure. They met the latency limits at 5,500 edits/s, and missed them at 7,000 after a shorter warm-up.

**Cause.** The generator closed thousands of idle connections together, and kept at most half of its limit. It then opened up to 9,300 in 5 s, and their handshakes delayed all requests.

**Fix.** `NettyHttpClient` keeps all its connections, and uses the oldest idle one before it expires (`NettyHttpClientTest`). The generator is still open loop. Each row is one run, with the p99 at the client in ms.

| Build | Edits/s offered; served | Seconds | Served searches | Refusals | Storm |
|---|---|---|---|---|---|
| `aefcb91e` | 12,000; 6,695 | 40 | **285** | **343** | 4,260 connections |
| | 16,000; 6,965 | 40 | **209** | **102** | None |
| | 20,000; 8,923 | 40 | **505** | **632** | 9,308 |
| With the fix, as in `fcdef20b` | 16,500; 8,511 | 150 | 176 | 70 | Not recorded |
| | 21,000; 9,608 | 150 | 199 | 86 | Not recorded |
| | 16,500; 8,788 | 300 | **250** | **191** | None, but requests of up to 6.7 s, which were not traced |
| | 21,000; 10,064 | 300 | **201** | 95 | Not recorded |

No run refused a revocation, marked a node `down` or gave a wrong answer.

## A few dozen workspaces

With 24 equal workspaces, the model served 3,410 of 5,000 requests a second at a p99 of 3 to 8 s. Every flow had its own queue, so the shared queues never saw the overload. Each flow also raised its base latency when its own decrease had no effect.

- Only eight flows now get a queue, which replaces the samples that many busy flows gave the shared limits. The p99 is 119 ms (`overloadThatMakesEveryWorkspaceBusy*`). An independent tester (a model) then showed that a flood beside eight busy flows was not logged, so two more queues are kept for heavy flows (`floodBesideManyBusyFlows*`).
- A latency above 500 ms that is late again after a raise of the base counts as saturation. With six workspaces, the p99 fell from between 4 and 13 s to 3.5.
- After a test of its base in an overload, a flow stayed at its lowest limit, and so stayed overloaded when its load had fallen. It now returns to its former limit (`searchesOfALargeWorkspaceRecover*`). Doing so for floods too failed `floodAtAHotNode*`.
- A queue that had not yet shown saturation took its expired requests for victims of an outage, and started all 170 of them. It now refuses them while others complete slowly (`OverloadSimulationTest.floodOfReads*`).

## Open

- **Both runs of five minutes missed the 200 ms,** one by 1 ms. They were not repeated on nine machines.
- **A gateway does not protect itself from a client's storm of handshakes.** A thread for them did not help, and was reverted (`git log --grep="TLS handshakes"`): its one run had a p99 of 2,810 ms.
- With six workspaces, the model's p99 is 3.5 s (`overloadFromSixWorkspaces*`), and with twelve it depends on the seed. A bound on the base latency did not help.
- The first 8 s of a rising overload count as a burst, so requests wait for seconds (`AdmissionControlTest.firstSeconds*`). A cold cluster then also answers 503. To keep 200 ms, a gateway would have to refuse within 100 ms, before it can tell an overload from a pause.

## Leads that needed no fix

- The 5.4 s after a restart on nine machines came from one of four generators, which was itself 104 ms late at p99. The other three measured 524 to 719 ms.
- No pause of the collector exceeded 138 ms in the nine machines' overload of 300 s. A longer leader timeout would lengthen every failover.
- Hedges fell to 1.4% of the served searches in the first run of 300 s, without a change of their budget.

## Tests that were relaxed earlier

- `FloodWindowTest.flowAtItsRegularRate*` was deleted with its class. Its stall of 8 periods, which is 2 s, is now `AdmissionControlTest.pauseOfTwoSecondsRefusesNothing`, with a large workspace and no refusal.
- `WriteSimulationTest.writeBehind*` keeps its pause. Without it, `RoundInterval` rightly lengthens the round, so the old case asserted against the design.
- `BackpressureTest` follows the documented majority rule, and has the case of the leader's disk. `PlannerPropertyTest` requires that the stores leave a lost zone before its drain.
