# A long query scanned a page whose memory had been released

- **Found by** the developer of admission control (a model), in the logs of a split at full size: 63 `IndexOutOfBoundsException`s in `ListPage`, on all four text nodes.
- **Symptom.** A keyword or hybrid search failed on a text shard, and could end as `partial` without hits, or get wrong scores.
- **Cause.** If the lists of a query have over 16 MiB in one run, the search reads them in slices of the ordinals, and each slice releases the buffers of the last. A page that spans two slices was read
  again, but the scan kept its first buffer. The first guess was a race with the cache. The failures came at the same instants on all nodes, so they had to depend on the query.
- **Fix.** A scan starts its page again after a release.
- **Test.** `TermRunTest.scanInSlicesEqualsAScanInOneBatch`. The test storage already overwrote released pages, but no test had lists of 16 MiB. The storage now sets that size.
- **On real processes.** An independent tester (a model) reproduced it with 245 terms in 200,000 chunks. That script gave 204 exceptions before the fix, and none after it. Nobody saw a wrong complete response; that follows from reading.
- **Cost.** One more table of scores for each term and slice.
