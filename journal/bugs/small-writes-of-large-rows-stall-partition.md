# A batch of small writes to large rows stopped a log partition

**Found by** an independent tester of the log (a model). Another had seen 504s for 10,000 deletes of pages with many readers.

## How it showed

A document had 1 MB of readers. One batch of 10,000 patches of its title got 504, and the other workspaces of the partition got 503
for 30 s or more.

## Cause

An entry was bounded by the size of its operations. Each operation rewrites the whole row, so this one wrote 10 GB in one task
on the event loop of every replica. Deletes of 10,000 different large rows do the same.

## Fix

The leader proposes a request's operations only until they change 16 MiB of stored rows, or 8 MiB of one workspace. It answers
`DEFERRED` for the rest, and the gateway sends those again, in order, until the write's deadline. What remains then gets a retryable 429.
A row that an earlier, unapplied operation enlarges counts with its new size.

Writing a row once for consecutive operations was the first idea. It helps one document only, and the stores would still fetch 10 GB.

## Test

`LargeRowWritesSimulationTest`.

## Cost

Such a batch takes several round trips with a pause of 100 ms each, which the partition's other batches on that gateway share. The
operations of one document can now be in different entries, so another client's write can come between them. The protocol between
nodes has a new outcome.
