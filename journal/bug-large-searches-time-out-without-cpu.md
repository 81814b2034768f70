# Large searches time out where each cluster has two cores (open)

**Found by** the developers (models), in `RequestLimitsTest.survivesLargeSearchesOfDocumentsWithManyReaders`. The class's other three tests passed in every run.

| Cores of a shared machine | Tests at a time | Result |
|---|---|---|
| 2, with priority | 1 | The heavy workspace's searches got 503 or `partial` instead of 429 |
| 7 or 8 | 4 | `partial` in one run of three, and in one of one at `d3602df8` |
| 8 | 1 | Passed, also at `d3602df8` |

In a passing run with added logging, 245 scans were refused after 15 s without a free thread. So we suppose that the scans that do run leave too little of the
30 s for reading 1,000 rows of 256 KB. No run with that logging failed, so this is unconfirmed. No fix was tried, and the test is unchanged.
