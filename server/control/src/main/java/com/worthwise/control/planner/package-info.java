/**
 * The decisions of the controller, as pure functions: {@link com.worthwise.control.planner.Planner} maps a {@link
 * com.worthwise.control.planner.ClusterView} to the next steps, and {@link
 * com.worthwise.control.planner.InitialPlacement} lays out a new cluster.
 *
 * <p>The planner remembers nothing between rounds. A split, move or repair is continued or aborted from the transitions
 * and memberships in the view alone, so a new controller leader needs no handover. One round takes O((replicas + nodes)
 * log nodes) time.
 *
 * <p>The initial placement divides the workspace hash into equal partitions with three replicas, and each store into
 * enough shards, with two replicas, for an even spread. With fewer nodes there are fewer replicas, until more nodes
 * join.
 *
 * <h2>Rules, in order of priority</h2>
 *
 * <ol>
 *   <li>{@link GroupRules} moves the voters of Raft groups, and removes a lost, draining or stalled learner. With three
 *       or more failure domains, counting those that are down, no addition or removal gives one of them a majority.
 *   <li>A transition cuts over when its new replicas, asked directly, are ready, and never trades a serving replica for
 *       a failed one. A split skips a target whose node lags behind the source's writes too. It is aborted if a target is lost, draining, low on disk space or stalled, and a move of a healthy replica also if a split
 *       waits for its shard. {@link SplitBackoff} delays a split that ran out of space. A repair, of a Raft
 *       group too, is cancelled when the lost node returns with its data, unless it follows vectors that leave that node.
 *   <li>Shards with lost or draining replicas are repaired. A shard that has lost every replica is rebuilt from the
 *       log.
 *   <li>One copy divides a shard at every key that a split operation waits for. A partition is split after its three
 *       stores have a boundary at the key.
 *   <li>Shards and partitions are split automatically, by size, growth and load.
 *   <li>Balancing, and the splits for balance, use half of {@code copy.max_concurrent_per_node}.
 * </ol>
 *
 * <h2>Automatic splits</h2>
 *
 * <p>The busy time of a store replica is the CPU time of its loop and its reads. The controller averages it, and the
 * growth in chunks, over {@code balance.load_window} and over a quarter of that. A trigger uses the lower average, so
 * neither a burst nor a load that has ended counts. A split has 2 to 8 parts, and shards are never merged. A store
 * shard is split in these cases:
 *
 * <ol>
 *   <li>It exceeds {@code shard.max_chunks}. The parts are 75% full after 5 more minutes of growth, or after 10 at a
 *       workspace's first split.
 *   <li>It will exceed that size in 2 minutes, is an eighth full and grows twice as fast as the median shard, and the
 *       role has 4 nodes. The parts are sized in the same way.
 *   <li>Its loop exceeds {@code shard.max_busy_percent} and twice the median loop, and every replica is busy. The parts
 *       are at half of that limit. During an import the factor is four, and such splits end once each node has two of
 *       the workspace's replicas.
 *   <li>Outside an import, a replica is above that limit and twice as busy as the mean node with all of its stores. A
 *       part of a workspace must have served for 12 load windows. The parts are about as busy as the mean node.
 *   <li>Outside an import, it is a vector shard with a million chunks and 50% more than most others, and the role has 8
 *       nodes. That excess is a large workspace, and the parts have half of it.
 *   <li>No move evens out the data, and it has over half of the mean node's chunks and a sixteenth of a vector shard's
 *       limit. The parts are below that size.
 *   <li>The role has too few shards for replica counts within 20% of the mean. There are two parts.
 * </ol>
 *
 * <p>Cases 6 and 7 wait for {@code balance.split_delay} without a change of nodes. Only case 1 splits a shard below
 * 1,000 chunks. For growth and load, the keys divide the replica's recent busy time, which it samples by workspace.
 * Otherwise they divide its chunks.
 *
 * <p>Each shard adds work to the searches of its workspace. So {@link FanOutLimit} stops the splits for growth, imports
 * and reads once the workspace has one replica on each node, and those for balance at two. With up to six nodes, both
 * limits are two. Reads do not divide a workspace's vector shard into parts below 200,000 chunks.
 *
 * <p>A log partition is split by {@code partition.max_bytes}, by {@code partition.max_writes_per_second}, and around a
 * hot workspace. One workspace's log cannot be divided, so the last two require that the workspaces other than the
 * busiest write a tenth of the lower of the two rate limits. A partition split copies a shard of each store, so it
 * waits while the partition has an import, a running or recent transition, or an overloaded shard.
 *
 * <h2>Placement groups</h2>
 *
 * <p>Where nodes have several roles, a partition's three stores share two of its three log nodes
 * ({@link PlacementGroups}). The initial placement gives each partition a different pair, so the searches and repairs
 * of a failed node fall on as many peers as it has partitions. Groups are a preference, below failure domains, disk
 * space and balance, except that a repair of a text or metadata shard follows the vector shards whatever the replica
 * counts.
 *
 * <p>The parts of a split by size, or for a partition split, stay on their nodes, unless those have 30% more chunks
 * than the mean. If over 10% of a role's replicas have traffic and are outside their groups, as after an upgrade or a
 * resize, exchanges bring them back, one at a time. Those of vector shards and partitions are within the budget of the
 * exchanges for busy time.
 *
 * <h2>Choice of a node</h2>
 *
 * <p>Siblings are the shards of one store that divide a workspace. If every node has one and the data is even, the parts
 * of a split stay on their nodes, provided that those have the disk space and the index memory. Otherwise a repair or a
 * part goes to the node with the fewest siblings. Among those, a part avoids the nodes of the other parts. It also avoids the nodes of its
 * workspace's log partition during an import, or if that is large. The sum of replicas, chunks and busy time, each
 * relative to the role's mean, decides the rest.
 *
 * <p>A repair, a part, or a move that protects data prefers a node with memory for its vector indexes, and any other
 * move needs such a node. A shard whose indexes fit no node is split if the nodes together can hold them. While all
 * indexes take at most 60% of the nodes' preferred memory for them, these rules use that instead, which leaves each
 * node a cache.
 *
 * <h2>Balancing</h2>
 *
 * <p>{@link BalanceRules} and {@link ExchangeRules} apply these rules to each role, and none may undo an earlier one:
 *
 * <ol>
 *   <li>Separate the failure domains of a shard's replicas, and relieve a full disk.
 *   <li>Relieve a node whose vector indexes exceed its memory for them.
 *   <li>Spread siblings, and then replica counts, from a difference of two. No move of a sibling for their spread makes the
 *       data uneven, and a move by count prefers a replica that does not.
 *   <li>Exchange replicas for busy time, if a node is 20% and half a core above the mean, and the exchange gains as
 *       much.
 *   <li>Exchange replicas for data, if a node's chunks are 18% off the mean, or its bytes 18% and its chunks 9%. The
 *       mean must be at least 250,000 chunks, and the tolerances double while a node is lost. The exchange must gain 5%
 *       of the mean, 10,000 chunks and an eighth of what it copies. It waits for a node with few replicas to be stable.
 * </ol>
 *
 * <p>A shard's busy time is that of its least busy replica, so a slow machine starts no move. An exchange for busy time
 * must have been due for six load windows. Such exchanges copy about 1% of the stored bytes in 20 minutes, or one pair
 * of replicas if that is more, and skip a node until every replica of its shards has served for four load windows.
 *
 * <p>Balancing pauses during a repair, and exchanges pause while the role splits or imports. While gateways refuse
 * requests for overload, balancing only fills the nodes that were added. Raft leaders and embedding owners are spread
 * by count, first among siblings. The three log nodes of a busy workspace can stay more than 20% above the mean.
 * journal/placement-by-load.md has the measurements.
 *
 * <h2>Tests</h2>
 *
 * <p>{@code PlannerTest} covers each rule, and {@code PlannerPropertyTest} the convergence after random joins,
 * failures, drains and splits. {@code PlannerLoadTest} models load, growth, copy rates and disks, for up to 105 million
 * chunks on 24 nodes. {@code PlacementGroupsTest} follows groups through repairs, splits and growth, and
 * {@code NeedlessMoveTest} covers slow machines, overload and returning nodes.
 */
package com.worthwise.control.planner;
