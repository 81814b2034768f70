# The replicas on a failed store disk were never rebuilt

- **Found by** an independent tester of request histories (a model), on real processes.
- **Symptom.** Every file operation of one store node got `EIO`. The node stayed up, its shards kept one copy beside two spare nodes, and splits were planned onto it.
- **Cause.** The node only tried to rebuild its replicas on the same disk. The controller replaces those of a node that is down.
- **Fix.** After such an error, or one of a read-only file system, `DiskProbe` writes a new file every 2 s. If that fails for a minute, the node halts with the cause. A full disk
  does not count. The tester's script now passes with a wait of 120 s, and the node does not start again on that disk.
- **Test.** `FailedStoreDiskSimulationTest`.
- **Cost.** The repair starts after that minute and `repair.delay`. After a longer temporary failure, the node has to be started again.
