# The cost of a write

## Problem

An edit with its searches [cost 1,640 µs](edit-cost.md) against a target of 720. The aim here was to halve the write path without postings and row formats. **That was missed.**

## Profile

`0aca900e` on three nodes of four pinned cores on a quiet machine, 1 million chunks, 6,000 edits/s offered with their searches, from async-profiler. That rate overloaded it, and 5,026 were acknowledged.
The table divides by the offered rate, so it is up to a sixth too low. The limits are those of the [roofline](roofline.md).

| Part | µs for an edit | Limit |
|---|---|---|
| Network threads without handlers, with the responses of searches | 107 | 15, with the next row |
| JSON, chunking and hashing | 22 | |
| Compression and decompression | 55 | 18, for new chunks and new pages |
| The leader's row read and evaluation | 43 | 22, with the next two rows |
| Applying in three log replicas | 38 | |
| Applying in six store replicas | 33 | |
| Raft and the commit threads; feeds | 85; 15 | 25 |
| WAL | 25 | 9, with the next row |
| Row drains and blob collection; vector segments | 47; 60 | |
| Embedding and pulls | 46 | 24 |
| Timer, pools and the rest | 74 | 0 |
| **Sum** | **650** | **113** |

Searches took another 548, postings 216, the compilers 167 and the collector 70. Only compression has a leaf above 20 µs. So even a write path at its limit would not reach 720 by itself.

## Changes

| Change | Gain by itself |
|---|---|
| The WAL bypasses the page cache (`f6c52dff`). It repeats its last partial block, and durability still comes from `fdatasync`, so the simulator's model is unchanged | In a loop of 48 KiB writes on a busy machine, with `O_DSYNC`: 142 to 152 µs of CPU against 300 to 605 in a reused file, and 218 to 237 against 447 to 541 in a new one. No gain at 4 KiB, so the manifest is still buffered |
| One factor scales the rounds, the leader's wait, the WAL's wait, the follower linger and the resend timer (`f715ac44`) | With rounds of 40 ms, an entry costs 2 messages in the simulator, because the followers take turns again. Near capacity, their feeds lag up to 75 ms more |
| A busy gateway asks for the stored chunk lists and encodes the deltas (`ae3509ab`) | Compression and decompression of puts fell from 70 to 37 µs in two profiles on a busy machine. The extra call added about 15 |
| The leader's warm-up takes 64 changes of an entry instead of 8 (`ca00fbfb`) | It had still taken 37 to 62 µs of an edit a minute after a start |
| An entry omits the shared entries of the previous chunk list (`dafdce26`) | Not measured apart |

## All together

At 3,000 edits/s with searches on the quiet machine, at 44% utilization, one run each. Only the WAL's write mode, the shorter rounds and the smaller entries apply at this load.

| | `0aca900e` | `dafdce26` | Target |
|---|---|---|---|
| Ack p50/p99, ms | 26.4/54.3 | 20.2/44.1 | 12/40 |
| µs for an edit | 1,716 | 1,761 | |
| KB written | 35.9 | 32.1 | 24 |
| KB between nodes, each in its own zone | 6.43 | 6.2 | 7, and 5 between zones |
| Import, chunks/s for a core | 2,874 | 2,879 | |

**There is no valid quiet run near capacity.** Both builds were overloaded at 6,000 edits/s. The new one used only 7.6 cores and kept reconnecting, so a node had probably exited, with the profiler attached
and under its memory limit. Its log was not kept, and an overload on another machine did not repeat that. The uncompressed text that a gateway keeps for its edits was unbounded in that build, and now has a limit.

Writes alone at 2,000 edits/s and 300,000 chunks, alternating on six cores of a machine **at a load average of 100 to 120**, so that the new build always saw a scarce CPU:

| | `1843d2df` | `dafdce26` |
|---|---|---|
| µs for an edit | 1,663; 1,558 | 1,560; 1,400 |
| Of that, without postings, searches, warm-up, compilers, collector and RocksDB's threads | 1,015; 957 | 950; 859 |
| Of that, the WAL's thread | 88; 70 | 52; 42 |
| KB written | 32.5; 31.8 | 30.2; 28.2 |
| KB between nodes | 5.62; 5.58 | 4.74; 4.77 |
| Ack p50/p99, ms | 45/185; 44/165 | 40/131; 32/82 |

So the write path became about 8% cheaper. An earlier pair, in which the new build lacked the last two changes and the machine stalled, gave 1,563 and 1,715.

## A mistake

A new leader continues the log time after a margin that covers the follower linger. Scaling the linger made that margin up to 55 ms too short. Each command now carries its leader's factor.

## Not built

| Option | Reason |
|---|---|
| Pipelined appends | A round still ends before the next one starts |
| Slices of one encoding through the feed | Parsing an entry, decoding its rows and selecting fields take about 20 µs together |
| Deltas from a gateway's own log replica | Five of eight gateways have none for a partition, and the leader would read the row again from its own disk |
| Plain text to the leader | It saves about as much CPU as the extra call, but adds an estimated 2.4 KB between nodes |
| Raft groups on the network thread | An apply that waits for the disk would stop every commit of the node |
