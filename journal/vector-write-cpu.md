# CPU of the vector write path

The goals were 20,000 imported chunks a second for each core (50 µs a chunk), and under 25 µs of a replica's loop for each edit, so
that one shard can take 20,000 edits a second. The first is not met. The second is met at 10,000 edits a second.

Figures are single runs of `all=3` on 12 pinned cores of a shared machine, from async-profiler. "After" includes the changes to the
write-back buffer and the page files that were made at the same time.

## A replica's loop

10,000 edits a second to one workspace of 450,000 chunks in one shard, in µs for each edit:

| On the owner's loop | Before | After | Change |
|---|---|---|---|
| Decompressing the new chunks' text | 10.3 | 0 | Moved to the worker pool |
| Rotating and quantizing | 9.9 | 0 | The same |
| Building embedder requests | 3.6 | 0 | The same |
| Draining the write-back buffer when vectors are stored | about 8 | 0 | The buffer drains in the background |
| All code of the vector store | 44 | 13 and 14 in two runs | |
| The same on the follower | 23 | 17 and 18 | |

The replica runtime adds about 5.5 µs, as a mean over the three stores. Moving work saves no CPU. A rate of 20,000 was not run on
these cores: at 10,000, two of three short runs already missed the latency limits, with write p99s of 615 and 889 ms against 193.

## Bulk import

`bench --size small --load-only`, then a second load of that size into the same cluster, in chunks a second for each core:

| | Before | After |
|---|---|---|
| First load | 5,737 and 6,144 | 5,685 and 7,149 |
| Second load, with the profiler attached | 8,150 | 10,221 |

The first load takes 30 s, and in its middle the JIT compiler uses over a third of the nodes' CPU. Another second load is left out,
because a node exited as the profiler attached and its log was not kept.

10 s of the second load, in µs for each chunk. The chunk counts come from rates sampled every 4 s, so the totals are approximate.

| Work, all replicas | Before | After |
|---|---|---|
| JIT compiler | 13.6 | 13.3 |
| Log | 14.9 | 11.1 |
| Network, without handlers | 13.5 | 10.3 |
| Flushes, compactions, background drains | 11.3 | 10.0 |
| Gateway, mostly compression | 11.0 | 7.8 |
| Replica runtime, text and metadata | 8.6 | 5.6 |
| Garbage collection | 2.6 | 4.9 |
| Vector: rows, pending set, pulls, index | 17.2 | 11.6 |
| Vector: rotation and quantization | 8.0 | 5.9 |
| Vector: embedder response | 4.0 | 1.7 |
| Vector: decompression and embedder request | 3.9 | 3.0 |
| Total | 109 | 86 |

Decompression and the request did not change, so a difference of a quarter can be noise. The work outside the vector store and the
compiler is 50 µs by itself. No change to the vector store alone can therefore reach the goal.

## Single changes

| Change | Gain |
|---|---|
| Decode base64 before parsing, because the JSON parser skips a string byte by byte | 1.9 to 3.6 µs a vector before, 0.9 to 1.4 after, in nine alternating microbenchmark runs |
| Pull 32 adjacent chunks of a workspace in turn instead of one, and refill with one write | A follower's drains in a deep backlog: 8.1 to 4.4 µs a chunk |
| Look up a pulled chunk once, instead of after every commit | Removes repeated lookups that took 1.9 µs a chunk in a deep backlog with one follower |
| Insert pending rows, so that their deletion cancels them in the buffer; check a workspace's size an eighth as often | Not measured separately |

## Rejected

| Idea | Result |
|---|---|
| Two Walsh-Hadamard stages in each pass | 3.9 to 4.7 µs a vector against 4.1 to 4.5 |
| That, and reading the quantizer's integer from the mantissa instead of casting | 4.7 to 6.2 against 4.5 to 5.1 |
| One value for all vectors of a document | Not built. An edit would rewrite 8 vectors on average instead of 1.3, and keys are already prefix-compressed beside values of 596 bytes |
| No chunk hash in a vector's row | Not built. It saves 32 of 3,900 bytes a chunk, and searches and pulls use the hash to detect a reused slot |

## Left

In a deep backlog a refill opens a cursor, which drains the write-back buffer on the loop: 7.6 µs a chunk at the owner. A cursor
that merges the buffer would avoid it. An edit decompresses a block of up to 16 KiB for one chunk, which takes 10 µs.
