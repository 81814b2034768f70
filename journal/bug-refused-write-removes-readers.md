# A write that got 412 removes readers after a recovery past a lost entry (open)

- **Found by** an independent tester of [an earlier fix](bug-refused-deletions-apply-after-a-recovery.md) (a model), on real processes.
- **Symptom.** Two writes raced with one `If-Match`, and the delete or restriction lost. After the recovery, 6 of 96 pages had fewer readers.
- **Cause.** The leader records no result for a condition that depends on an unapplied write. The recovery then assumes that the page may have been restricted.
- **Not fixed.** An exact result needs the leader to wait for the unapplied write, which was not tried.
- **Test.** `SalvagedWritesTest.refusedDeleteAfterAConcurrentWriteKeepsTheReaders`, expected to fail.
