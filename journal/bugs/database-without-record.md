# A database without a record was never erased

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A node was killed in a log split, between the child's database and its record, and was replaced. After its return
the database kept deleted text, every `compact` failed, and its `drain` never ended.

**Cause.** The split relied on the parent's replay to finish the child, but a removed parent is deleted without one. A database
without a record is kept, since the record may be corrupt, and nothing asked its group.

**Fix.** A split now writes the record first, which is safe since a parent fills an empty child. For the databases that earlier releases or
corrupt records left, `ReplicaReconciler` reads the partition's members linearizably, and deletes the database if the node is not among them.

**Test.** `LogSplitFaultTest.databaseWithoutARecordIsDeletedOnceItsGroupHasReplacedIt`.

**Cost.** None.
