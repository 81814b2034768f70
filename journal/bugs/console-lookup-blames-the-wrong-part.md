# The console's lookup blamed the wrong component

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** If its search got 429, the lookup blamed the vector replicas. With the text or metadata shard down it showed only green. Without a majority it said that the gateway did not answer. An old result stayed under changed IDs.

**Cause.** The lookup discarded the search's error, and searched in no document, which needs no store. Its timeout was no longer than the gateway's own.

**Fix.** It searches for the first words of the page, and shows a failed or partial response. Requests about a workspace wait for 30 s. A change of a form removes its result, for searches too.

**Test.** `ConsoleTest.lookupNamesARefusedSearch*` and `lookupNamesAShardThatIsDown*`, in Chromium.

**Cost.** The two requests of a lookup are now sequential.
