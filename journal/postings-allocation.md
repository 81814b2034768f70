# Allocation and reads of postings and segments

## Problem

In [the production profile](where-the-time-goes.md), a keyword search allocated 300 KB, more than any other component. With indexing and merges, postings and segments were 176 of the
471 KB of an edit. The CPU profile was flat, and no leaf had a tenth of a search.

## Results

The aim was a third of the cost. **Allocation fell to about a quarter. CPU time fell by only a tenth to a quarter in a loop, and a gain in a node is not shown.** No format or message changed.

| For an edit | Three nodes: KB before | After, two runs | Nine machines: µs at `72dd1221` | Two runs with only the first changes below |
|---|---|---|---|---|
| Keyword searches | 82 | 17; 16 | 227 | 161; 245 |
| Indexing | 40 | 8; 13 | 83 | 60; 74 |
| Writing and merging segments, vectors included | 54 | 17; 19 | 181 | 160; 156 |

Each figure is one profile. Nine machines were offered 9,000 edits/s before and 14,000 and 12,000 after, with other changes between. In the last run, both text nodes of the
largest workspace had little cache. Neither run had the new priorities of pages. The three nodes shared a busy host, so their CPU times are omitted.

A loop on one thread imported 300,000 chunks in lognormal workspaces and 400,000 in one, and then made 140,000 edits, with a search for every eighth, on one `PostingsDatabase` with a section cache of 40 MiB.
`96bf524d` and the new code ran side by side, three times, at a load average above 100. Reads came from the page cache.

| A search of | µs before | After | KB allocated | Reads | KB read |
|---|---|---|---|---|---|
| Under 200 chunks | 140; 155; 134 | 100; 115; 108 | 49 to 20 | 2.2 to 2.0 | 14 to 13 |
| Under 2,000 | 269; 298; 260 | 201; 218; 206 | 116 to 34 | 2.7 to 1.6 | 118 to 69 |
| Under 30,000 | 821; 841; 775 | 622; 648; 640 | 437 to 75 | 18.5 to 3.2 | 484 to 20 |
| 400,000 | 2,145; 2,188; 2,069 | 1,752; 1,841; 1,791 | 1,040 to 283 | 18.1 to 9.7 | 434 to 71 |
| Indexing an edit | 35; 36; 33 | 25; 26; 26 | | | |
| Its segments | 49; 62; 53 | 45; 53; 45 | 18 to 7.5 | | |
| An imported chunk, with its segments | 21.9; 23.2; 24.9 | 19.2; 20.6; 21.7 | | | |

With the former thresholds for summarizing a buffer, a checksum of the scores of all searches was equal. With the new ones it differs: the statistics of a large workspace include
the ended chunks of a summary, so they have always depended on when that is built.

## Changes

| Change | Gain by itself |
|---|---|
| Keys, accesses, title changes and inherited hashes are compared in place. Searches reuse `SearchBuffers` | The first row of the first table. Title changes went from 18 to 6 µs of an edit, and ended chunks from 28 to 17 |
| Runs reuse `RunBuffers`, and chunks their term table. The word cache is a flat array, stems are prefetched in batches, and possessives and decimals skip Lucene's filters | The other two rows. The word cache had 60,000 objects |
| A page's priority in the cache counts the share of searches that need it, instead of a quarter for every page | With 60 MiB, from 54 reads of 1,100 KB to 30 of 440 for 750,000 chunks, and from 22 reads to 5 below 30,000. With 10 MiB, from 149 to 136 |
| Postings get 6% of the heap instead of 3% | Not measured in a node. In the loop, a buffer of 3 MB instead of 1 took segments from 47 to 36 µs, and up to 0.4 reads off a search. A run can now have 960,000 chunks on the smallest heap |
| The largest source is scanned first, and decoded lists are released after each source | From 403 to 324 KB for 750,000 chunks. The CPU time stayed within the noise |
| A buffer is summarized from 96 documents instead of 48, and less often | Within the noise |
| A small merge no longer flushes the replica's rows. A hit in the section cache takes no lock | Not measured by themselves |

For the priorities, 32 pages for each search and run gave 29 reads for the large workspace, but nearly twice the bytes for those below 30,000 chunks. 128 term pages gave 53 reads. The estimate is 16.

## What failed

**Fewer level merges gain nothing while keywords are searched.** One replica of 500,000 chunks, with a buffer of 1 MB and 0.12 searches for an edit, one run each:

| Ratio of the levels | µs of segments for an edit | Reads for 200 to 2,000 chunks | µs of an imported chunk's segments |
|---|---|---|---|
| 1.2 (**kept**) | 47 | 3.1 | 11.5 |
| 0.6 | 41 | 3.6 | 10.6 |
| 0.4 | 39 | 4.0 | 10.3 |
| No levels | 40 | 4.6 | 9.7 |

Collections and the writing of buffers are most of the cost, so omitting levels while nobody searches keywords would save an import only 2 µs of a chunk and copy. It was not built.

**Copying a list page one window at a time** made a search of 2 million chunks take 1.6 ms instead of 1.0 in one pair of runs, because each window waited for two cache misses.
Copies of 8 KiB were about as fast as those of whole pages, and fit into reused arrays.

**A wrong guess:** write buffers and directories were thought to keep the heap full. After a full collection a node had about 145 MiB, of which the buffers can be 42. Directories are off the heap.

**Read-only buffers slowed all reads.** Title changes passed one to the methods that read postings, and a third class makes `ByteBuffer.getChar` a virtual call.

## What stands in the way

- A small search takes 0.1 to 0.2 ms in the loop and several times that in a node, probably because its code and data are not in the processor's caches. It looks up each term in each of about five layers.
- A merge decodes and encodes every posting, because one dropped chunk renumbers all later ones.
- Both replicas analyze each chunk. Sending the terms would need a new message.
- A node whose vector index leaves 10 MiB of section cache still reads over 100 pages for a search of 750,000 chunks.
