# Large searches time out where each cluster has two cores

**Found by** the developers (models), in `RequestLimitsTest.survivesLargeSearchesOfDocumentsWithManyReaders`. The class's other three tests passed in every run.

| Cores of a shared machine | Tests at a time | Result |
|---|---|---|
| 2, with priority | 1 | The heavy workspace's searches got 503 or `partial` instead of 429 |
| 7 or 8 | 4 | `partial` in one run of three, and in one of one at `d3602df8` |
| 8 | 1 | Passed, also at `d3602df8` |

In a passing run with added logging, 245 scans were refused after 15 s without a free thread. So we suppose that the scans that do run leave too little of the
30 s for reading 1,000 rows of 256 KB. No run with that logging failed, so this is unconfirmed. The test is unchanged.

**Cause,** by reading and in the simulator. A store refuses an expired read only when a thread becomes free, and cannot refuse one that runs. Such a read
timed out at the gateway, which reported an outage: 503, or `partial` without hits.

**Fix.** Such a search gets 429 if it has used three quarters of its time, and a store has meanwhile refused a read of its workspace on that gateway.
Our one run on 2 cores before the fix passed, so real processes do not show that this was the only cause.

**Cost.** During an outage, a workspace that also overloads its stores gets 429 instead of 503 or an empty `partial` response.

**Test.** `RefusalSimulationTest.searchThatTimesOutAtOverloadedStoresIsRefused`.
