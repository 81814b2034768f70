# The controller at 300 nodes

## Problem

The controller hears from every node four times a second and plans for every shard. Two obvious designs are quadratic:
finding a node's assignments by scanning all shards (nodes × shards for each heartbeat interval), and choosing a
destination by scanning all nodes for each replica.

## Design

- Assignments are indexed by node and rebuilt for one partition when its epoch, members or leader change.
- The directory is indexed by the log index of each entry's last change, so a gateway gets only what changed.
- Destinations are kept in sorted sets, one for each failure domain, and only while they have copy capacity. One sorted set
  for all nodes was considered and dropped on paper: with two zones of unequal size, each search would step over every
  node of the excluded zone.
- The controller's state is one row for each record. Rewriting it as one message would cost nodes × state when a cluster
  registers.

## Measurement

`mvn -pl control -am test -Dtest=ControllerScaleTest`. The real controller group and heartbeat senders run in the
simulator; partitions and stores are a model in which a copy takes 0.5 to 1.75 s. 30% of the nodes have the log role, 20%
each store, 10% are gateways. *Repair* destroys one vector node (`repair.delay` 2 s). *Growth* adds a third more nodes and
ends when replica counts differ by at most one. A visit is one shard or node that the planner examined. Seconds are virtual.

| Nodes | Store shards | Bytes a heartbeat, both ways | Visits a round, idle | Repair: calls, seconds | Growth: visits a round | Growth: calls, seconds |
|---|---|---|---|---|---|---|
| 30 | 501 | 8,711 | 1,277 | 211, 15.3 | 1,434 | 1,728, 45.8 |
| 90 | 1,500 | 8,805 | 3,824 | 215, 13.0 | 4,368 | 5,069, 44.0 |
| 300 | 5,001 | 9,068 | 12,749 | 206, 7.3 | 14,566 | 16,767, 46.3 |

Heartbeats and repairs cost the same at every size, and planning and growth are linear. An idle controller makes no calls.
Repair gets faster with size, because more nodes copy at once. Nothing in the controller is keyed by workspace.

## What is left

At 300 nodes the leader exchanges about 11 MB/s (9 KB × 300 × 4), because every heartbeat repeats all statuses,
descriptors and assignments. Sending descriptors and assignments only when they change would remove part of it. It was
not done: repetition is what lets a new leader start from nothing. The leader's CPU time was not measured by itself; a
profile of the whole simulation showed no dominant controller method.
