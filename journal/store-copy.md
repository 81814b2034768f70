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
