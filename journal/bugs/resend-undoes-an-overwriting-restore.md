# The gateway's resend undid an overwriting restore

**Found by** an independent tester of the request paths (a model).

**How it showed.** A put with `source_version` committed, and its leader died before it answered. Another client restored an earlier, restricted record with `overwrite`. The gateway then sent the put again, which applied a second time and made the page public.

**Cause.** A resend is harmless only while source versions never fall. The gateway guarded against a deletion of the workspace, but an overwriting restore lowers them too, as does the restore of a workspace from a backup.

**Fix.** A row records the version of its latest overwriting restore. Every attempt names a version that was assigned before the first one, and changes no document that was overwritten later. That also stops a first attempt that arrives after its resend. The client gets a 504 that is not `retryable`. If no attempt can have applied, the gateway raises the bound and sends the write again.

Two designs without a stored field were rejected, by reasoning. Guarding only the resend misses the delayed first attempt. A leader that remembers restores in memory must assume one at each election, so writes to busy pages would get 504 in every failover.

**Test.** `WriteSimulationTest`: `resendDoesNotUndoAnOverwritingRestore`, `delayedFirstAttemptDoesNotUndoAnOverwritingRestore` and `gatewayThatMissedAnOverwritingRestoreWritesToTheDocument`.

**Cost.** A field in overwritten rows, which raises the formats of the log's rows and write-ahead log at cluster version 5. Before that version is active, the gateway does not resend after an unknown outcome, and answers a retryable 504. A gateway that has seen no version since a document's restore needs a second round trip for its next write.
