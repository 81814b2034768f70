# The split of a large workspace was followed by many moves

**Found by** a model that ran the main job on nine machines, and `hot-split --scale 1` on 21.

**Symptom.** Seven equal vector shards filled 14 nodes. The requested split of one was followed by another split and five moves of up to 4 million chunks. Two nodes had half as much
again as the others meanwhile, and up to half of the searches were `partial`. A later split waited 5 minutes for such a move. On nine machines one shard moved twice within a minute.

| Cause | Fix |
|---|---|
| The parts of a split went to the nodes with the fewest siblings. If every node has one, that puts half a shard on top of a whole one, which only further splits and exchanges even out | Then the parts stay on the source's nodes, if the data is even and they have the disk space and the index memory |
| Moves by the count of replicas or siblings ignored the data, and preferred a large sibling to an empty shard | A move of siblings does not make the data uneven. A move by count prefers a replica that does not |
| Two large replicas were exchanged for 5% of the mean | An exchange must gain an eighth of what it copies |
| A slow node received no replica, so exchanges evened out the others. When it recovered, a move by count undid them | Exchanges of data wait for a node with few replicas to be stable |
| A split waited for a move of its shard, whose copy it then discarded | It aborts the move of a healthy replica |

In the planner's model, with an import of 45 million chunks and three requested splits of each store:

| Nodes | Moves before | Moves after |
|---|---|---|
| 14 | 50 | 6, of empty shards |
| 4 | 21 | 6, of empty shards |

An uneven split on nine nodes beside a slow one was followed by 1 to 4 moves before, and by 1 to 3 after. The changes were not measured one by one.

Forbidding every move by count that makes the data uneven was tried first. Four cases of `PlannerPropertyTest` then ended with uneven counts.

**Tests.** `PlannerLoadTest.requestedSplitsOf*`, `PlannerLoadTest.unevenSplitBeside*` and `NeedlessMoveTest.requestedSplitDoesNotWait*`.

**Cost.** A split in place loads both parts' indexes on the two nodes that serve the source. The fullest disk of the model with 4 nodes had 56 GB instead of 50.

**Not changed.** The planner assumes that the parts of a split are equal, although one by load can be 1 to 4. A split's target that fills a disk also starts the moves of other
shards off that node, and moves by count later bring them back. Those moves end, and lose nothing.
