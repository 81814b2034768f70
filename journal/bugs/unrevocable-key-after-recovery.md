# After a lossy recovery, a key was valid but could not be revoked

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A key whose creation the controller had lost in `recover --accept-data-loss` still got 200. It was not listed, and its revocation got 404.

**Cause.** Nodes only ever add to their copy of the keys, so that an old list cannot undo a revocation. The controller never learned from them.

**Fix.** A node that has a key or a revocation that the controller's directory lacks stores it there again (`ApiKeyRestorer`). Dropping the key from the
nodes instead would have needed proof that the directory is current, and would have left a lost revocation lost for new gateways.

**Test.** `ApiKeySimulationTest.controllerRelearnsTheKeyChangesThatItLost`.
