# Scans or postings for keyword search

[Term runs for every workspace](postings-storage.md) have replaced this design.

The mean workspace has 83 chunks, and edits outnumber searches four to one. Scoring stored text costs an edit nothing, but a large
workspace needs postings. Two targets conflict: a first search within 200 ms at any size, and at most 5% for the default mode.

Unless noted, the figures are single runs on three machines of 8 cores with 1,437 MiB for each node, and 6.5 million chunks, of which
5 million are in one workspace.

## Which workspaces have postings

| Option | Default mode | First keyword search |
|---|---|---|
| All above 4,096 chunks, with changes indexed in batches of 4,096 (`0e47824a`, now `keyword.eager_indexing`) | In the scale model: 14% of the CPU (indexer 7.9, merges 5.1), 106 bytes a chunk, 1.0 disk reads an edit, imports 15% slower | After 90 s without one, in 150 workspaces of over 1,500 chunks: median 54 ms, at most 128 ms, but 276 ms for the largest |
| Only those that are searched by keyword (chosen) | A larger document row in the text store | Scans up to 32,768 chunks. A larger shard waits for its build |

The estimate for the first option was 3.5%, and wrong. It assumed 1.6 chunks for an edit, but a patch of the title or the readers
indexes the whole document. It also neglected how often merges rewrite the small segments of frequent batches.
Building took about 46 µs and 150 bytes for a chunk in each replica.

## Choices that were reasoned, not measured

- The text store has the engine. A scan from the metadata store would fetch text from the log for every search.
- A replica has one Lucene index, with a workspace number before each term. One index for each workspace would mean thousands of commits.
- Files are read with `pread`. Under the memory limit, page faults of mapped files would delay safepoints.

## What the runs changed

All at 2,000 edits/s and 480 searches/s.

| Version | Mode | Search p99: all, largest | Finding |
|---|---|---|---|
| First | hybrid | 1,531, 1,597 ms | Every first search built postings, which saturated the indexer. Scans took 34% of the CPU. The vector index did not fit either |
| The same, once built | keyword | 201, 499 ms | |
| Prefix filter in scans, a build for one scan in 11, parallel segments, more read-ahead; after a restart | keyword | 1,086, 1,547 ms | Every search scanned the whole queue of a late indexer (17% of the CPU), which kept it late |
| Only deferred changes are scanned; after a restart, during a move | keyword | 228, 324 ms | Queue scans fell to 3%. The nodes were 60 to 80% busy |

The gains of the changes in the third row were not measured separately. At half the rate, the last version had 86 and 163 ms.
The statistics round of a workspace that spans shards has since stopped scanning long queues, which was not measured.

At first every cut-over waited for the target's postings. A text split into parts of 1.9 million chunks then took over 150 s instead
of 25. It now waits only where the source has keyword searches. Copying the source's index and deleting the other range would
be faster still, and was not built.

## An independent check of the access indexes

The check covered 29b3bca7 (access indexes) and bef381cc (skipped newer pages) on real processes, with `keyword.write_buffer_size=2MiB` so that a workspace has many runs.
One client kept a model of every document, and patched readers, attributes and titles, edited and deleted. Others searched with `min_version` in the modes `keyword` and `hybrid`, with rare
principals, ranges, prefixes, `exists`, `$not` and `$or`. A hit had to be permitted in the model, and a response with fewer than `top_k` hits had to have every keyword match. Documents written
during a search were exempt, and scores were not compared.

| Nodes | Documents | Later writes | Events | Searches | With fewer than `top_k` hits | Wrong or `partial` |
|---|---|---|---|---|---|---|
| 1 | 240,000 | 75,600 | Two kills, a text split, an erasure | 1,481 | 742 | 0 |
| 3 | 70,000, 7% with several chunks | 124,400 | The same, and minutes of disk stalls | 14,151 | 9,978 | 0 |
| 3, with 1 GiB each and the default buffer | The same | 82,000 | A kill and a text split, at 127e9640, with `context_chunks` in half of the searches | 2,297 | 1,615 | 0 |

The gauge of the indexes reached 8.7, 5.1 and 4.1 MB, and `verify` found no difference.

Reading the code found one defect, which cost time but gave no wrong hit. A build that a search had requested, and that exceeded the capacity, was never repeated while its segment existed, even
after the other indexes were gone. In `PostingsDatabaseTest`, each such search kept reading 1.5 MB. A search now repeats the build once an eighth of the capacity has been released.
Repeating it after every release was rejected without a measurement: each merge releases an index, and an index that never fits would be built in vain each time.
