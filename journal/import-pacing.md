# Pacing imports, and bounding reads of the log

## Problem

`scenario fair-import` passed on 32 cores and failed on 8. Eleven new JVMs and the import saturated that machine for a minute; a second import into the
same cluster had a p99 of 1.2 s. In one failed run, the embedding owner of the import's shard was 3,200 versions behind its follower, so the edits of
the shard's other workspaces waited behind the import. The congestion window missed that in three ways: it engaged after 3 s, it counted operations
and not bytes, and it followed the best replica.

## Runs

One virtual machine of 8 cores and 32 GiB, with a new default cluster for each run. A run has 40 to 60 samples, so its p99 is its maximum.
The rows also differ in unrelated work. The last two, but for the first three figures, took turns on one build.

| Build | Ack to searchable p99 in s | Import in s | `bench --nodes all=3 --size 1000000 --load-only`, chunks/s |
|---|---|---|---|
| Before | 13.7; 22.6; 10.2; 15.4 | 67 to 77 | 19,788; 17,525 |
| `BulkWindow` of at least 2 MiB | 2.3; 3.0; 4.9; 3.1 | 67 to 75 | 17,719; 17,439; 16,072 |
| At least 512 KiB | 1.7; 4.0; 2.8; 2.5; 2.0 | 66 to 80 | 16,348; 16,559 |
| Also yielding to slow single writes | 2.1; 1.5; 1.4 | 64 to 82 | not run |

So pacing may cost a saturated import about 5%: the first two figures of the first two rows differ in nothing else. The smaller window cost nothing beside
the 16,072 of the same build. In virtual time, yielding shortened the longest ack beside an import into a slow log from 2.7 to 0.8 s.

| Option | Why not |
|---|---|
| Pace by the owner alone | In the failed run the controller made the lagging follower the owner |
| Hold bulk writes at the leader | A gateway takes a slow answer for a stalled leader, and a held write has an unknown outcome if the leader pauses |
| Apply each workspace's changes in its own order | One applied version is what makes a replica's state and freshness simple |

We guessed that the import also caused the 0.2 to 2% of edits that got 429 in these runs, and yielding did not remove them. `pause-and-replay`, which
has no import, got as many in one of two runs, and a warm cluster got none.

## `RequestLimitsTest` on two cores

With pacing, the test passed on four busy cores, and three of its four cases still failed on two.

| Failure | Cause | Change |
|---|---|---|
| `partial` with a lag, before pacing | A search with a timeout of 60 s waited only 1 s for a store | It waits for half of its remaining time |
| 503 for `GET`s and listings, also of the small workspace | Hundreds of reads of 4 MiB queued at the leader, and each was sent again after 2 s | `LogReader`, and one attempt. The test then passed |
| 504, and "not the leader" | Full collections took 300 to 460 ms, against a leader timeout of 400 ms | A local cluster on fewer than 4 cores uses 2 s |
| `partial` for pages with 1,000 readers | Probably the 256 MB of readers that each search parsed; a node made 56 full collections | Parsing stops at the first match |

The last two changes were not measured by themselves.

## The short `resize` on two cores

At 50 writes/s, 80 to 270 writes failed, because six new JVMs saturate the cores for over a minute. Without the optimizing compiler, 15 and 236
still did. At 10 writes/s, two of five runs failed. The test now sends 2 writes/s for each core, up to the same 50.
