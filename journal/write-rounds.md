# Rounds of writes

## Problem

An ack took about 40 ms at any load. A gateway lingered 40 ms, a leader 10, and each of about nine passes through a network thread waited for a poll of 2 ms.
A write also sent its page to the leader as plain text, which was the largest part of the bytes between nodes.

## Roofline

An edit's own work is about 126 µs ([roofline](roofline.md)). A round adds a fixed cost on each node, estimated at 1.5 to 3 ms: some 20 wake-ups, two to five WAL syncs of
two fsyncs each, and a frame for each peer. At 3,100 edits/s for a node, that is 12 to 24 µs for an edit with rounds of 40 ms, and 50 to 100 with 10 ms. So a short ack
and the lowest CPU cost exclude each other, and the interval must follow the load.

A profile of writes alone, in µs for an edit at 1,200 edits/s, under the conditions below, before these changes:

| Part | µs | Of which |
|---|---|---|
| Network threads | 524 | Polls and wake-ups 183, socket writes 80, HTTP handlers with JSON and chunking 82 |
| Event loops | 620 | WAL 159, applying on three log replicas 118, stores 125 |
| Workers | 254 | The leader's row read 36 |
| The rest, without compilers | 297 | |

Parsing the entry, decoding its rows for the feed and selecting a store's fields take about 45 together. Of 192 KB allocated, the log's applies take 20.

## Changes

| Change | Gain by itself |
|---|---|
| Rounds on the wall clock, entries that wait for their predecessor, unpaced threads for commits (`81c6b54a`) | At 300 edits/s, in the quieter 10 s windows: 0.5 ms in the gateway and 4.5 ms for the request, at the median. Of those, the commit took 3 and a WAL sync 1. The median ack of a whole run was 26 ms against 32 |
| Compression at the first gateway (`c0519e40`) | 8.0 to 5.7 KB between three nodes. It adds an estimated 20 µs, because the leader decompresses a page for a delta |
| The interval also follows the CPU utilization (`951c9367`) | Not measured apart. At the peak, the response time alone would have chosen rounds of 5 or 10 ms |
| A tail of 16 KiB for the log's blob file (`3953e606`), and one entry for a round on a busy node (`9c1bab28`) | Not measured apart. Together, the Raft loops went from 261 µs in one run to 132 to 223 in three |
| Feeds and file copies of stores from the same zone | In the simulator, with separate roles, no change of a busy feed crosses a zone. Placement groups already fetch locally |

## All together

Three nodes under `benchmarks/limit-memory` with 1,150 MiB, 200,000 chunks, 1,200 edits/s without searches, 75 s of warm-up and 30 s measured. The nodes, the
generator and the embedder had 4 cores of a machine **at a load average of 50 to 125**. So the new build always saw a busy CPU, and its short rounds were not exercised.
The runs mostly alternated, and none had a violation. The new build lacks the zone preference.

| | Before | After |
|---|---|---|
| µs for an edit, without compilers | 1,466; 1,533; 1,568; 1,557; 1,606; 1,613 | 1,506; 1,554; 1,241; 1,599; 1,661 |
| KB between nodes | 8.9; 7.9; 8.0; 8.0; 7.9; 8.0 | 7.7; 7.6; 5.7; 5.7; 5.7 |
| KB written | 25.9 to 27.5 | 24.3 to 29.1 |
| Ack p50 in ms | 55; 51; 55; 48; 52; 42 | 77; 169; 46; 73; 30 |
| Ack p99 in ms | 1,631; 133; 198; 144; 182; 88 | 1,996; 2,058; 391; 210; 109 |
| Import, chunks/s for a core | 2,105; 2,084; 1,934; 1,673; 1,922; 1,995 | 2,055; 1,934; 2,009; 1,819; 1,863 |

**The CPU cost did not change, and on saturated cores the acks were no faster and mostly slower.** The three runs with a p99 above 1 s stalled together with the generator. They also sent more bytes, probably
repeated appends. One of them refused 327 writes. The targets of 750 µs, and of 12 and 40 ms at half of the capacity, need a quiet machine and were not measured.

## What failed or was rejected

| Option | Result |
|---|---|
| The mean response time sets the interval | A few slow responses gave rounds of 40 ms. The median replaced it |
| Entries wait only for their predecessor | Requests that were not aligned made 1,000 entries a second in the simulator. A token bucket bounds that |
| Raft messages are batched by a task behind the runnable groups, without a timer | In the simulator, the groups no longer shared enough frames. The delay of 0.5 ms stayed, on an exact timer |
| `O_DIRECT` for the WAL, in a loop of writes of 4 and 32 KiB | With `fdatasync`, 48 to 56 µs of CPU against 50 to 70. With `O_DSYNC`, 38 to 59. On the busy machine, 98 to 121 and 70 to 80 against 105 to 117. That is a third of the WAL's cost at best, so it was not built |
| One fsync for the segment and the manifest | By reasoning: the manifest could become durable first, and a torn write would look like damage |
| Pipelined appends | Not built. A round ends before the next one starts, so there is nothing to pipeline |
| Slices of one encoding through the feed and the stores | Not built. It could save at most 3% |
| No row read at the leader | Not built. A put needs the old row's chunk list, readers and source versions, about 300 bytes for each page |
| The gateway sends chunk hashes first, and then only the new chunks | Not built. It would save an estimated 1 KB more, for a second round trip |
| A tail for the text store's blob files too | Its batches are large already, and a full disk then showed only at a flush |

## Rows

A workspace's ID and a reader list are still stored in every row. Directly after a load of 1.5 million narrow chunks with UUIDs and 16 dimensions, a chunk took 1,173 bytes:

| Part | Bytes |
|---|---|
| The log's rows, change index and text references | 161; 60; 41 |
| The stores' document rows and text references | 230; 28 |
| Blob files | 266 |
| Segments and journals of vectors and postings | 298 |
| WAL and the rest | 89 |

So even without any row, a chunk would exceed the target of 500 bytes in that state. It was not measured after a compaction.
