# Each leader transfer cost two calls for each store replica

**Found by:** a simulation test, which counted 61 idle calls a second against its limit of 54.

**How it showed:** With 60 partitions, the controller was still balancing log leaders while the test counted. Nine transfers caused
100 individual `report_backlog` calls, beside the 144 batched calls of 4 s. At `06d521a6` there were 32, from four transfers.

**Cause:** When a former leader refused a report of a batch, `ReportSender` sent it individually: first to the same node again, then to
the leader that this one named. So the calls grew with the number of transferred partitions. The fault is older than the failure,
which begins at `65a4b425` (61 calls, and 44 at its parent). That commit changes neither reports nor balancing. Presumably it shifts the
seed's random schedule, so that more transfers fall into the counted interval; that was not traced.

**Fix:** Refused reports go to the next member of their partition in one batch for each node, and the member that accepts one becomes
the known leader. Individual calls remain for a failed batch, and for a report that all members refuse. No message changes.
The same run now has 48 calls a second.

**Test:** `ReportSenderTest`, and the unchanged `FeedFramesSimulationTest.callsAreBoundedByThePairsOfNodes`. Not run on real processes.

**Cost:** If the next member is silent, the first report after a transfer arrives 100 ms later than with a redirect.
