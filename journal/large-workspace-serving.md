# Serving a large workspace with default settings

**Problem.** A vector node of 3,600 MiB refused the index of one of its two shards of 4 million chunks, and scanned that from disk. With 9 GiB it loaded both, but needed 102 s and 187 s of CPU
after a restart, and a search took 23.6 ms and 63 reads. Profiles of earlier runs also blamed record lookups that asked every segment, and scan threads that waited for the disk.

**Method.** One vector node held 7,969,685 chunks of 768 dimensions in two shards, under 200 edits/s and 48 searches/s. It shared 4 cores with the other node and the generator, on a
machine of 32 at load averages of 90 to 180. **Each figure is one run, and old and new did not alternate.** In one restart the threads ran for 48 s and waited 147 s for a core, so only CPU times and counts compare.

| Build | `node.memory` | Resident | CPU for a search and its 4 edits | Reads | CPU of a restart |
|---|---|---|---|---|---|
| Before | 3,600 MiB | | One index refused | | |
| Before | 9 GiB | 6.3 GiB | 23.6 ms | 63 | 187 s |
| Memory plan and checkpoint (`09994f2e`) | 3,600 MiB | 2.9 GiB | 15.0, 15.2 ms | 59, 58 | 37, 46 s |
| Also the lookups, the second pool, and changes of the scan by others | 3,600 MiB | 3.0 GiB | 11.9 ms | 60 | 40 to 57 s |

In the last row, 62% of the CPU is the index's scan, 6% the kernel's reads and 6% the rest of the lookups.

## Memory

The heap took 30% of a node and the page cache and RocksDB another 28%, although a node with only vectors reads no row for a search and bypasses the page cache.
Such a node now has a heap of 12%, and its indexes may take all but 4% of the rest. At 400 bytes for a chunk that holds 15 million.

- The first plane used to compete in the cache of extents, with a provisional precedence after loads and at high read rates. It is now reserved below the lists and above everything else, and that machinery is deleted.
- The smaller heap would have refused workspaces of one-chunk pages, whose document table took 66 bytes of heap for a page. So that table moved outside the heap.
- **A wrong step:** once the document sections were reserved inside the cache, a competing plane took their memory, and a simulated split workspace scored twice as many full codes. A plane now needs memory beyond them.

## Record lookups

| Option | Cost |
|---|---|
| A segment and ordinal in each index entry, as first planned | Not built. 4 to 6 more bytes for a chunk, every merge rewrites entries under the write lock, and a checkpoint is valid only for one manifest. The key and version still need the document sections |
| **A Bloom filter for each segment and indexed workspace** | Under 1 byte for a chunk, no format, and no read: a lookup teaches it each extent that it loads |

With eight segments and no cache, a lookup reads 2.0 to 2.2 blocks instead of 9 (`ChunkLookupReadsTest`). **The real node showed no gain:** its shards had three segments, and the lookups without their reads took 5% of the CPU before and 6% after.
The 13 to 48% of earlier profiles came from more segments and uncached document sections.

An index search now returns its thread after the scan, and a second pool reads the records. Its gain was not measured, because no run had idle cores beside a slow disk.

## The checkpoint

| Option | Why not |
|---|---|
| A consistent image of the lists, document IDs and term postings | Writing 4 GB under the read lock stops changes for seconds. It must match a flush of the rows, and would hold readers |
| Encoded entries in key order, like the assignments that were stored before | A load would insert into random lists, each of which is copied 13 times as it grows |
| **Lists by handle, reconciled with the document rows** | Chosen. Parts of any age combine, so there is no snapshot, and permissions never depend on it |

Of a restart's 40 s of CPU, the compiler takes 10, the lists 11, the documents 6, the unsaved entries 2 and the selection of kernels 2. Overlapping the cache misses of the document table took its lookups from 5.8 to 2.1 s,
which the other parts' noise hid in the total. About 3.5 s for a million documents are serial in each shard. Extrapolated, 15 million chunks in one shard need 12 s on 8 idle cores.

A chunk that replaces one with the same 32-bit tag in the same document, between a checkpoint and a restart, gets the old one's posting until the next codebook. That has a probability of 2^-32 for a replacement. It can
make an approximate search miss the chunk, and never changes a score or a permission.

On real processes, a second node received a replica of 0.5 million chunks as files, restored its checkpoint and encoded 243 entries. `compact` then deleted the checkpoints of both.

## Filters of scanned workspaces

A filter that passes one page made a scan sort all vectors, look for each document's header in every layer, and parse every access. Now a sample decides whether to filter first.
Figures are the workers' CPU for a search of 40,000 chunks, in ms; one without a filter takes 1.5 to 1.6. The build before these changes was not measured this way.

| Build | `unique-value` | `range` | `reader-lists` | `own-topics` | `other-topics` |
|---|---|---|---|---|---|
| Filter first if under 2 of 24 samples pass | 2.7 | 4.9 | 8.3 | | |
| Also hash readers without decoding them, and parse bounds once | 2.9 | 3.0 | 5.9 | 3.0 | 3.3 |
| **Filter first if none of 48 passes** | 3.3 | 4.0 | 3.9 | 2.6 | 4.3 |

Neither threshold wins everywhere, and this one has the better worst case. Four shapes still miss twice the unfiltered cost. What remains is decoding one access for each document, about 0.5 µs.
Postings for readers and attributes in each extent would avoid that, and were not tried.
