# `import` brought back a text from before the deletion of its workspace

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** After a reopening, a page had a new text and a title with a higher source version than the old export's. The import replaced the text and the readers, without `--overwrite`.

**Cause:** The restore got 409 before its condition was checked, and the handling of a 409 sent the record's readers in an ordinary put.

**Fix:** A record that can be older than the deletion gets that refusal also for a 409, and never restricts its page.

**Test:** `ImportFailureTest.exportFromBeforeADeletionChangesNoOlderField`.

**Cost:** None.
