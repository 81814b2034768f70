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
