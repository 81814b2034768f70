# `max_hits_per_document` listed every chunk of long pages

**Found by** an independent tester (a model), on real processes.

**Cause.** The vector index could not exclude documents, so a search first made its scans four times as long, up to 65,536 candidates. Joins and the rounds of
a hybrid search doubled too, and read the texts of chunks whose document already had its hit.

**Fix.** The index takes exclusions, and the next scan excludes every full document. Joins and rounds grow only while candidates are dropped.

One node with 32 pages of 5,000 chunks, on a loaded machine. Each page's chunks score alike, so a scan finds one new page. Range of five searches, in ms:

| `top_k` | Mode | Before | After |
|---|---|---|---|
| 10 | `vector`; `keyword`; `hybrid` | 732 to 883; 310 to 683; 694 to 902 | 323 to 483; 139 to 315; 187 to 265 |
| 50 | The same | 1,487 to 2,179; 1,873 to 2,178; 3,550 to 4,146 | 568 to 1,050; 223 to 356; 617 to 739 |

The builds also differ in their keyword postings. With exclusions alone, the last case took 1,842 to 2,015 ms.

**What remains.** Such a search still makes a scan for each long page. A limit for each document inside the stores would need one, but also a second scan whenever the join drops
a document's only candidate. It was not built.

**Test.** `SearchRefillSimulationTest.doesNotListAllChunksOfDocumentsThatHaveTheirHits`.
