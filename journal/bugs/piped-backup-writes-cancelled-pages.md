# A piped backup without temporary space wrote deleted pages

**Found by** a model, during earlier work on the import. It was one of the README's known issues.

**Symptom.** A piped backup exceeded half of the free space in `TMPDIR`. Pages that a later line cancelled were written to an existing workspace.

**Cause.** What did not fit was read once, so the pages were written before the cancelling line was read.

**Fix.** Every line of an `--all-workspaces` export has `workspace_id`, and no other export cancels lines. If the pipe does not fit, such a line
stops the import. The part that has been read, at least 64 KiB, is checked before the first write. Input without `workspace_id` streams as before,
also if a hand-written cancelling line follows beyond that part: the import stops there.

**Test.** `TransferFaultTest.pipeWithoutTemporarySpaceWritesNoCancelledPage` and `pipeWithoutWorkspaceIdsNeedsNoTemporarySpace`. The first version of
the check crashed on an empty line, which a run on real processes showed.

**Cost.** Piped lines with `workspace_id` need free space of twice their size in `TMPDIR`, or must be imported from a file.
