# A restart put an exact vector into the list of the provisional one that it had replaced

**Found by** reading, and reproduced in the simulator.

**Symptom.** After a restart, an approximate search for a chunk's own vector missed most of 20 chunks whose provisional vectors had been replaced.
An exact search found them, and the miss lasted until the next codebook.

**Cause.** Stored assignments are keyed by handle, on the premise that a chunk has only one vector. A provisional vector breaks that premise.

**Fix.** The index knows which of its entries are provisional, and neither stores them nor sends them to a peer.

**Test.** `ReplacedVectorIndexTest`.

**Cost.** A restart encodes each provisional vector again.
