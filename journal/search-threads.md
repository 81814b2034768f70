# Where a search waits, and what its threads cost

**Problem.** The median search took 40 ms, of which the embedder needs 10, and about 1,000 µs of CPU against a
[limit](roofline.md) of 330. We wanted a p99 of 50 ms and 60 µs less for each edit. We got 6 to 8 ms off the median and 30 to 50 µs.

**Method.** `all=3`, 1 million chunks, 9,000 edits/s, 50 s of warm-up and 25 s measured, of which 15 were profiled. The nodes and the
generator had 12 pinned cores of a shared machine. **Each row is one run.** Unchanged code varied by 10% between runs, and the p99
followed the machine's other load (71 to 237 ms), so only medians are given. CPU figures are µs for an edit with its 0.24 searches.

## Threads

| Network threads | Server CPU | Profile: all | Profile: network, without building puts | Search p50, ms |
|---|---|---|---|---|
| At `1f12bbb`: 5, and one for read confirmations | 754 | 732 | 262 | 42.1 |
| The same with 2 | 666 | 631 | 203 | 37.8 |
| 2, and a search thread that polls every 1 ms | 716 | 696 | 230 | 34.6 |
| At `6823032`, with text deltas: 5 | 747 | 725 | 276 | 40.1 |
| 3, and confirmations on the search thread, in parallel with the leader's loop | 725 | 712 | 245 | 31.8 |
| 2, deferred wake-ups, timer step 2 ms; searches poll every 2 ms | 715 | 691 | 229 | 43.0 |
| **The same, every 1 ms** | 715 | 674 | 228 | 34.3 |
| The same, without pacing | 713 | 689 | 241 | 29.5 |

The cost follows the number of polls: a thread that polls 500 times a second takes about 5% of a core beyond its work. So the gain in
CPU comes from having fewer threads, and shrinks per edit at higher rates. The search thread buys latency, not CPU. We had expected
its batches to run much faster with warm caches, but the gateway's search code fell only from 30 to 25.

Waking workers after the poll, and the timer step, were not measured apart. Together they took parking from 24 to 17.

At 2,330 searches/s for each node the search thread was 51% busy, and at 720 it was 30%. Extrapolated, it saturates near 6,000.

## Where the time goes

All threads of a machine poll at the same instants, so a message usually waits a whole interval. That also held for a hand-off between
two threads of one node. A search passed up to 14 polls, and now passes about 11 of half the length.

| Step, ms | Before | After | Source |
|---|---|---|---|
| The client's send delay, and the polls that read the request and write the response | 3 | 3 | Estimated |
| `gateway.query_linger` | 5 | 5 | Half of the setting |
| The embedder call, of which 10 are the model | 14 | 14 | Mean of its timer, 13.2 to 14.8 |
| The scan's RPC, then the join's with its read confirmation | 18 | 10 to 12 | The rest of the median |

Under 1 ms of the last row is work. The tail is garbage collection: in a run at size `medium`, each node paused for about 20 ms every
4 to 5 s, and a search depends on all three. A p99 of 50 ms therefore needs a median near 26 ms. `network.search_poll_interval=0ms` and
a linger of 5 ms should come close, but cost CPU, which is the tighter target. The shorter linger was not run.

## The work itself

| Change | Before | After |
|---|---|---|
| JSON in a reused buffer, with strings escaped in place | 14.4 | 11.5 |
| Selection without branches, short first slices, a fingerprint of two words, prefetched list headers | 14.6 | 12.4 |
| Prefetching the readers' signatures | 6.4 | 5.2 |
| Quantizing a query once | 7.2 | 6.5 |
| Packing bit planes by swaps (encoding of chunks) | 8.6 | 8.2 |
| Reading documents only for the final results (rerank) | 12.9 | 13.4 |

Only the first three exceed the noise. We had expected 20 in all. When one cache miss was hidden, the profile mostly charged the next
instruction. The scan (14) and the rerank's reads (7) are bound by memory. We estimated that skipping the second half of far codes would
save under 3 at this size, and did not build it.

## The search thread collapsed under overload

Three nodes on 6 cores, 100,000 chunks, 12,000 edits/s and 12,000 searches/s offered, 15 s, one run each. The load generator refused
24 to 67% of the requests itself.

| | Edits/s | Searches/s | Searches that ended as 503 or `partial` |
|---|---|---|---|
| Before the search thread | 2,831 | 3,533 | 19,038 |
| With it | 3,953 | 857 | 48,653 |
| The probe of `ThreadLoad` passes through it | 3,945 | 1,109 | 43,337 |
| A read confirmation does not wait for the previous one's loop task | 3,974 | 1,081 | 44,464 |
| **`SearchThrottle`** | 5,868 | 1,528 | 304 |
| The same with two search threads | 4,048 | 1,910 | 106 |

The scheduler gave the search thread 15% of a core. The HTTP threads were no longer late, so they refused little, and searches timed out
after their work was done. With the throttle nearly all excess gets 429. Under such an overload, searches still get a smaller share of
the machine than before, and edits a larger one.
