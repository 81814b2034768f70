# The ID `document_id` hid a workspace's deletion in a backup

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** An import restored pages that a later line of the backup cancelled, if their workspace had the ID `document_id`.

**Cause.** The first pass took every line that contains `"document_id"` for a document, also where that is a value.

**Fix.** It looks for the field name with its colon. **Cost.** None.

**Test.** `ImportSourceTest.deletionCancelsTheLinesOfAWorkspaceWhoseIdIsAFieldName`.
