# A call to an empty address halted the node

**Found by:** the backup.

**How it showed:** A cluster of one log node with a backup often halted a second after a restart.

**Cause:** A new leader can answer before it has published its address, and the backup sent its job to that empty address. `LinkMonitor` then removed the peer from its list of routes, in which the empty string marks the direct one, and its timer task threw.

**Fix:** `LinkMonitor` adds the direct route last, so no caller can cause this. A backup job without an address is retried like one at a deposed leader.

**Test:** `RelayingTransportTest.callToAnEmptyAddressOnlyFails`.

**Cost:** None.
