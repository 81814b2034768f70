# The vector write buffer and its journal

## Problem

Every vector passed through a RocksDB row before it reached a segment, and the buffer was a tree with about twenty heap objects for a
document. With everything cached, scans of workspaces without an index cost 152 µs for an edit, against 8 in release 0.1.0. Opening the
workspace took 34 of them, and resolving headers 31.

## The journal

| Option | Reasoning |
|---|---|
| None: a flush writes the buffer as a segment | RocksDB also flushes by itself, and has selected its rows by then. The segment would be ahead of them |
| A file that each batch appends to | Every vector is written once more |
| A file that only the flush hook writes (**chosen**) | A buffer that becomes a segment between two flushes is never written |

Only the last was built. It writes 0.2 to 0.6 KB for an edit on three nodes, of about 1.8 KB that the two replicas buffer.

It has one race. A flush selects rows that name a log, the log becomes a segment and is dropped, and then the hook runs. Flushing after each
segment does not help, because the hook cannot tell which flush calls it. So the database says whether a flush is unfinished, and
only then is the log written before it is dropped.

## The buffer and the scan

These landed together, and were not measured one by one.

| Change | Reason |
|---|---|
| The buffer is the journal's bytes, indexed by primitive arrays, in reused blocks | The collector copied and traced every entry |
| A scan visits vectors in the order of their estimates, and scores one in memory before it resolves its header | It resolved a header for each vector that was among the best so far |
| Searches share a summary of a workspace's buffered documents, with contiguous sign codes | Each search listed all of them |
| Hashes are found by interpolation, and a lookup searches each layer once | Bisection is a series of cache misses |
| One reference count for all layers | A search changed one for each segment |
| Reads use consecutive ranges of pooled arrays | The smallest and the largest reads were not pooled |

With everything cached, scans fell from 14.6% of the CPU to 7.1%, and the reranks of indexes from 3.7% to 0.5%, mostly because
there are fewer. The first figures are from three machines at 12,000 edits/s, the second from one at 3,500, and each from one run.

Three nodes lost power together twice under traffic, with 11 and 12 journal files. `verify` found no difference, and no node logged a corruption.

## What went wrong

- The first version sorted a whole buffer for each snapshot, which took 23% of a node during a split under an import. A snapshot now
  partitions only the ranges that are read.
- A summary was rebuilt after a fixed number of changes, which during an import meant at every search. It is now rebuilt once listing the
  changes has cost as much.
