# The replicas of a real machine, and what would limit 10 billion chunks

## Problem

Every figure for 2.5 billion chunks was extrapolated from 31 million, and the only run with 230 replicas on a node had failed. **That node now serves correctly and passes
`verify`. An edit costs 1.46 times the CPU that it does with 3 million chunks, against a target of 1.25.** The size was 13 million chunks, not the 75 million of the target, which need 90 GB of disk.

## Method

Three nodes at `caa3276e`, started as `benchmarks/limit-memory` does, with 1 GiB and 200 bytes for each chunk of a node's share. The load was
`bench --text narrow --dimensions 16 --ids uuid --workspace-chunks 15 --large-chunk-share 0.024`. The dense cluster had `log.initial_partition_count=26` and `shard.max_chunks=200000`,
so its shards were split during the load. It then got 2.28 million deletes of absent pages, one tombstone for each live page.

Everything shared 6 cores of a machine **at a load average of 60 to 240, with up to 32% of the CPU stolen**. Each figure is one run, and the two clusters did not fit the disk together, so they did not alternate.

| | 3 million chunks | 13 million chunks |
|---|---|---|
| Memory limit of a node | 1,220 MiB | 1,850 MiB |
| Log and store replicas of a node | 18 | 234 to 245 |
| File descriptors of a node | 1,450 | 11,300 to 13,800; 17,400 during the splits |
| Resident memory of a node | 1,050 MiB | 1,730 MiB |
| Disk bytes for a chunk after the load | 1,215 | 1,215 |
| Import µs for a chunk | 188; 202 | 314, with the splits |
| Idle cores of a node | not measured | 0.08 |
| **µs for an edit at 1,000 edits/s** (load average) | **2,334** (59) | **3,413** (143) |
| Disk reads; KB read; KB written | 2.5; 17; 19 | 4.7; 34; 23 |
| Search p99 and ack p99 in ms; errors | 31, 40; none | 134, 344; none |
| µs for an edit at 2,000 edits/s | 1,780; 2,130 | 2,916. The cores were saturated, and 24% of the requests got 429 |
| Violations | 0 | 0 |
| After a kill: ready; all replicas serve | not measured | 22 s; 22 s. During a verification: 28 s; 59 s |

The profiles have no dominant difference. The replicas' loops rose from 8% to 13% of the CPU, because a poll's changes are divided among more replicas, and the largest workspace got an index (2%).
The rest of the ratio is more disk reads and the busier machine, which we could not separate. The fixed gigabyte caches much of the small corpus and little of the large one.

The deletes arrived at 17,000 a second, and deletes are never paced. Replicas fell out of the feed cache, and those of one node needed four more minutes at the rate of `recovery.max_busy_percent`.

## What grew

| Finding | Change | Gain by itself |
|---|---|---|
| `verify` made four blocking disk reads for each page, one after another: the log's text and the store's, for each of two replicas. An earlier run had measured only its CPU | A snapshot reads up to 512 consecutive values or 256 KiB in one batch (`BlobReadAhead`) | A text cursor went from about 300 pages a second to 3,000 to 4,600. The whole verification was at 75% after 300 s, and now takes 250 s and 53 µs for a chunk. The first run overlapped an erasure pass, and the disk was saturated by other programs, so the gain on an idle disk is smaller |
| A sweep had at most 32 cursors for a store, on any number of nodes (by reading) | One for each node, up to 256 | Tested in the simulator only |
| Removing a segment file scanned every cached section of the node: 0.9% of an import's CPU with a cache of 428 MiB, and a real machine has 50 times that | Sections are indexed by file | Not measured |

The log could have prefetched texts by the lengths in its rows. But a chunk list omits trailing blanks, so only the blob references bound the memory of a batch.

## The full count on small disks

| 3 million narrow chunks, 83 for a workspace | Default | `storage.compress_all_rows` |
|---|---|---|
| Disk bytes for a chunk at the end of the load, which is the peak | 1,207 | 1,145 |
| Import µs for a chunk | 159 | 159 |

Compression saves only 5% during a load, because it applies to the last level. The target of 500 bytes needs other formats ([compact rows](storage-compact-rows.md)). The import's profile is flat:
no method of ours has over 3%, and the collector and the compilers take 30%. So neither was improved.

The generator takes 10.5 µs for a chunk. For 2.5 billion chunks it starts in 15 s and holds 554 MB. A mean of 75 chunks gives 31.9 million workspaces.

The planner's load model, with these sizes and disks of 22 GB, loaded 2.5 billion chunks in 20 minutes on 165, 180 and 200 nodes. No disk exceeded 19.9 GB: the log nodes of the large workspace shed other
replicas in time. **That is a model, not a measurement.**

## Ten billion chunks, on paper

**All of this is extrapolated:** 100 million workspaces, 1.75 billion pages and 50,000 edits/s, on machines of 8 cores, 64 GiB and 1.9 TB. The limits are in the order in which they bind.

| Resource | Arithmetic | Result |
|---|---|---|
| Disk | 4.25 KB for a chunk is 42.5 TB. At two thirds full | **34 machines**; the rows below assume 36 |
| Memory | 200 bytes for a chunk is 2 TB, at 63 GiB each | 30 machines |
| CPU | 1.56 ms for an edit on nine machines, times 1.46 for density, is 114 cores. At 60% | 24 machines |
| Messages | A gateway has 56 writes in a round of 40 ms, for 35 peers. By [the formula for 100 nodes](hundred-nodes.md#frames-for-an-edit), they take 1.0 frames each instead of 0.14 | 1.9 times the frames of nine nodes |
| Replicas | 3,300 vector shards of 3 million chunks, 830 text and metadata shards of 24 million, and 150 partitions | 240 on a node, as measured above |
| Controller | 4,300 replica sets. A planning round took 15 to 110 ms for 1,400 in the model, on the busy machine | Up to 0.3 s for a round, on one thread |
| Workspace table | About 105 bytes for each of 8.3 million workspaces on a node | 875 MB of a budget of 1.1 GB; it evicts beyond that |
| Erasure | 1.2 TB on a node, rewritten within an eighth of 24 hours | 110 MB/s for 3 hours |
| Repair | 1.2 TB from 35 peers, at the minimum of 16 MiB/s each | 34 minutes, if the copies spread over all peers |
| `verify` | 49 million pages for each text cursor, at 3,000 to 4,600 a second | 3 to 4.5 hours |

So machines can be added for all of these. Three things do not scale with machines:

1. **One workspace's log.** At 2.4%, the largest workspace has 240 million chunks and 4,000 writes a second on one leader. That is below `partition.max_writes_per_second`, but its log replica of about 90 GB is
   copied whole in a repair.
2. **Searches of that workspace.** It has at least 15 vector shards, and each of its 960 searches a second reads all of them. Four times the chunks at twice the rate cost up to eight times the CPU of 60 million,
   and more shards divide that cost without reducing it.
3. **Tombstones never expire.** Deletes are 7% of the edits, or 300 million a day at the peak. The disks above grew by roughly 260 bytes for each, so that is 80 GB a day, or 29 TB in a year of uninterrupted peak.
