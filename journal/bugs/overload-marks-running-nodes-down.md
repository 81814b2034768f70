# Overload marked running nodes down, and deposed the controller's leader

**Found by** a tester (a model), on nine machines at twice their capacity. The elections were found in the logs of a later reproduction.

**How it showed.** Three nodes on 10 cores were offered 6,000 edits/s, over twice their capacity. In 70 s the controller marked every node `down`
several times, itself included, and its group reached term 13. The controller's leader stepped down every 1.2 s, and vector shards changed their embedding owners.

**Cause.** Heartbeats shared the network threads of HTTP, whose queues were seconds long. The exemption for saturated nodes needs 90% CPU, which pauses
of the collector and a host that withholds cores prevent. The fence exchanges of the controller's voters waited in the same queues. The voters therefore
fenced each other as silent, and a leader that waits to revoke a fence ignores its followers' keepalives.

**Fix.** The controller's methods and the fence exchange have their own network thread, for local calls too. The heartbeat, the controller and Raft's keepalive
timer each have a thread instead of a pool or the shared timer, with the shortest time slice. No timeout changed, so a failed node is detected as soon as before.
No message changed either.

At 6,500 edits/s for 80 s, with the former admission and keepalive timer, no node was then `down`, no voter was fenced, and leaders changed only by the controller's three transfers.
At 9,000 edits/s for 90 s, with the new admission (`8a40536b`), the same held, with two transfers. The generator itself dropped 38% of those writes. Each build ran once.

**Test.** `NodeServerTest.servesPriorityHeartbeatAndSearchCallsWhileEveryOtherNetworkThreadIsBlocked`, with the methods 131 and 300.

**Cost.** Four threads. **Not covered:** a new connection is still accepted on the threads of HTTP, and a pause of the collector beyond `raft.leader_timeout` still causes an election.
