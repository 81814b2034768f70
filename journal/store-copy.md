# Copying a store replica without a pinned snapshot

## Problem

A split, move or repair copies up to tens of gigabytes at a throttled rate, so it runs for minutes, and either side can
crash in that time.

## Options

1. **One snapshot, held by the source.** Simple to reason about. But the source needs sessions with timeouts, the
   snapshot keeps replaced rows on disk for the whole copy, and a restart of the source discards all progress. Not built.
2. **A RocksDB checkpoint, copied file by file.** Cheapest in CPU. But a split needs half of the rows, and blob files mix
   all ranges, so each target would copy everything. Not built.
3. **One snapshot for each response.** The source keeps no state. The rows of the target are then from different log
   positions. Chosen.

## Why mixed positions are safe

The target sets its applied version to the lowest position of any response, and its barrier to the highest. The feed
delivers the latest change of every document above the lowest position, and the version guard drops those that a row
already has. A replayed workspace deletion can remove newer rows, but their versions are above the deletion, so the feed
delivers them again. Until the applied version reaches the barrier, the replica neither serves nor advances its
freshness. A response must hold all rows of a document, so it ends between two documents in every table.

Losing all sources needs no code of its own: the rest of the range counts as an empty response at version 0.

`RandomFaultsTest` copies in responses of 300 bytes under edits, deletions, crashes, and empty and old disks. 400 seeds
converged, and no read showed a row older than its reported freshness. Keeping the first response's applied version
instead of the lowest makes it fail. `StoreFaultsSimulationTest` runs splits in the whole cluster with pauses, crashes,
and full, corrupt and empty disks on store nodes; 70 seeds had no violation.

## What went wrong

A replica learns of shard table changes from its feed, and a copying replica has no feed. So the target of an aborted
transition went on copying until the end. It now polls the descriptor while it copies.

## Concurrent parts and an automatic rate

One request at a time left the source's disk, the link and the target idle in turn, and the source read one blob after another. The rate was
fixed at 64 MiB/s.

| Option | Outcome |
|---|---|
| Divide the range by key arithmetic | Keys are hashes, but one workspace can hold most of a range. Not built |
| Several cursors in the checkpoint | A new stored format, and the same question of where to divide. Not built |
| **The source names the next 64 boundaries**, from the documents per byte of its last response | 8 parts are in flight and are stored in key order, so the checkpoint stays one key |

Blobs are read 32 at a time. The rate grows by a quarter every 250 ms, and halves when over 1% of the reads on either node are delayed by 20 ms. The
duration of a scan is no signal, because it depends on the workspace, so only its wait for a thread counts. The old rate is the floor, so that a
repair always ends. `CopyBudgetTest` checks the control loop in virtual time. The gain on real disks was not timed.
