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

## Open

- **The limits are missed over five minutes.** The slow requests wait before a gateway reads them, in episodes in which the generator uses all of its 3,333 connections to a gateway. We suspect that a pause makes clients open connections, whose TLS handshakes delay the others.
  A pause of the generator for 300 ms, with its connections open, had no lasting effect.
- **A thread for the handshakes did not help,** and was reverted (`git log --grep="TLS handshakes"`). Its one run of 300 s had a p99 of 2,810 ms, with a generator that stalled for 0.6 s. With that build and one node killed for 70 of 150 s, 2,914 edits/s were served at a p99 of 3,508 ms. Two searches got 503, and 38 writes 504.
- With 24 equal workspaces, the model had a p99 of 20 s, and still has 3 to 8 s (`overloadThatMakesEveryWorkspaceBusy*`). That test passed only while the bug of the heartbeat refused requests early.
- The first 8 s of a rising overload count as a burst, so requests wait for seconds (`AdmissionControlTest.firstSeconds*`). A cold cluster then also answers 503.

## Leads that needed no fix

- The 5.4 s after a restart on nine machines came from one of four generators, which was itself 104 ms late at p99. The other three measured 524 to 719 ms.
- No pause of the collector exceeded 138 ms in the nine machines' overload of 300 s. A longer leader timeout would lengthen every failover.
- Hedges fell to 1.4% of the served searches in the first run of 300 s, without a change of their budget.

## Tests that were relaxed earlier

- `FloodWindowTest.flowAtItsRegularRate*` was deleted with its class. Its stall of 8 periods, which is 2 s, is now `AdmissionControlTest.pauseOfTwoSecondsRefusesNothing`, with a large workspace and no refusal.
- `WriteSimulationTest.writeBehind*` keeps its pause. Without it, `RoundInterval` rightly lengthens the round, so the old case asserted against the design.
- `BackpressureTest` follows the documented majority rule, and has the case of the leader's disk. `PlannerPropertyTest` requires that the stores leave a lost zone before its drain.
