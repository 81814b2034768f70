# Three restarts beside a lost node waited for an operator

**Found by** an independent tester of the log (a model), on real processes. In each case, writes failed until `recover` was run.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| After a joint clean stop, one node started and was stopped again before its peer had started | Each start deletes the controller's seal, and only a replica that had finished starting wrote one | A replica that still waits stores its seal again. It has been in no quorum, and a witness that it has asked confirms the seal to no later process | `WitnessedFenceTest.voterThatStopsAgain*` |
| A seed that had joined as a learner restarted with an empty disk | It created a founder, which the group removed. The witness of its fence recreated a replica only where no record existed | It does so wherever no replica exists | `LostNodeRecoveryTest.seedThatHasRejoined*`. `TwoVoterControllerTest` has a similar case, which was once seen without a leader |
| A node stopped cleanly beside one that accepted no connection, or whose fsyncs blocked | That node's own calls still arrived, so nobody fenced it, but it could not answer a starting replica | Those calls say that it is impaired. A clean stop fences it, and a new fence has no witness that fails its calls | `GrayFailureSimulationTest.servesAfterACleanRestart*` |

The first version lacked the rule about witnesses, and passed in the simulator, where the node restarted at once. On real processes, the third node had meanwhile fenced it, with the gray node as the only witness.

A running replica still fences no impaired node, because a disk that stalls for a second would then leave it one witness short of a quorum. So a *crash* beside a gray node still waits,
and so does a second stop within the 2 s after both nodes have started.

**Cost.** One field in the controller's fence requests, which cluster version 4 ignores.
