# One admission control

**Problem.** Sixteen mechanisms refused or delayed requests, and read each other's refusals as evidence. Above its capacity a cluster served less than at it, after seconds of waiting.
[The design](../server/gateway/src/main/java/com/worthwise/gateway/admission/package-info.java) replaces the flood gate, the shedding on network threads, the throttles of puts, searches and
starts, the deferred puts and the slots of log reads. Their 2,358 lines, counted with the pools and the embedder's queue, became about 1,850.

## Measurements

Three nodes of 1,214 MiB, the load generator and the embedder shared 10 cores of a machine with a load average near 100. The production profile without erasure, 1.5 million chunks, 25 s after a warm-up
of 45 s. Each row is one run. **The new build also has that day's other speed work**, and its capacity on these cores was not found: 1,300 edits/s met the latency limits (search p99 45 ms, on a quieter machine) without any refusal, the cold start included. The former build missed the latency limits at 2,000 edits/s.

| Offered | Build | Edits/s | Searches/s | Served searches: p50, p99 in ms | Refusals: p50, p99 | 503, `partial`, no connection | Searchable p99 |
|---|---|---|---|---|---|---|---|
| 3,600 edits/s | `96bf524d` | 841 | 411 | 2,343; 4,526 | 1,630; 4,821 | 4,944 | 22 s |
| 3,600 | `8889c571` | 1,986 | 440 | 109; **921** | 43; **442** | 0 | 2.3 s |
| 4,500 | `be0502e0` | 1,637 | 324 | 116; **866** | 19; **287** | 0 | 6.5 s |

No delete or patch of readers was refused in these runs. **The targets of 200 ms for accepted searches and 100 ms for refusals are missed at p99.** The limit holds the median, and about 12 threads of each node still
waited for a core. The tail was not traced. A development build served only 856 edits/s in a run in which the nodes got 5.5 of the cores, with stalls of 3 s.

At 700 edits/s, one more workspace sent 1,000 hybrid searches with `top_k` 100 and 1,000 puts of 9 KB a second, from 11 s before the measurement. No request of the others was refused.

| Build | Others' searches: p50, p99 in ms | Flood's searches served per second | Flood's refusals: p50, p99 |
|---|---|---|---|
| `96bf524d` | 32; 144 | 6 | 60; 131 |
| `be0502e0` | 88; **452** | 87 | 64; 3,998 |
| `8889c571` | 21; 59 | 57 | 1; 49 |

The second build took requests that were refused for memory after their admission for completions, and raised its base latency with its limit. The third differs in both, and in a target of 120 ms instead of 200 for writes.

## Nine machines

One run of 300 s at 33,000 edits/s, three times a rate that had no errors, served 15,802. Served searches took 97 ms at p50 and **786** at p99, and refusals 52 and **1,019**. No revocation was refused, but
[19,840 writes timed out](bugs/deletes-wait-behind-their-own-limit.md). The gateways' limits ended between 9 and 1,679, and they refused from 103,000 to 1,242,000 requests each.

Would the later fixes hold there, also beside a lost zone? `c08f2455` ran on new machines, with the production profile but no backup, one earlier edit for a page, and `placement.min_free_disk=1GiB`. The hosts withheld 5 to 45% in the last run. Each is one run, and none had a wrong answer.

| Edits/s offered; seconds | Fault | Served | Served search p50, p99 in ms | Refusal p99 in ms | Other results |
|---|---|---|---|---|---|
| 9,000; 120 | | 9,000 | 44, **359** | 2,972 | **0.075%** errors, against 1.1% before |
| 33,000; 300 | | 18,499 | 72, **642** | **615** | No write timed out, and no node was `down` |
| 33,000; 150 | A zone is cut off for 60 s | 13,051 | 73, **570** | **534** | **One running node was marked `down`**, 36 s after the cut had ended. `status` was healthy within a minute of the end |
| 6,000; 170 | The same | 5,845 | 41, **473** | 3,619 | At the other zones' gateways, **182** searches and 1,969 writes failed. **48.9 s** of searches were degraded, and **14.1 s** of writes. In the 40 s before the cut, 13.6 s and 0 |

So the latency limits are still missed. They were missed without an overload too, so these runs cannot separate the admission's share from that of the hosts.

`af5191cf` repeated them on hosts that withheld 0 to 4%, with generators that [keep their connections](bugs/slow-requests-in-an-overload.md). Hosts and build changed together, so the gain cannot be attributed. Each is one run, in this order.

| Edits/s offered; seconds | Fault | Served | Served search p50, p99 in ms | Refusal p99 in ms | Other results |
|---|---|---|---|---|---|
| 9,000; 120 | | 9,001 | 25, 69 | | No error. No erasure pass ran |
| 27,000; 300 | | 20,217 | 85, **343** | **159** | Erasure rewrote 52 MB/s |
| 6,000; 170 | A zone is cut off for 60 s | | 25, 89 | | At the other zones' gateways, no search and 187 writes failed. 1.0 s of searches were degraded, and 0.4 s of writes |
| 45,000; 300 | | 18,047 | 61, 175 | 82 | Erasure rewrote 5 MB/s |

In both overloads every error was a 429, no node was marked `down`, and `status` was healthy after the run's recall was measured. The capacity lies between 9,000 and about 20,000, and was not searched for.
An overload with a lost zone was not repeated. Each generator compared only one search of each class, and two such means were **0.90** and **0.925**, against 0.95. That is too few to judge recall.

## Options

| Option | Outcome |
|---|---|
| A queue at the node that does the work | Not built. A write's work at followers and stores cannot be refused there, and each refusal costs a round trip |
| A node's own measure of its run queue, sent to the gateways | Not built. It needs no base latency, but misses disks and lagging stores, and depends on the threads |
| Only a queue for each partition | Too fine, by calculation: nine gateways with 18 partitions run 162 searches at a limit of 1, and the cluster needs about 130 |
| Only a queue for the gateway | A hot node would throttle everything, or nothing |
| The same limit and queue for a flow, a partition and the gateway | Chosen |

## What failed on the way

The base latency was the hard part. Most of these showed in the model of `AdmissionControlTest`.

- **Each gateway raised its base when its own decrease had no effect.** With several gateways none has, so the latency rose without bound. A base that decayed, and one raise in every 4 s, still drifted from 136 to 400 ms in 30 s.
- **The shared queues took turns at refusing**, and each took its turn off for the end of the overload. A refusal now counts as an arrival at the later queues.
- **On real processes, one of three gateways refused nothing**, while the others were at their lowest limit. It had learned its base before them. The controller now tells all gateways of an overload. Their shares still differ: they refused 24,000 to 72,000 requests in the run at 3,600.
- **A step from 5 to 200 ms at 90% load caused refusals for as long as it lasted**, because each test of the limit built a backlog. A steady latency below the limit now becomes the base without a test.
- **A flood was defined by its current throughput**, which the throttling lowers, so by reading a regular workspace could have stayed throttled. It is now compared with its earlier rate.
- **A log that deferred every put looked like a silent one**, and the limit doubled to 2,400.
- **A first limit of 6 writes** made a burst of 15 puts take six requests to the log instead of two.

## Open

- [The slowest requests in an overload](bugs/slow-requests-in-an-overload.md#open).
- A flood below twice a workspace's earlier rate is held only at the ordinary target. A flood over many workspaces is an ordinary overload. Dropping the comparison would leave a regular workspace throttled.
- Fairness is by time in the slots and by the size of bodies. The stores' work after an acknowledgment counts only once they lag.
- The query embedder keeps its own queue and `SaturationDetector`, because bursts at an idle embedder must start at once.
- In two runs of a flood at twice the query embedder's rate, 19 and 0 of the others' 600 searches failed, the first on a busier machine, with a p99 of 1.9 and 1.5 s. Counting the embedding in the flow's latency gave
  0 and 1.0 s, but refused a busy workspace at a slow embedder with capacity (`QueryFloodSimulationTest`), so it was not kept.
- Floods of one workspace on three nodes that shared six cores, after their first 4 s, at `0f1bfad8`: the others' search p99 was 53 to 59 ms alone, and 49 to 51 beside 9,000 deletes or patches or 3,000 searches a second. Beside 9,000 small puts it was 49 in one run and 417 in another, and
  beside 3,000 puts of 8 KB, which followed them, 342 and 1,052. None of their requests was refused, and their edits were searchable within 3.4 s at p99 in the first of those runs.
- [Imports beside searches](bugs/import-starves-searches.md#open).
- A burst at several gateways gets a whole bucket at each. An exact bound needs a round trip for each request, or a smaller burst at one gateway.
