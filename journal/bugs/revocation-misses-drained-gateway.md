# A revocation after an election missed a drained gateway

**Found by** a review of the code (a model), and then reproduced in the simulator.

**How it showed.** A drained gateway kept running, and the controller elected a new leader. Before that gateway's next heartbeat arrived, a
revocation got 200, and the gateway then accepted a put with the key.

**Cause.** Only the leader's memory said which drained nodes still send heartbeats.

**Fix.** In its first 10 s, a leader sends each change of a key to the drained gateways itself. One that cannot be connected to counts as stopped.
After any other failure, the revocation waits for it. Waiting for all of them would have given 504 after every election once a gateway had been removed.

**Test.** `ApiKeySimulationTest.revocationAfterAnElection…`.

**Cost.** Up to 1 s more for a change of a key in those 10 s.
