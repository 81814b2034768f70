# What the JVM, Netty and malloc cost on a small node

**Problem.** In the scale model, network threads took 20 to 30% of the CPU, the collector 7% and the compiler 3 to 8%. Pauses were 3 to 5%
of the time, and an import caused up to 13 full collections on a node. Our own request code has no method above 1%, so we looked below it.

**Method.** Virtual machines of 8 cores, with 1,691 MiB for a node. Equal runs differed by 5 to 20%, so small effects could not be resolved.

## Socket buffers

With a heap of at most 512 MiB, Netty's default allocator pools nothing above 16 KiB. A node has exactly 512 MiB, and receive buffers have
32 KiB. Each socket read allocated and cleared native memory: 2.9% of the samples. With the pooled allocator that stack is gone.

## Workers

A second worker woke only after a task had waited 3 ms, which was tuned on cached tasks of 0.1 ms. Uncached ones take 1 to 2 ms. The pool
now predicts the wait from recent durations. At the peak a read then waited 0.4 to 0.5 ms on average. The earlier wait was not measured.

## The collector

About 110 to 160 MiB were live, and a young collection kept 20 MiB, of which three quarters survived the next one too. G1's adaptive
threshold reserves the whole young generation, so it marked after every third collection. One import on four nodes, each with other options, over 210 s:

| Node | Pauses, s | Full collections |
|---|---|---|
| As before: 8 threads, 2 for marking, one tenuring step | 28.0 | 28 |
| Threshold fixed at 45%, no tenuring step, 4 threads, 2 for marking | 45.7 | 110 |
| **Fixed at 55%, no tenuring step, 8 threads, 4 for marking** | 15.6 | 1 |
| Generational Shenandoah, counting only its degenerated and full cycles | 9.7 | 33 |

The machines and their shards differed, so this ranks the options only roughly. Under edits, no tenuring step copied 0.10 of the allocated bytes
instead of 0.13, and the fixed threshold halved the marking cycles. On 16 machines the collector fell from 0.14 to 0.29 cores
a node to 0.08 to 0.17, together with other changes that allocate less. Four nodes with a heap of 640 MiB used 0.06 to 0.10, which does not pay
for 100 MiB of caches. Four of 14 nodes still had full collections, 1 to 5 each.

Not built: Remark spends 90% of its pause unloading compiled code, but without that the code cache is never cleaned. The feed's tail and
Raft's entries are about a third of what survives, but a shorter tail would send a briefly paused replica to the disk.

## Trimming malloc

`TrimNativeHeapInterval=2000` looked like 0.6% of the CPU. Its log showed 27 to 128 ms for each trim, under malloc's locks, to free 50 MB
that were faulted in again. Wrong guess: that the pooled buffers made it unnecessary. The kernel killed one of two nodes without it.
A node now trims after it has grown by a third of its unused memory, which takes 0.2%.

## The compiler

C2 used about 130 s of CPU on each node after a start, and no method had over 2% of that. Three nodes on one machine:

| Options | Compiler's CPU for three nodes, s | Chunks/s for a core in a cold import | µs for an edit after 80 s |
|---|---|---|---|
| Default | 436; 470, and still busy | 1,272; 1,160 | 3,855; 3,794 |
| **`FreqInlineSize=120`, `InlineSmallCode=1500`** | 271; 278 | 1,512; 1,624 | 2,645; 2,521 |

On a faster machine, where both had nearly finished, an edit took 2,643 and 2,618 µs. A search of 1.5 million chunks took 3.9 to 4.1 ms
before and 4.1 to 4.2 after. The cost in a long run is unknown: the host of that comparison took half of the CPU away. Limits of 60 and 1,000 gave
no consistent further gain.

## Lingers

| Change | Result | Kept |
|---|---|---|
| `gateway.query_linger=4ms` | Median search 22.7 ms instead of 25.5 and 27.2 | No: fewer frames would share a socket write, and that count is the tighter target |
| `network.search_poll_interval=0ms` | 24.8 ms | No |
| Log, follower and write lingers and the poll interval nearly doubled | Median ack 61 ms instead of 31, and no less CPU | No |
| One write linger of 40 ms for the gateway, skipped when nothing is in flight | Median ack 40 ms instead of 31. At most 25 requests a second to each log node instead of 40 | Yes |

Wrong guess: that the shared linger would cut the cost at low rates. At 300 edits/s three nodes used 1.62 and 1.47 cores with it, and 1.88 and 1.37
without. That cost is not fixed: they used 0.17 cores at 1 edit/s and 0.5 at 30. Nearly every write is then an entry of its own, with three fsyncs
and several wake-ups on each node, so only a much slower ack would reduce it.

## One workspace at 20,000 edits/s

A put counted as bulk if it held 32 KiB and its workspace 4 MiB, which ordinary edits reach at this rate. The workspace's mean request must now be
that large too. One run each, on 32 cores:

| Build | µs for an edit | Ack p99, p99.9 in ms | Errors |
|---|---|---|---|
| Keyword postings built in advance | 1,130 | 6,414; 9,142 | 3.9% |
| Postings on demand | 692 | 838; 2,812 | 0 |
| And the new rule | 570 | 479; 574 | 0.13% |
| The same, on another machine | 797 | 1,138; 9,437 | 0.98% |

A third run had 1.6% errors, so the rule has shown no gain. The second fell behind for 21 s after young collections of 244 to 452 ms. The third had
no pause above 54 ms, but waited 84 s for the host's CPU. The cause is not established, and neither the tenuring threshold nor the linger was ruled out.

## The JVM options do not explain the busy workspace

Three more runs at 20,000 edits/s, one each, on an otherwise idle machine of 32 cores.

| Options | Ack p50, p99 in ms | Writes refused by a node | Writes that the generator could not send |
|---|---|---|---|
| `MaxTenuringThreshold=0` and less inlining | 175, 871 | 8,701 | 56,548 |
| The same with `--pre-touch` | 222, 735 | 4,858 | 34,742 |
| The tenuring and inlining of 0.1.0 | 120, 911 | 0 | 38,100 |

The last still fails, so the cause is elsewhere. Its old generations were half as large as in the first, so only small nodes keep the threshold of 0.
