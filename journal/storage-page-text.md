# The cost of page text

## Problem

Text is the largest remaining cost of storage. In the cluster, compression takes 80 to 105 µs of CPU for an edit, and
reading the hits' text 85 to 105. Five copies of it are also about half of the disk, so speed cannot be bought with size.

## Compression

Zstandard on a busy machine, one run each. Generated pages average 6.6 KB. Real pages are pieces of the Linux kernel's
documentation. The 32 KiB dictionary was trained on CMake's documentation. Times are µs for a page and vary by 20%.

| | Generated: size, compress, decompress | Real |
|---|---|---|
| Level 1, 16 KiB blocks | 0.376, 26 to 34, 8 to 11 | 0.413, 21, 6.6 |
| **The same with a match table of 2^12 entries** | 0.376, 31, 10 | 0.414, 18, 5.9 |
| Level -1 | 0.502, 30, 7.7 | 0.539, 16, 4.1 |
| Level 3 | 0.373, 33, 8.2 | 0.406, 26, 6.4 |
| Minimum match 7 | 0.377, 36, 11 | 0.428, 23, 7.6 |
| 4 KiB blocks | 0.413, 34, 12 (5.7 for a block) | 0.437, 21, 7.2 (5.0 for a block) |
| Dictionary | 0.387, 47, 14 | 0.396, 23, 9.0 |
| Dictionary and 4 KiB blocks | 0.432, 47, 15 | 0.414, 24, 10 |

- The smaller match table was kept. Its gain is within the noise, but it costs no size.
- A dictionary gains 4% on text from another source. On other pages of its own source it gained 26% (0.501 to 0.371,
  on short pages), so it would have to be trained for each deployment, replicated and versioned. Not built.
- Small blocks halve the cost of one hit, but a page usually has two hits, and the size grows by 6 to 10%.
- The same call costs three times as much in the cluster as in a loop. Evicting the data caches between calls did not
  reproduce that, so the likely cause is cold code and branch predictors. Compressing several pages in a row was not tried.

## Reading hits

A page read costs about 9 µs in RocksDB and 9 in decompression. The replay is described in
[storage-row-cache.md](storage-row-cache.md); figures are µs for an edit.

| | Text read |
|---|---|
| No cache, with the Bloom filter and the hash index | about 53 (each option measured by itself) |
| Cache of compressed pages, 170 MiB, without those options | 58, against 58 without it |
| **Cache of chunks by document and hash**, 170 MiB | 54 to 58 |
| The same, 1.3 GiB | 43 |

The expectation was that skewed traffic makes a small cache effective. It does not: a workspace's share of traffic is
proportional to its size, so 4% of the data gets only about 20% of the reads. The chunk cache was kept because an edit
does not invalidate it, and it helps when memory is plentiful. It gains nothing at the memory target.

## Text of a patch

The feed read the page of every patch from a blob file, for stores that already had it: 16 µs for an edit in the cluster.
A store that is at its barrier now asks the log to omit it.

## Logging only changed chunks

A prototype (`352c085`) encoded three edits for each page of a 400,000-chunk reference corpus in three ways. It ran alone in
one thread, alternating three times; it has no log and no stores.

| Encoding | µs for an edit | Logged bytes for an edit | Stored bytes for a page |
|---|---|---|---|
| Whole pages | 30; 26; 26 | 2,090 | 2,519 |
| Each chunk compressed by itself | 13; 14; 14 | 618 | 3,561 |
| A whole page and one patch, with a new page once the patch holds 30% | 12; 13; 16 | 838 | 2,696 |

Separate chunks would add 640 bytes of disk for each chunk and miss the target. A patch did better than we had guessed: we
estimate that it would save 60 µs for an edit in the cluster and half of the disk writes. But the gateway does not know the
previous version, so the leader would have to receive plain text and compress it, and a change would no longer be a whole
document, on which the feed, the state copy and verification rely. [It was built later](text-deltas.md).

## Estimated, not built

- **One feed call for each node and interval.** A replica polls 25 times a second. With 36 replicas that is 0.6 calls for
  an edit at 1,500 edits/s, but 0.04 at 25,000. Sending a request and handling the wait took about 23 µs for an edit at
  the lower rate, so little is left to gain at the peak. It would lower the fixed cost of a lightly loaded node.

## Independent review of deltas

| Finding | Effect | Fix |
|---|---|---|
| XXH3 collides when two digits are swapped | An acknowledged edit was lost | [SHA-256](chunker.md#the-chunk-hash) |
| Requests that waited for a leader's worker had a byte limit of their own, and no age limit | Twice the configured memory, and no refusal after 2 s | They count in the write queue |
| The feed skipped every superseded delta for a store behind its barrier | The barrier kept rising on a hot page | It skips one only if the base was replaced |
| A catch-up omitted the text up to the store's freshness version, also after a copy | A document deleted during the copy is absent, so replaying its earlier delta rebuilt the replica | The checkpoint has a complete version, which a copy does not inherit |

We had guessed that the pages of the fault simulations were too small for deltas. In fact 18 to 31% of their writes were deltas. The gap
was elsewhere: a replica that lacks a base rebuilds itself, so every answer stays right. `DeltaFaultsSimulationTest` counts rebuilds. It
reproduced the last finding, and failed on three of four seeds when we made the prefetch ignore the barrier, which
`StoreFaultsSimulationTest` and `TextDeltaSimulationTest` both passed.
