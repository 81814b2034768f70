# Deletes and restrictions got 429 in an overload

**Found by** an independent tester of overload (a model).

**How it showed.** Beside 2,000 connections of puts, or a flood of patches, deletes and patches of `readers` were refused, so their pages stayed searchable. On nine machines at twice the capacity, that was 14 to 17% of them.

**Causes and fixes.** They shared each of these resources with other writes:

| Resource | Fix |
|---|---|
| The gateway's memory, with its limit for an API key | Deletes, restrictions and other patches each have a reserve of 1/32 of it. A small body that finds the memory full is screened before it is refused |
| The admission pool and the flood throttle's flow of all deletes and patches | Three kinds, each with its own pool and flow. A patch's body decides its kind |
| The flood throttle's bound on the wait | Deletes and restrictions wait, and are not refused. The throttle still paces a flood of them |
| The pool of puts, which had every batch, and so every `restrict` | A batch of up to 64 KiB that only revokes access is admitted as a delete or a restriction |
| The gateway's 16 requests to a leader, and its queue in arrival order | A revocation that would wait, or is sent again, travels in one of four further requests. Workspaces take turns. In a large batch, revocations no longer wait behind their workspace's refused puts |
| The leader's queue and write memory, which refuse a request as a whole | A request of only revocations has a reserve of 1/16 of that memory |

Exempting revocations from the flood throttle was rejected, because a flood of deletes would delay every other workspace.

**Tests.** `RevocationSimulationTest`, `FloodSimulationTest.floodOfRevocations*` and `floodOfPatches*`, and `WritePipelineTest.fullQueueAdmitsOnlyRequestsOfRevocations`.

**Cost.** While the memory is full, the reserves exceed it by up to 3/32 at a gateway and 1/16 at a log node. A workspace that keeps sending more deletes or restrictions than its share waits longer than before, up to minutes for a full pool. Patches and small batches are scanned twice, a batch only up to its first put.

**Left.** An overloaded network thread refuses a batch before it has read it. The limits on connections and request heads, and a full write-ahead log, treat all requests alike.
