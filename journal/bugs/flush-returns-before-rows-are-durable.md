# A flush returned before its rows were durable

- **Found by** an independent tester of the log (a model), first in a random crash run and then by an aimed script.
- **Symptom.** A workspace was deleted and compacted at once, and each log node was killed just after it had replaced a blob file. With fsyncs delayed by 50 ms, all 50 edited pages of
  another workspace lost their base texts on all three replicas, in two runs of two. Once the store node's disk was emptied, they answered `document_damaged`.
- **Cause.** RocksDB 11.8.1 waits for an atomic flush by comparing each column family with a memtable ID, and lists the two in different orders. So a flush can return when an earlier
  one ends. The blob collection then discarded values to which the durable rows still referred. WAL truncation, state copies and the vector journal rely on the same call.
  RocksDB's commit `7510773057` corrects the order.
- **Fix.** `RocksDatabase.flush` repeats until the database has no immutable memtable. A lock orders the flushes of one database, so that they do not make each other repeat. The lock alone
  would not do, since compactions and full memtables start flushes inside RocksDB.
- **Test.** `RocksRowStoreTest.flushDuringAnotherFlushWaitsForItsOwnRows`. The simulator has no RocksDB, so it could not show this. On real processes the script, with the same kills, keeps all 50 pages in two runs of two.
- **Cost.** A second flush of a database starts after the first has ended.
