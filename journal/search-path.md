# The cost and the latency of a search

**Problem.** Searches were half of an edit's CPU time, and took 31 ms at the median with an embedding of 10. The targets are 750 µs for an edit with its 0.24
searches, and 20 ms. **The latency fell by 3 to 4 ms on one node, and searches send under half of the bytes between nodes. The CPU time of a search hardly fell.**

**Method.** Four pinned cores of a machine at a load average of 50 to 190, so times are inflated and single runs differ by 20%. Three nodes on four cores
spent their time in the compiler, so the profiles are of one node in a memory cgroup: 500,000 chunks, one edit for each page, UUIDs, about 120 MiB off the heap,
and 800 searches/s, as for a node at the peak. It forwards nothing, and its version check is local. Nothing here ran at the scale model's size.

## Roofline

Unit costs, from loops on the same machine:

| Operation | µs of CPU |
|---|---|
| A batch of direct reads, mostly the sleep and the wake-up | 50 |
| Each further read of 4 KB in it | 7 |
| Decompress 8 KB of text; compress it | 10; 38 |

A search in the mode `vector` has 20 hits in about 13 pages. The limits are estimates for today's formats.

| Part, µs for a search | Profile | Limit | What the limit assumes |
|---|---|---|---|
| 19 disk reads in about five batches, with copies and checksums | 500 | 280 | Three batches: planes, records, texts |
| Decompression of the hits' pages | 145 | 130 | |
| About 25 RocksDB gets | 220 | 25 | Every row in a hash table |
| Scans of extents, without reads | 355 | 60 | Distances and scores alone |
| The index of the large workspace, for 8% of the searches | 230 | 120 | |
| The rest of the stores' reads | 205 | 40 | |
| Gateway, JSON, HTTP and the embedder call | 650 | 120 | |
| **Sum** | **2,300** | **775** | |

That is 550 µs for an edit, against a limit of 190. No item is over a fifth, and each is spread over many functions that run with cold caches.

## Threads

One process switched among these designs every second, at 750 searches/s and 100 edits/s. The figures are the CPU time of its workers, network threads and timer, as
means of 20 windows each, with a standard error of 21 to 30 µs.

| Local steps | Query embedding | Search thread | µs for a search |
|---|---|---|---|
| RPCs through the search thread | Linger of 10 ms | Paced at 1 ms | 1,486 |
| On one worker | The same | The same | 1,498 |
| On one worker | At once, below four running calls | The same | 1,582 |
| **On one worker** | **At once, below four** | **Unpaced** | **1,519** |
| RPCs through the search thread | The same | The same | 1,523 |
| On one worker | At once, below two | The same | 1,535 |
| Direct calls, continued on the search thread | At once, below four | The same | 1,590 |

**Running a search on one worker saves no CPU.** We had expected a tenth. Wake-ups are fewer, but the join now runs after a scan has emptied the caches, and in
two profiles it took 280 instead of 170 µs. It stays because it takes that work off the single search thread, whose time fell from 410 to 230 µs for a search,
although it now makes more embedder calls. Dropping the linger and the pacing costs about 2%, which is within the noise.

| One node, 1,000 edits/s and 400 searches/s, alternating | Search p50, ms | p99 |
|---|---|---|
| `86e588d5` | 25.0, 23.8, 25.2 | 45, 38, 45 |
| With these changes, and others' to the write path | 21.0, 21.0 | 57, 48 |

The tail did not improve. The second build also writes keyword postings, and took 1,635 and 1,817 µs for an edit against 1,241 to 1,521.

**Disk completions on an event loop were not built.** Waiting for the disk takes 77 µs of a search, which bounds the gain. At 750 searches/s, a node seldom has two
searches waiting at once, so they could not share a wake-up.

## Reads

| CPU µs for a batch, with its checksum; two runs | Copied to the heap | In place | **In place, on huge pages** |
|---|---|---|---|
| 10 reads of 4 KB | 124, 113 | 122, 111 | 119, 103 |
| 3 of 100 KB | 125, 115 | 110, 103 | 87, 73 |
| 1 of 700 KB | 231, 245 | 128, 145 | 89, 89 |

A search read 75 to 370 KB of sections, depending on the state of the cache, so this should save 10 to 75 µs. Smaller reads are still copied.

| Tried or considered | Result |
|---|---|
| RocksDB's `MultiGet` for the rows of a request (`8a1e843b`, removed) | 289 µs against 221. Its JNI layer takes a quarter, and it reports a failed read as an absent key, so those need a second get |
| An address table for blobs, off the heap | Not built. It would spare about 80 µs if it were complete, for about 10 bytes of cache for each stored chunk, of the 84 that the scale model leaves. Metadata rows, the larger part, take about 45 |
| A liveness bitmap for each vector extent | Not built. Finding the newest header takes about 35 µs |
| `zstd-jni` binds to the Zstandard symbols of RocksDB's library | Harmless. Both are version 1.5.7, with equal speed and output |
| Measuring the CPU time of one short read in seven | The measurement had taken 46 µs of a hybrid search |

The reads for an edit were 4.0 and 42 KB for its searches in the best state of the cache, and 4.8 and 100 KB after a load. Texts alone take 2.2 reads, because the
hits of a search are in different pages. So the target of 4 reads, writes included, needs more memory or another text layout.

## Network

Three nodes in three zones, 600,000 chunks. The first row had 4 searches for an edit and the others 3, and all include the writes' share. One run each.

| For a search | KB between nodes | Reads of vector segments; KB |
|---|---|---|
| Before | 18.2 | |
| The response of a forwarded search is compressed | 9.6 | 4.1; 54 |
| A replica in the gateway's zone is preferred | 7.4 | 6.1; 91 |

Compression should cost about 130 µs for a forwarded search, by the unit costs. The preference makes both replicas cache the same workspaces. Its run came first, and was
overloaded at times. For an edit it trades 0.55 KB between zones for half a read and 9 KB from the local disk. At $0.02 for a GB and the peak rate, that traffic costs about $1 an hour, and the reads
under half a core, so the preference is the default. A hot workspace is still balanced by reads in flight, or one gateway would leave its other replica idle.
