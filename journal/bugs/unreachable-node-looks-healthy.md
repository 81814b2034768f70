# A node with a rejected certificate looked healthy

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One of three nodes restarted with an expired certificate. `status` said "Healthy" for 170 s, while that node's log replicas
got no entry. After one more node stopped, 30 of 30 puts got 503. Peers logged only `General OpenSslEngine problem`.
When all certificates had expired, the documented rolling restart blocked at the first node.

**Cause.** A replica's state came only from its node's heartbeats, which need no certificate. The transport logged only the outer exception.
A restarted log node is not ready until it has connected to its peers.

**Fix.** `status` shows a log replica as `stalled` once its last index has not changed for 10 s while its leader does not list it as caught up.
A failed connection names its root cause. The manual says to restart without waiting after an expiry.

**Tests.** `UnreachableNodeTest.logReplicasWithoutEntriesAreStalled` and `InvalidCertificateTest.failedCallNamesWhyTheCertificateWasRejected`.

**Cost.** A new value of a replica's `state`.

**Later.** The controller now probes each node, and [treats such a node as down](../gray-failures.md).

**Rejected.** Refusing to start with such a certificate. A node does not know which authorities its peers trust or whether it will have peers:
a single node works with a certificate that omits its advertised host. A wrong clock at boot would stop a node too.
