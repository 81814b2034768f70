# Repair during the outage of a zone

**Problem.** The planner treated a cut-off zone as several lost nodes. After 33 s it copied a third of the data into the other two zones,
which put two of three voters into one, and it copied everything back on the zone's return.

**Decision.** The options were compared by reasoning and in simulation; none was timed on real machines.

| Option | Outcome |
|---|---|
| A longer `repair.delay` | Rejected: one dead machine would leave shards with one replica for an hour |
| Report the zone's nodes as merely down | Rejected: a shard with both replicas there, or a copy to there, would wait for an hour |
| Defer only while every node of the zone is down | Rejected: the first node to return would start the repair of the others |
| A health `DEFERRED`, with a deadline for each node that only its own heartbeat clears | Chosen. A machine that never returns from the outage waits out the hour, unless it is drained |

The default domain is the host, so several nodes on one machine look like a zone. They keep `repair.delay`, as does a domain of one node.

**Majorities.** Limiting destinations is not enough. A move removed the voter that was down first, so a drain inside one zone
during another's outage ended with two voters in one zone. And six nodes that lost two shrank the controller to three voters in two zones.
The leaving voter is now chosen by domain first, and a lost third domain counts for the controller's size.

**Cost.** A lost zone of three leaves every partition with two live voters until it returns or is drained. `PlannerPropertyTest` assumed that
every loss is repaired, and failed for 2 of 60 seeds. It now drains a domain that has no node left, as an operator must.

**Open.** The deadlines are in the leader's memory, so a leader that is elected
while a zone is returning gives its remaining nodes only `repair.delay`.
