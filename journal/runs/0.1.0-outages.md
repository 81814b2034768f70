# The same outages on 0.1.0 and after it

The tests of these faults use interfaces that 0.1.0 lacks, so one script ran their steps on real processes of both versions, once each.
Every node had every role. After 60 s it put a page into each of 60 workspaces.

| Steps | 0.1.0 | Afterwards |
|---|---|---|
| Stop five nodes, and start all but the first | 40 puts fail, and no node is ready | None fails; all are ready |
| Kill the first of five nodes, and 5 s later restart the second | 16 puts fail, and the second is not ready | None fails; all are ready |
| Replace two of three nodes, and start the third on a disk from before | It stays down. With one more node down, all 60 puts fail | It rejoins; with one more down, none fails |
| Start a node twice as `nobody`, with a `lost+found` of root | The second start ends with `AccessDeniedException` | Both start |
| Delete 900 pages of 300 KB, and wait 180 s. One node's files, without the write-ahead log | 325 MiB before, 328 after | 471 MiB before, 39 after |
