# A drain hid unerased files, and a drained node joined again

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** The drain of a node that was down printed the same success as any other, and `compact` then reported every replica erased, while the text was on that disk. A drained node that restarted received replicas again.

**Cause.** The record of a drained node excluded one process, by its incarnation, and did not say whether its files had been erased.

**Fix.** The record now excludes the address until an empty data directory starts there, which each heartbeat states. It keeps the incarnation only if that process has confirmed its erasure. Without one, the drain and every compaction name the node, as they name one that was declared lost. If it returns, it deletes its replicas and erases its files, and is no longer named.
The existing `never_joined` could not tell an empty directory: the controller announces itself to drained seeds, which clears that flag before their first heartbeat.

**Test.** `DrainedNodeTest`.

**Cost.** To use a drained node again, the operator must empty its data directory. A node that stops between its first contact and its registration needs that once more, and its log says so. No stored format changed. A node or leader of release 0.2.0 behaves as before.
