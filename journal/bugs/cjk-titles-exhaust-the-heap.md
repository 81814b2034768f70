# Renaming CJK pages ended every node, and again after a restart

**Found by** an independent tester of overload (a model).

**How it showed.** One batch gave 3,200 Chinese pages of 34 KB new titles. Every patch got 200, and ten seconds later all nodes of 512 MiB ended with
`OutOfMemoryError`. The patches were in the log, so the restarted nodes ended too. Pages of 4 MiB did the same to nodes of 1,700 MiB with 18 partitions.

**Cause.** A long title makes the text store analyze the whole page again. Nothing bounded the heap that this takes:

| Place | Mistake |
|---|---|
| The parts of a feed batch | They assumed 512 bytes of terms for a chunk, where CJK text has 3,000 or more, and counted only a document's first change |
| The replicas of a node | Each built a part of 8 MiB, whatever the heap, and all at once |
| A copy as rows | One response was one batch. Compressible pages have a hundred times its size in terms |
| The backfill | It analyzed all pages that had changed during a step in one batch |
| The write buffer | It was checked before a write, so each replica kept its last batch, of any size |
| One long page | Its terms were on the heap twice in the commit, and twice while the buffer was written. The sort took 12 more bytes for each posting of 4,096 chunks |
| Searches | Each concurrent search could invert the whole buffer |

**Fix.** `ApplyBudget` gives each store of a node a sixteenth of the heap, for the feed, copies and the backfill. `PostingsSize` estimates a document from its
text and title, for the worst script. A document that exceeds half of the budget is applied alone, and a buffer that it overfills is written before the next one starts.
Its terms exist once: the batch releases them as the buffer takes them, and the encoder reads them there. The sort takes passes of 4 MiB over ranges of hashes,
which replaced the merge of parts. One search at a time summarizes a large buffer.

Appending a page's terms in several commits would bound even that one copy. It was rejected because a search between them would miss unchanged chunks.

**Tests.** `LongPagesTest`, `ApplyBudgetTest`, `TermRunWriterTest` and `PostingsDatabaseTest.keepsNoBufferOfADocumentThatExceedsTheBudget`. The tester's script passes in its three
sizes. So do nodes of 512 MiB with pages of 18,600 shortest chunks and titles of 85 characters, in ideographs and in the squared katakana that normalize to several characters each.

**Cost.** A node analyzes one page above the budget at a time, which with 1,700 MiB is one of 3 MB or more. Small nodes commit more and smaller batches. No format changed.
