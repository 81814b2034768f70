# The feed's cache retained the rows that deletes had replaced

**Found by** the lead developer (a model), who ran the reproduction of [the crash loop after deletes](catch-up-over-deletes-exhausts-heap.md) again.

**How it showed.** One batch deleted 2,300 pages with 220 KB of readers each. Right after it, one of three nodes with a heap of 512 MiB exited with
`OutOfMemoryError`, in two of two runs.

**Cause.** The log parsed a row with aliasing, so its chunk list was a view of the whole stored value. A tombstone carries the chunk list that it
replaced, and stays in the feed's cache for 10 s. It counted as 500 bytes there, and retained 220 KB. A patch that shortens the readers did the same.

I first suspected the stores again, and 500 pages of 1 MB did not end a node. The GC logs of the case above then showed that the live heap of all three
nodes grew for 10 s and then fell, which is the cache's age limit. Whether a node survived depended on how many deletes fitted into those 10 s.

**Fix.** A document row is parsed without aliasing. Also, a scan of the change index or of the rows now ends after 16 MiB of rows. It had counted only
its results, so one request for tombstones could read gigabytes.

**Test.** `LargeRowRetentionTest`. On real processes the case had 9 to 17 full collections on each node before the fix, and none after it (one run each).

**Cost.** One copy of the chunk list for each parsed row. Not timed.
