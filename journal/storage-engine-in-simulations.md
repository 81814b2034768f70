# Running the storage engine in simulations

The simulator replaced the whole `Disk`, so no simulation ran blob files, their collection, the write-back buffer or the row
cache. Text that `compact` kept and space that was never released were both faults of that code.

| Option | Outcome |
|---|---|
| RocksDB on simulated files | Not tried: its native threads are not deterministic |
| A row store of our own on the file interface | Not tried: it would replace a well-kept library |
| Two interfaces, a volume and a row store | Chosen. Only RocksDB is replaced |

## What the change exposed

- A failed fsync of a blob file halted a text node, although a store node should close its replicas and recover. The test of
  that had passed only because blob files were not simulated. A RocksDB listener cannot fail a flush, and an fsync before each
  drain of the write-back buffer would delay snapshots. The listener now cancels the background work, which discards the flush.
- The row cache and the write-back buffer hid injected corruption from two tests, so the injection now empties both.

## Releasing space

A write does not know the size of the value that it removes, and assumed 2 KiB. The mean size would still miss a few large
values among many small ones, range deletions and restarts, and reading the old row would cost a disk read. So changed
databases sum their references in the background, at 0.5 MiB of row files a second for the node.

The collection budget of 24 MiB/s let garbage reach 120% on any disk. A queue replaces it: garbage grows only while
collections really wait.

## Erasure

Besides blob garbage, a compaction left rows that a snapshot retained, and the first and last keys of old files in the manifest.
RocksDB has no call that starts a new manifest, so its size limit is 1 byte and every flush starts one. The extra fsyncs were
not measured.
