# An overloaded embedder's status 500 left chunks with wrong vectors

**Found by** the author of an [earlier fix](overloaded-embedder-divides-chunks.md) (a model), by reading. It was then reproduced on real processes.

**Symptom.** For a minute the embedder answered 500 to requests above 500 bytes. All 200 chunks were embedded in parts, and permanently scored about 0.95
against their own text. A token bucket showed the same in the simulator, but not in one run on real processes.

**Cause.** Some servers report a text that is too long with 500 or 424, so short probes sufficed to confirm those. The retry of a rejected chunk
was divided after one such response.

**Fix.** Probes of the chunk's size must confirm these statuses. If those fail too, the chunk waits. It is divided only after two minutes in which no
size that had failed succeeded, and no short probe failed.

**Tests.** `DegradedEmbedderTest.loadShedding*`, `serverThatAnswersOnlyShortInputs*` and `lengthLimitThatGivesStatus500DividesTheChunk`.

**Cost.** A model with a very low length limit that reports it by a bare 500 delays long chunks by two minutes. A server that answers 500 to every
long input and to no short one for longer than that cannot be told from such a model, and still causes a division.
