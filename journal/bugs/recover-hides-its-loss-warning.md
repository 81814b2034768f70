# `recover` hid its loss warning while the controller had no quorum

**Found by** an independent tester of the operator's tools (a model), in one randomized run on real processes.

**Symptom.** `recover --lost-node --accept-data-loss` of a node that was no controller voter forced two partitions, and then exited with 1 because it
could not reach another lost node. It never named the partitions that may have lost writes.

**Cause.** The last step declares the node lost at the controller. Its failure replaced the response that listed the forced partitions.

**Fix.** `LostNodeHandler` keeps the response and lists the controller as pending. The command prints its warning, exits with 1, and says to run it for
the other lost nodes first. This costs no speed or availability, and changes no format.

**Test.** `IncompleteRecoveryTest`, in the simulator. The randomized run was not repeated.
