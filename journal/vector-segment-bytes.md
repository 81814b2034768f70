# Bytes of vector segments

## Problem

In the scale model at the peak, extents read 61 to 68 KB for an edit and wrote up to 12.5. Collecting at 12% garbage instead of 7.5% cut the
writes, but segments then took 1,660 bytes for a chunk, and the cluster exceeded its disk target. After 9 million edits they read 95 KB.

## Policies

`TrafficBenchmark DIRECTORY 600000 100 7`, one copy, means of the last five rounds, one run each. Each row changes one thing.

| Change | Reads for an edit | KB read | KB written | Bytes for a chunk |
|---|---|---|---|---|
| Base: 12% garbage, and new extents of searched workspaces cached as they are written | 2.43 | 43.3 | 4.3 | 761 |
| 7.5% garbage | 2.29 | 37.7 | 5.7 | 733 |
| 18% garbage | 2.62 | 52.7 | 3.1 | 810 |
| Merge 5 segments, or 12, instead of 8 | 2.38, 2.58 | 44.4, 43.7 | 4.3, 4.0 | 755, 763 |
| Planes from 512 vectors, or 256 | 2.85, 3.24 | 36.4, 33.6 | 4.4, 4.2 | 781, 815 |
| Background loads without a margin | 2.29 | 52.9 | | |
| No caching as extents are written (**chosen**; the other is `e282ef29`) | 2.50 | 42.6 | | |
| Later base, with other random numbers | 2.53 | 44.8 | 4.0 | 761 |
| Planes for small extents of workspaces from 2,048 vectors (**chosen**) | 2.62 | 41.0 | 4.1 | 766 |

Garbage costs more reads than its share, because the vectors that replace it lie in small extents, which were read whole. On three aged
nodes, planes for those cut 65.8 KB to 54.6, for 2.62 reads instead of 2.32.

A full cache refuses sections below the highest priority that it has evicted. Otherwise cheap sections fill the space of a large victim,
which is then loaded again. The benchmark shows no difference. In the scale model, evictions fell from about 170 a second on a node to 60,
together with other changes.

Lower margins (2 and 1 standard errors) saved 4% of the reads, and lowered recall from 0.983 to 0.970 with two planes. They stay.

## Packing

Planes two and three of a code are mostly implied by the second plane of the extent, so about 400 bits can replace their 1,536. Records of
mid-size workspaces also omit the two planes that the extent has. Above 12,000 vectors they do not, because a scan would always need the second plane.

Three nodes with 3 million chunks and the scale model's cache for a chunk, after 0.36 edits for each chunk, both copies, one run each:

| Garbage | Bytes for a chunk | Reads for an edit | KB read | KB written |
|---|---|---|---|---|
| 12% (**chosen**) | 1,390 | 2.80 | 57 | 9.8 |
| 8% | 1,340 | 2.86 | 59 | 12.2 |

## Not built

| Idea | Reason |
|---|---|
| Collect only the extents with the most garbage | With rates of a random rank to the power -0.5, the best schedule saves about 11% of the collection's writes |
| Codes of 5 bits | A score error of 0.01 would be under 5 standard errors |

## Other shapes

Three nodes, 2 million chunks, 60 s each, before packing. All met the latency rules, with recall of at least 0.984.

| Shape | Share of the CPU in `vector` | Segment reads, KB read, KB written for an edit |
|---|---|---|
| Pages ten times as large, 500 edits/s | 12% | 0.9, 59, 41 |
| `top_k` 200 and 1,000, 300 edits/s | 11% | 4.2, 86, 2.7 |
| Workspaces of 12 chunks without skew, 1,340 edits/s | 10% | 0.4, 6, 5.0 |

## What went wrong

The planes of small extents first seemed to add reads, and were removed. That build cached their heads as they were written, but left the planes
uninitialized. The benchmark did not measure recall, and a cluster's 0.943 revealed it. It does now.
