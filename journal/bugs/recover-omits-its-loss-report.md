# `recover --lost-node` omitted groups that had lost writes

**Found by** an independent tester of the operator's tools (a model). Only the title of the report was kept, "recover omits its loss report", and a lead that the result
depends on the order of the lost nodes. It may have meant [the case without a controller quorum](recover-hides-its-loss-warning.md). I found these by reading.

| Case | How it showed | Fix |
|---|---|---|
| The command is repeated, as it advises after exit code 1, or after an interruption | Exit code 0, and `lossy_partition_ids` is empty | The receiving node keeps the report until the lost address joins again |
| A recovered parent takes the range of a child that has moved | The child was named only if one of its own members was named first | The partitions that have left the status are added |
| The call fails after groups were forced | Only the failure was printed | The error says that writes may be lost, and to repeat the command |

**Cause.** The report held only what one request had forced, among the groups that still had the lost node.

**Tests.** `IncompleteRecoveryTest.repeatedRequestReportsTheLossAgainUntilTheAddressRejoins` failed before the fix, and the first row showed on real processes before it, and not after it.
`RecoveryAfterMissedSplitTest.supersededChildIsReportedAsLossyWhicheverLostNodeIsNamedFirst` was not run on the old code. The third row has no test.

**Cost.** A lossy recovery waits for the forced partitions' next heartbeat.

**Limits.** The report is in the memory of one node. A child that the recovered controller has forgotten is reported only as its parent. If the controller
has no quorum, the command for a node that is not its member still exits with 1 until it has been run for one that is, because it forces no group that lacks the named node.
