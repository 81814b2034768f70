# Rehearsing the large workspace, and indexes for selective keyword filters

**Problem.** The workspace of 60 million chunks had never run with hybrid searches. A keyword search under a selective filter checked thousands of chunks or read every page, and the first search of a large workspace took 210 to 642 ms.

**Method.** `benchmarks/large-workspace` on loopback held 5,987,043 short chunks of 768 dimensions, with `shard.max_chunks=1650000` for four shards in each store, and the refinement threshold at a tenth. Three log, two text and two
vector nodes shared 20 cores, later 6, of a machine at load averages of 60 to 190 on 32. **Each figure is one run unless it says otherwise,** and only CPU times and counts compare.

## What the rehearsal showed

At a tenth of the rate it met every rule for 40 s: search p99 154 ms, recall 0.964, no error. At 96 searches and 400 edits a second on 6 cores, the text nodes took 19 to 20 ms for a search and its edits, and the vector nodes 14 to 15.
With shards ten times as large, **the full rate needs an estimated 17 to 23 cores, against a limit of 16.** Both profiles are flat: the scan of term lists is 16% of a text node, and checking chunks 18%.

| Finding | Change |
|---|---|
| By the code, all keyword searches of a shard went to one replica | A hot workspace now uses the text replica with fewer reads in flight |
| A node of 2,288 MiB, which is 400 bytes for a chunk, has 212 for indexes. Splits and rebuilds then evicted and reloaded indexes for minutes | None. A node's fixed gigabyte needs about 12 million chunks to leave the 300 bytes of an index with its plane. Later runs used 2,785 MiB, which leaves 309 as such a node does |
| A search read 2.2 MB of vector segments for 78 records. Edits add document sections, but the cache of a full node held only those that were reserved at the load | Sections may grow by half into the memory that no index has taken. A later run read 0.05 MB, but followed an erasure that had merged the segments, so the gain is not isolated |
| Each checked chunk was looked up in every newer segment of postings | The Bloom filters of the vector lookups skip those. A test counts fewer reads. **The node's CPU showed no gain** within its noise |
| Attaching async-profiler crashed a node once, on a null thread-local in G1 | None |

## Selective filters

| Option | Verdict |
|---|---|
| Store postings for readers and attributes in each run | Not built: a format change, and bytes for every workspace |
| Cache the selected chunks of each filter | Not built. The first search of each principal would still read every page |
| **Build the vector index's `TermPostings` for each long run, on the heap** | Chosen. A run is immutable, so its index needs no maintenance. It takes 11 bytes for a document of the benchmark |

An index knows only its own run's headers. So it allows a document's chunks if any header at or above their layer matches, and the usual check of the newest header follows. If that rejects many, as after a mass revocation, the pass over all pages still runs.

The text nodes' CPU in ms for one keyword search of all four shards, one at a time. An attribute was patched into 1% and 0.01% of the pages.

| Share that passes | All | 1% | 0.01% | None |
|---|---|---|---|---|
| Before (`386200c0`) | 18 | 166 | 190 | 185 |
| With 1% of the heap, which was a tenth too little | 15 | 39; 54 | 40; 42 | 32; 33 |
| Also with the heap of the absent vector indexes | 13; 16 | 18; 23 | 10; 14 | 7; 10 |

## Restarts

The node restored its four indexes 12.6 s after its first log line, twice, with a cold page cache on 6 shared cores. Beside two other starting nodes and a build it took 16 s. The workers take 3 µs for a chunk: half for the lists, a quarter for the
document rows. Extrapolated, 15 million chunks need 53 s of CPU and 4 GB of reads, or 10 to 15 s on 8 idle cores. The disk did not hold that size.

**One restart took 160 s.** A new or split replica is erased 30 minutes after it appears, or at the next full hour, and that deletes the codebook and the checkpoint. Both replicas of a shard do so together, so neither can lend its assignments.
This probably explains [the earlier restart without a checkpoint](one-busy-workspace.md#a-restart). The remedy is to delete them only after their replacements are stored, which moves the end of an erasure, and was not built.

## The first search

Small workspaces never run the code for an index or a long term run. So a node now searches the first large workspace that it opens, 12 times by random vectors and 24 times by the text of its pages.

`benchmarks/first-search D 1500000 --set node.memory=4GiB` ran on 6 cores. **Its data was in tmpfs,** because other work had stalled the disk, so the figures omit disk reads, and the workspace was half as large as in the earlier run.

| After | ms |
|---|---|
| A restart and searches of other workspaces, alternating: without the warm-up | 178; **243; 232** |
| With it | 84; 102; 87, and 163 in the script's own run |
| The import | 71 |
| The stop of each node in turn | 83; 66; 79 |
| A restart, as the first search of the processes | **264**, of which 83 for the first call of the embedder |
| A split of a text shard | **218**, not examined |

## Bytes of postings

Not changed. A merged chunk already takes nearly all of the 350 bytes, so only almost continuous merging could reach them, and merges of postings are 5% of the scale model's CPU.
