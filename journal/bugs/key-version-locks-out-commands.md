# A new administrator key version locked commands out of a running cluster

**Found by** an independent tester of the commands (a model).

**How it showed.** `cluster start --set security.administrator_key_version=2` on a running cluster failed with 401, and so did every later command.

**Cause.** The launcher wrote the new key to `api-key` at once, while the gateways kept the former one until their next start.

**Fix.** `cluster start` restarts, one at a time, each gateway that was started with another key version. An interrupted run continues at the next.
Keeping the former key in the file was rejected: a leaked key would stay valid, and after one gateway's restart neither key would work everywhere.

**Test.** `RunningClusterChangeTest.newAdministratorKeyVersionAppliesToRunningGateways`.

**Cost.** That command now restarts the nodes with the gateway role.
