# The log's state, feed and copy

## Problem

Apply runs on three replicas for every edit, and the same rows must serve version checks, the feed, and the copy of a
partition of tens of GB. Only the chosen design was built. The alternatives below were rejected by reasoning.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the header lives | In the version map's row, behind an 8-byte live version that a check reads without parsing | A table of its own: a put needs the old chunk list for counts and backlog, so it would cost a second read and write |
| Detecting unchanged text | If the chunk lists are equal, compare with the stored bytes | Chunk lists alone miss a change of whitespace between chunks. A hash of the page costs every put, and a collision would keep the old text |
| Purging a deleted workspace | By key, in short steps on the apply thread | A range deletion is constant time, but leaves index entries that only a scan of the whole partition finds, and many range tombstones slow every read |
| Text of a patch in the feed | Read when a store asks | Reading it during apply costs three replicas a blob read for 12% of edits. The price: if the text was replaced meanwhile, the batch skips the patch and raises the barrier |
| Copying a replica | Along the change index | A scan by key needs one long snapshot at one source, and a second protocol for catching up |

The copy's cursor first held the highest source *version* seen. A split assigns no version, so a source just before
the split could finish a copy whose earlier pages already lacked the child's rows, and the receiver would then create an
incomplete child. The cursor holds the applied *index* instead (`PartitionStateTest`).

## Measurements

One replica on RocksDB without Raft, on a busy machine, one run each: 150,000 documents, 2,500-byte pages, entries of 25
operations (81% puts, 12% patches, 7% deletes), skewed keys, 512 MiB for RocksDB. CPU time in µs.

| | 5,000 workspaces | 1 workspace |
|---|---|---|
| Apply thread, per operation | 25 to 31 | 28 to 29 |
| Other threads (flush, compaction, JIT, GC), per operation | 22 to 42 | 31 to 49 |
| Version check of 25 keys | 173 | 268 to 301 |

At 29 µs one apply thread would reach about 34,000 edits/s before Raft's own work (extrapolated). Three replicas with
their background work take about half of the 330 µs that an edit may cost in the whole cluster. The version check is 26
point reads of 7 to 11 µs each.

## A test that could not fail

The first test of an old disk that replays a split still passed when every child started trusted. Its disk was from before
the split record, so the replica passed the split by a state copy and never replayed it. The test now restores the last
state of the disk before the child exists. With the same mutation it loses an acknowledged write and fails.
