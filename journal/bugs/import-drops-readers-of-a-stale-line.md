# An import dropped the readers of a line with a lower source version

**Found by** a model, during earlier work on the import. It was one of the README's known issues.

**Symptom.** A line with `source_version` 2 and no `readers` was followed by one with version 1 and `readers`. The second was reported, and the
page stayed public. The same two puts restrict it.

**Cause.** A restore applies whole or not at all, so the readers were refused with the text. Also, `UnappliedReaders` forgot a failed line as soon
as another line with `readers` was read, even if that one failed too.

**Fix.** After a 409, the import patches the readers alone, with the line's source version and the `if_deleted_version` of the restore. A line
with `field_sources` uses source version 0, because its readers can be older than its text. Readers that include `*` are not patched. A tombstone
takes no patch, so later lines without `readers` are refused. The writer forgets a failed line only after an acknowledgement.
A first draft let the client choose `if_deleted_version`, which could have changed a page of a reopened workspace.

**Tests.** `ImportFailureTest.appliesReadersThatFollow*` and `staleReadersNeither*`, `TransferFaultTest.readersOfAStaleLineDoNotApplyAfterAReopening`.

**Cost.** One more request for a batch with such lines, and one more method in the Java client. No format changes.

This fix was incomplete, and needed [a second one](import-patch-exposes-replaced-text.md).
