# Followers filled their disks and halted without a 429

**Found by** an independent tester of the log (a model).

**How it showed.** Both followers had smaller disks than the leader. Puts were acknowledged until both halted, and the partition was then unavailable.

**Cause.** The leader compared only its own disk with `log.min_free_disk_bytes`.

**Fix.** Keepalives carry each node's free space. The leader refuses puts while any voter that it has heard in the last 5 s is below the
setting. Patches and deletes also take space, so it refuses them once the voters that are not nearly full are no majority. A workspace
can still be deleted.

Counting only a majority for puts was rejected. It keeps puts flowing, but lets the third node fill up and halt with all its stores.

**Test.** `BackpressureTest.diskOfAFollowerRefusesWritesBeforeItIsFull`.

**Cost.** One low disk now stops the puts of every partition that it votes in, not only of those that it leads, until it has space, is
drained or is stopped. [That was later reversed](../gray-failures.md#one-low-disk).
