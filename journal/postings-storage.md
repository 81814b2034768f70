# Postings for every workspace

## Problem

[Lazy postings](keyword-postings.md) made the first search of a large workspace `partial` for minutes, and small workspaces were scanned as text.
A hybrid search cost 1.7 to 4 times the CPU of a vector search, and 5 to 7 times the reads. Lucene's index, its queue and its commits were a second storage engine beside the vector extents.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| Engine | The layers of the vectors, as the module `extent`. A chunk's terms are an item, as its vector is | A copy of that code |
| Unit of a run | One for a workspace and segment, behind small pages of documents | A run in each extent bounds a merge's memory more simply, but a rare term would cost 60 reads in a shard of 15 million chunks |
| Exact statistics | Up to 32,768 chunks, a search finds the ended chunks from the newer headers | Counters kept on writes need the terms of the replaced chunk, and so a read and an analysis for each edit |
| Splits | The target analyzes the rows that it stores | A response of 448 KiB would have to decode a whole run at the source. Not built |
| Titles | In each chunk's terms | An item for the title, which the scorer joins with chunks of older layers. Not built |
| Damage | Delete the postings, keep the rows, and backfill | Copying the replica would take the text away from vector searches too |
| Two removed settings | Accepted and ignored | Local clusters store their settings, and would not start |

**A wrong guess decided the titles.** They were assumed to change rarely, but every `PATCH` of the benchmark changes one. By the workload's numbers that is one further chunk
for an edit, beside 1.3 new ones, and a read of the page in each replica. Those reads were a quarter of the time of indexing, and are now batched. A title item remains the next gain for writes.

## Bytes

For a chunk and copy, in 500,000 aged chunks of the production profile, of which 15% are in one workspace:

| Part | 40-bit term hashes | 32 bits, and groups of 32 terms |
|---|---|---|
| Run, in workspaces of under 100; 1,000; 10,000 chunks | 193; 166; 134 | 162; 145; 124 |
| Run, mean | 167 | 151 |
| Chunk hash | 16 | 16 |
| Document, access and directory | 13 | 13 |
| Sum | 196 | 180 |

The first column has only each replica's oldest segment, and the second follows a backfill. With the 40-bit hashes, newer segments added 23% and journals 6%: a new chunk in a
small run shares few terms, and its header lists the page's other chunks. So two copies take 361 bytes when merged, and about 440 on average (extrapolated). **The target of 350 is missed.**
The estimate of 107 for a run was for 1,070 chunks of plainer text without titles, and half of all chunks are in smaller workspaces. A run above 32,768 chunks also has a norm in each posting, and took 183.

## Hybrid against vector

Three nodes of 1,057 MiB on four cores, at a load average above 100, 250 edits/s, 30 s each, alternating on one running cluster. Fixed costs dominate the CPU at that rate, and
the compilers and the page cache were still warming up, so only the reads of segments are a fair comparison. Both modes write postings.

| For an edit | vector | hybrid | vector | hybrid |
|---|---|---|---|---|
| Server µs | 9,921 | 9,003 | 7,286 | 7,680 |
| Disk reads | 31.1 | 8.6 | 6.3 | 7.5 |
| Reads of segments | 3.06 | 3.89 | 3.03 | 3.77 |
| KB read from segments | 150 | 167 | 171 | 182 |

Finding the ended chunks was a sixth of a keyword search. They are now remembered for each run and buffer summary, so a search compares only new layers. That gain was not measured by itself.
An entry of that cache can be newer than a search's layers, and would then hide a chunk whose replacement the search lacks. A search therefore ignores entries that were put after it began.
