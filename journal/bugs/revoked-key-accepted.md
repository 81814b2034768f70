# A gateway accepted a key after its revocation got 200

**Found by** an independent tester who checked request histories (a model). A tester of the clients (a model) showed the converse: 401 for a new key.

**Symptom.** A gateway that paused for 0.6 s during a revocation then accepted a write with that key. One that was cut off from the
controller accepted it without a time bound.

**Cause.** The response waited for its own gateway and then for 500 ms, and assumed that the others had sent a heartbeat meanwhile.

**Fix.** The controller answers a change with the nodes that hold keys. `KeyDistributor` sends it to each, and a node confirms once it has installed
and saved it. A revocation gets 200 when every gateway has confirmed, and the remaining nodes are no majority of any partition. Otherwise it
gets a 504 with their names after 5 s.

A creation cannot fail like that, because its response has the only copy of the key. The first fix therefore still gave 401 at a gateway that had
paused for the whole 5 s, in 1 of 20 tries. A gateway whose last answered heartbeat is older than that now answers an unknown key with 503.

Two other designs were considered. A lease would let the revocation succeed without a silent gateway, but gateways would have to refuse
requests when they cannot renew it, and requests must work without the controller. A check at the log leader does not help when the silent
gateway is on the leader's node, unless every partition commits each revocation.

**Cost.** While a gateway is down and not drained, a revocation takes effect on the others but gets 504, and a creation takes 5 s. A gateway
that is drained while it is cut off is assumed to be stopped.

**Test.** `ApiKeySimulationTest`.

**On real processes.** The tester's script now stops at an assertion: it keeps the gateway paused until the revocation is answered, and requires 200 where the answer is now 504.
A model ran a copy that ends the pause by a timer, with eight pauses of 0.6 to 8 s. Each 200 came after the pause, in the longest case after one 504. The put with the key got 401 each time.
