# A page on which the embedder hung held every call slot

**Found by** an independent tester of the stores (a model), on real processes.

**Symptom.** The embedder hung on each of a page's 1,500 chunks, and 29 of 33 edits of other workspaces took over 5 s.

**Cause.** The scheduler added one slot while a suspect call ran, but other suspect batches took that too.

**Fix.** One more slot is reserved for workspaces that have no suspect call in flight.

**Wrong guess.** A slot just above the concurrency limit left 7 of 60 edits late in the simulator. It now exists at any number of calls below the maximum.

**Test.** `DegradedEmbedderTest.pageWhoseCallsHaveTimedOutDelaysNoOtherWorkspace`.

**Cost.** One more concurrent call while a suspect call runs, within the configured maximum.

**Left for [a later fix](hanging-or-crashing-page-delays-others.md).** Hanging calls hold every slot until their first timeout. Many chunks that each crash the server keep it down, because each has its own
backoff. On real processes 12 of 33 edits still took over 5 s: the first 11, and a later one that probably shared a batch with a hanging chunk.
