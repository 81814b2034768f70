# A log that applies and checks without reading

## Problem

When the rows are not cached, all three replicas read each edited row on their event loop, where a slow read also delays
ReadIndex, and each search reads a row for every candidate. Applying also loaded all rows of an entry at once: 1,000
patches of documents with many readers exhausted the heap, again at every restart.

## Writes

| Option | Verdict |
|---|---|
| The leader logs outcomes | Not built. It must evaluate against its unapplied entries, fenced by its term, and a patch of a large row makes a large entry. The feed of a follower needs the previous chunk list anyway, so the entry is not much smaller |
| Each replica prefetches in parallel | Not built. It frees the loop, but keeps three reads |
| **The leader logs the rows that it read** | Chosen. Evaluation stays deterministic and in one place. A hint that is missing or outdated only costs a read |

A table of 16,384 versions, by key hash, tells whether a row has changed since the leader read it. One case needs more:
a leader that has purged a deleted workspace sees no row where a follower still has one, with its text.

## Version checks

| Option | Bytes for a document | Verdict |
|---|---|---|
| Whole keys, off the heap | 50 to 70 (estimated) | Not built |
| A 64-bit or 128-bit hash of the key | 16 to 30 (estimated) | Not built. It is not exact |
| **The set of live versions** | About 2 (estimated) | Chosen. A version belongs to one document, and each candidate has one. It is small enough for the heap |

The workspace rows take the larger part. On 16 machines with 56 million chunks, all maps of all three replicas held
184 MB: 1.1 bytes for a chunk and replica.

## Counts

Three log nodes with 16 MiB of `storage.memory` and 1.5 million chunks, one run of each build, `pread` calls on table files
as `strace` counted them. Each change was measured with the traffic that only it affects.

| Reads of the three log nodes | `3ce228e` | `d939c6f` | Change |
|---|---|---|---|
| For a search | 4.9 | 0.006 | The version map |
| For an edit, without sequential reads | 3.0 | 0.8 | Hints |

Hints add 0.27 KB to the 1.2 KB that an edit writes to each WAL.

## Disk under churn

Three nodes, 100,000 chunks, 3 minutes at 2,000 edits/s with as many creates as deletes. MiB of all nodes, one run each.

| | Log databases | WAL |
|---|---|---|
| `b9ccd7d` | 91 to 319 | 97 to 866 |
| `dc0d505` | 100 to 164 | 79 to 81 |

The WAL had a fixed size. It is now a sixth of the node's databases, between 16 MiB and its setting. The databases
gained from the storage engine's earlier collections.

## What did not pay

Compacting the rows after 16 flushes instead of 8 (`e4ec29d4`) wrote 138 MB of row files instead of 176 MB, which is 3% of the
log's writes, and raised its peak size by 80 bytes for a chunk. Disk is the tighter target, so it was reverted.

Our first measurement used the bytes that the cgroups read. It showed no gain, because 50 MB of rows fit the page
cache at any limit at which a JVM runs.
