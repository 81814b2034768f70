# Three times the capacity

**Problem.** Above capacity, almost no write was refused and almost no search succeeded. The admission pools never filled, because
the requests waited in socket buffers and accept queues. The same delay stalled Raft keepalives, so elections turned writes into 504s.
[The design](../server/gateway/src/main/java/com/worthwise/gateway/admission/package-info.java) has the resulting limits.

## Measurements

Three nodes with every role, pinned to 4 cores of a quiet 8-core VM; the generator and the embedder had the other 4. `bench --size 100000
--rate 1000,2000,6000,2000 --warmup 15s --duration 15s`. About 2,000 edits/s and 480 searches/s saturate those cores while the JIT
compiler still takes a quarter of them. Each row is one run, and none had a violation. The builds also differ in unrelated speed work.

At 6,000 edits/s and 1,440 searches/s offered, about 111,000 requests:

| Build | Edits/s | Searches/s | 429 | Client timed out or had no free connection | 503 or partial | 504 | Search p99 afterwards |
|---|---|---|---|---|---|---|---|
| Before (16d84ae) | 1,820 | 104 | 72 | 75,971 | 6,269 | 1,249 | 2,039 ms |
| The four limits | 2,841 | 575 | 56,544 | 2,514 | 1,963 | 25 | 133 ms |
| With a first, ineffective change to accepting | 3,107 | 566 | 23,227 | 27,694 | 6,260 | 231 | 118 ms |
| With whole accept bursts, and adaptive timeouts of version checks | 2,253 | 691 | 65,970 | 0 | 1,502 | 192 | 146 ms |
| The same limits (109f1b9) | 2,056 | 764 | 65,342 | 0 | 3,071 | 1,888 | 80 ms |

In the last two runs, the following 2,000 edits/s had no error. Resident memory of the three nodes rose from 6.5 or 7.0 GB to 9.8 GB,
against 5.7 GB before, when the nodes never read most requests. We did not separate the growth of the heaps from that of the caches.

The four limits were measured together on real processes. Each is tested by itself in virtual time: `OverloadSimulationTest` (a slow
store, a slow log, an import), `ReadQueueTest` and `ThreadLoadTest`.

## Choices

- **Window, not a bound on lag.** Refusing while the lag exceeds 1 s admits 3 s of work first, and the lag keeps rising while that
  drains. A refusal probability proportional to the lag has the same delay in its loop. Both were rejected by reasoning. A window of
  recent throughput has no such delay.
- **Defer, then refuse.** With `Retry-After: 1` and 0.6 s of work at the store, refusing an import would leave the store idle. The
  gateway resends instead, and sheds only single puts, early, when many are waiting.
- **Newest first.** In order, every read that runs has waited for the whole bound. Newest first, those that run have hardly waited, and a
  burst that fits the timeout loses nothing.
- **Threshold of a network thread.** At 25 ms of probe delay, a cold cluster on a busy machine refused 25 requests at a rate that the old
  build had served. It is 80 ms.

## Wrong guesses

We expected lagging stores to be the main problem. On shared cores the network threads fall behind first: each ran 10 to 28% of
the time and waited for a core during the rest.

After the limits, some requests still took over 10 s. We guessed that Netty's 16 accepts for each pass were too few and raised that
number, which did not help. `/proc/net/tcp` still showed up to 3,443 connections in the accept queue. The epoll listener stops far
earlier unless `respectMaybeMoreData` is off. `AcceptBurstTest` times out without that.

## A thread for keepalives

Keepalives shared the starved network threads, and leaders changed in both overloaded runs whose logs we read. They and the
confirmations of reads now have their own connection and thread.

Three nodes on 4 pinned cores of a shared machine, with `bench --size 100000 --rate 1500,12000,1500 --warmup 10s --duration 15s` on 8
others. One run of each build; they differ only in two method IDs. At 12,000 edits/s and 2,880 searches/s offered:

| Keepalives on | Leader changes | Edits/s | Searches/s | 429 | 503 | `partial` | 504 | Client timed out or had no free connection | Ack p99 |
|---|---|---|---|---|---|---|---|---|---|
| The shared threads | 3 | 2,602 | 1,364 | 125,999 | 5,315 | 2,492 | 1,055 | 31,428 | 8.0 s |
| Their own thread | 0 | 3,522 | 1,497 | 132,775 | 170 | 1,406 | 56 | 16,119 | 2.7 s |

## Open

In that run, 3.6% of the searches offered still ended as 503 or `partial`, and 0.03% of the writes as 504, instead of 429. We did
not find out why there were 504s without an election.

## Failure detection without CPU

An independent tester (a model) ran four nodes and the load generator on four cores of a busy machine, at 8,000 edits/s with hybrid searches and no fault. Each version ran once.

| Version | Edits/s served | Nodes marked down by missed heartbeats | New leaders, with those of the start |
|---|---|---|---|
| `bf7e083` | 327 | 24 times | 16 |
| With the detection of gray failures | 630 | 25 times | 28, with a further run at 300 edits/s |

The new rules declared no node faulty and no disk blocked. Two links were relayed, for under 2 s each. No replica was repaired and no answer was wrong,
and the run at 300 edits/s that followed had no error. An overload that outlasts `repair.delay` was not tested.
