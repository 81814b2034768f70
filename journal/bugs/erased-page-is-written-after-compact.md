# A store that regained disk space could write a page that `compact` had erased

- **Found by** a model that read the code.
- **Symptom.** A store on a nearly full disk skipped a put and its delete, so its erasure completed. When space returned within seconds, the
  log sent it the deleted text, which a store writes if the delete is in a later batch. The simulator shows the text being sent. It was not run on real processes.
- **Cause.** The log serves the changes of about the last 10 s from memory, also those that are superseded.
- **Fix.** Up to the version that it has skipped, the replica sets `omit_superseded`, and the log then reads its rows.
- **Test.** `ErasureSimulationTest.storeThatRegainsSpaceWritesNoPageThatWasErasedMeanwhile`.
- **Cost.** One more field in the node protocol, and reads from the log's disk after a lack of space.
- **After a restart.** At first that version was only in memory, so a store that also restarted within those seconds got the text. From cluster version 5, the erasure writes it to the checkpoint. The test has that case too.
