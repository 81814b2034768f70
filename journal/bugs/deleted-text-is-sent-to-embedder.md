# A deleted page was still sent to the embedder

**Found by** an independent tester of the stores (a model). It was a regression of the backoff for texts that crash the embedder.

**How it showed.** A page that crashed the embedder was deleted. Its text arrived in 17 more requests after `compact`, and caused two more crashes.

**Cause.** A withdrawal removes a task from the scheduler's queue. Tasks that the backoff held were outside it, and all were queued again.

**Fix.** Withdrawn tasks are dropped when the backoff ends.

**Test.** `DegradedEmbedderTest.deletedPageThatCrashedTheServerIsNotSentAgain`.

**Cost.** None.
