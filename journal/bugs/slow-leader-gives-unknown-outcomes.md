# A slow leader turned writes into 504s

**Found by** the developers (models): [overloaded clusters](../overload.md#open) returned 504 without an election, and `resize` on two cores
had 68 in one run.

| Cause | Fix | Test in `SlowClusterSimulationTest` |
|---|---|---|
| A gateway abandoned a stalled request if the leader was not the node that it had *first* tried, and that node did not answer a read successfully within 1 s. A redirected request met the first condition without any election. The read waited on the same starved thread as the write | It considers the node that has the request now, and pings it on the thread of keepalives | `writeWaitsForTheAnswerOfASlowFormerLeader` |
| A former leader gave up a proposal 2 s after its *append*. If commits were slow, that was the moment it lost the leadership, although its successor was about to settle the entry. These were 66 of the 68 | The short timeout applies only once no leader has been known for 2 s | `slowWriteIsSettledByTheNextLeader` |
| After a long search for a leader, an attempt could be sent with 20 ms left, and time out | An attempt has at least half of the timeout. Otherwise the write returns to its queue, where an expiry is a definite refusal | `writeThatFindsALeaderLateHasTimeForItsAnswer` |

**Cost.** A write at a leader that is cut off from its followers, but not from the gateway, gets its 504 after about 3.2 s instead of 2.
The log has one more method, `ping`. A node of an earlier release refuses it, which counts as an answer.

A write whose leader does not answer within `gateway.write_timeout` still gets 504, since its outcome is unknown.
