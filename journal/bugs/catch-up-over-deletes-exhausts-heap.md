# A store that caught up over deletes ran out of heap at every start

**Found by** an independent tester of the limits (a model).

## How it showed

500 pages with 1,000 readers of 1 KiB each were deleted, and all nodes were killed. Two of three nodes then exited with
`OutOfMemoryError` at every start.

## Cause

A feed batch is bounded by the size of its changes, and a tombstone has a few hundred bytes. A replica that catches up read
the previous row of every change at once, here 1 MB each. Its checkpoint never advanced, so each start fetched the same batch.

## Fix

`ChangeApplier` applies a batch in atomic parts, each with its own checkpoint. A part ends once it replaces 8 MiB. That counts
the rows that it read and the chunks that it replaces, because a vector replica builds a deletion for each chunk even when it reads no row.
Keeping only the first bytes of each previous row would have fixed the reported case, but not that one.

The same mistake elsewhere:

| Where | Was | Now |
|---|---|---|
| `StateCopy` | Held up to 2,048 replaced rows of a log replica | One at a time |
| `RowPurger` | Parsed 128 rows of any size in one task of the event loop | About 4 MiB |
| The log's own entries | Bounded in memory, but not in time | See [the next bug](small-writes-of-large-rows-stall-partition.md) |

## Tests

`ReplacedRowsTest`, and `ApplyCostTest.stateCopyAndPurgeHandleFewLargeRowsAtATime`.

## Cost

Previous rows are read with one call each. The storage layer already read them one by one. No format changes.
