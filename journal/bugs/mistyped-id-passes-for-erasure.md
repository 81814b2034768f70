# A delete in a mistyped workspace let `compact` and `verify` confirm an erasure

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** `delete -w acmme notes`, `compact -w acmme` and `verify -w acmme` all exited with 0, while the page in `acme` stayed searchable. A mistyped document ID did the same.

**Cause.** The delete of an absent document must leave a tombstone, for a put that arrives late. That tombstone created the workspace, and the two operations only checked that it existed.

**Fix.** `worthwise delete` fails for a document that was never written, unless it has a condition. The two operations get 404 for a workspace that has only tombstones of documents that it never had: those have no readers, so no format changed.
The HTTP API still deletes blindly. So a mistyped document ID in an existing workspace, or the deletion of a whole mistyped workspace, is caught only by the command.

**Test.** `UnknownWorkspaceTest.deleteOfAMistypedIdFailsAndWritesNothing` and `commandFailsForAWorkspaceThatOnlyADeleteHasCreated`.

**Cost.** The command reads the document first, and sends a search if it is absent. If either fails, it deletes after its retry timeout.
