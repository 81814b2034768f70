# Searches of a large index missed chunks of new topics

**Found by** replacing pages of a shard of 15 million chunks by pages that share no word with the rest, and measuring the queries about them separately
([method](../vector-scan-at-15-million.md)). The mean over all queries stayed above 0.95, which had hidden it.

**Symptom and result.** Recall at `top_k` 10 and 50, and sign codes for a search.

| Pages replaced | New topics, before | New topics, now | Other queries, before | Other queries, now |
|---|---|---|---|---|
| 1% | **0.81, 0.88** (few queries); 2.6 million | 0.986, 0.988; 1.0 million | 0.955, 0.965; 350,000 | 0.955, 0.959; 350,000 |
| 4% | **0.88 to 0.93, 0.93**; 4 to 6 million | 0.985, 0.987; 1.4 million | 0.964, 0.971; 570,000 | 0.955, 0.958; 370,000 |
| 10% | 0.983, 0.973; 8.8 million | 0.984, 0.985; 2.2 million | 0.975, 0.977; 1 million | 0.954, 0.957; 390,000 |
| 50%, old codebook | | 0.986, 0.984; 7.7 million | | 0.964, 0.961; 440,000 |
| 50%, with 5, 25 and 60% rebuilt | | 0.978, 0.980; 0.959, 0.968; 0.958, 0.965 | | 0.961 or more |
| 50%, new codebook | | 0.954, 0.958; 440,000 | | 0.965, 0.966; 360,000 |

With new topics that keep two fifths of the words, at 2 million chunks, recall is 0.956 to 0.960.

**Cause.** Such chunks are in arbitrary lists. While most recent searches were easy, a search stopped at a limit of codes. When the mean yield had risen enough to lift that limit, every
search paid, and below 10.5% of new topics no training followed.

**Fix.** A search whose best estimates are far from their centroids reads such postings of every list. During a rebuild, the old lists are searched first, so that results
from the new ones cannot hide that sign. Drift starts a training from about 5%, also after a restart.

**Test.** `CodeIndexTest.topicsThatTheCodebookDoesNotKnowAreFoundWithoutAFullScan`. At its size the old rule fails by reading every list, not by its recall.

**Cost.** A query about new topics takes 30 to 100 ms in such a shard until the rebuild has ended.
