# Rows of the text store

## Problem

The text store sees every edit and is read for every hit of every search, within a budget of about 330 µs of CPU for an
edit and 600 µs for a search across the whole cluster.

## Choice

Each document has a 20-byte row (version, chunk count, text version) and a page row in a blob file (chunk list and
compressed page). The version guard reads only the small row, so an edit never reads a blob, and a patch never writes
one. A search reads only the page row. With one row for both, the guard would cost a blob read for each edit, and a
patch would rewrite the page; that layout was not built.

Measured on a busy machine, in CPU time of the calling thread, with 60,000 pages of 8 chunks (6.4 KB of text, 2.4 KB
compressed), a 512 MiB cache and batches of 100. Flushes and compactions are not included.

| Operation | µs |
|---|---|
| Apply one edit | 10 to 13 |
| of which the guard's read | 4 to 7 |
| Read one chunk | 20 to 23 |
| of which the blob read | 9 to 10 |
| of which decompression | 9 to 10 |

So ten hits on ten pages cost about 210 µs, a third of the search budget. The gateway should fetch text only for hits
that it expects to return. Caches, smaller blocks and dictionaries are in [storage-page-text.md](storage-page-text.md).

## Reads for the hits of a search

Counted on one of three nodes with 1,200 MiB each, 1.2 million reference chunks, over 6,000 searches:

| For one search | |
|---|---|
| Chunks, and their documents | 20.4, 7.9 |
| Base rows read, after the chunk cache | 7.5, of 3.8 KB each |
| Deltas | 0.35, and 0.52 in the last thousand searches |
| Blocks of long texts | 0.17 |

That is 1.9 rows for an edit. We had estimated a floor of 1.3, but one read for each document is already 1.8, and the cache saves 5%. Fewer reads need a cache
that holds much more, or one read for neighboring documents.

Deltas were read one after another, and are now one batch. A hit in a page of 4 MiB read all of it. A base text of 64 KiB or more is now one row for each
16 KiB block, cut from the compressed bytes without compressing again. Dividing every text would add a read for most hits, to save less than one disk block.
One row for each chunk would take 20 reads instead of 8. The number of blocks follows from a size that the feed carries, so a write
deletes the old blocks without reading.

The metadata store now applies the filter itself, so readers no longer travel to the gateway. Returning only the requested chunks was rejected:
a later round of the same search needs the whole list at the pinned version.
