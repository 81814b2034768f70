# Former voters acknowledge writes after their partition was replaced

**Found by** an independent tester of the log (a model), on real processes. **This is not fixed.**

**How it shows.** Two members of a partition are cut off together, and `recover --partition` continues from the third. Until their next heartbeat succeeds, which was 0.3 s after the network had healed in one run,
their gateways serve outdated pages and acknowledge writes. Those are kept only in the quarantine.

**Cause.** The two are a majority of their own membership, and have received no message since the cut.

**Why no rule prevents it.** What they see is also what they would see if the other machines had lost power. There, writes and elections
[must continue without the controller](../../docs/guarantees.md#requests-do-not-depend-on-the-controller). These remedies were considered, and none was built:

| Remedy | Objection |
|---|---|
| A leader that lacks both the controller and one voter stops after some seconds, and a recovery waits that long | It ends that guarantee for ordinary faults, to cover a recovery that the manual forbids |
| The survivor keeps notifying the former voters | It shortens the time after the healing, but not to zero, and does nothing during the cut |
| `recover` refuses while the missing members are silent | A machine without power is silent too |

**Test.** `CompetingRecoveriesTest.formerVotersAcknowledgeNoWrite*` is expected to fail.
