# Gray failures

**Problem.** A dead node cost under a second, but a partly broken one cost as long as its fault lasted. Health was judged by heartbeats that a node sends, and by empty pings.

One run of each fault on three real nodes, at 40 to 60 requests/s. The first figures are from release `bf7e083` on another machine.

| Fault | Before | After |
|---|---|---|
| Two zones cannot reach each other for 60 s | 12 to 18% of the requests failed or took over 1 s | 2 of 3,605, both in the first second |
| Every fsync of a leader blocks for 60 s | Write p99 of 1.8 s, and a failed transfer every 2 s | 0 of 3,598; write p99 of 84 ms |
| One read of a leader blocks for 50 s | Every write of its partition got 429 | 0 of 2,000 |
| One link drops packets above 1,500 bytes for 22 s | Not measured | 0 of 883 |
| All links of the controller's leader do | Not measured | 27 of 964, all in the first 6 s, after which it was not ready. 21 were sent to it |
| A firewall rejects connections to one node for 22 s | It stayed ready | 10 of 882, all in the first 2 s |

So a broken node still costs seconds where a dead one costs half a second. With the blocked fsync, one search had a `lag_ms` of 15 s, which was not traced.

## Broken links

| Option | Outcome |
|---|---|
| Move the leaders to the zone that reaches both | Not built: feeds, forwarded searches and heartbeats cross the cut too |
| Relay in the gateway's calls to a leader | Not built, for the same reason |
| **Relay in the transport** | Chosen. No caller changed, and Raft keeps all three voters |

A probe shares the connection of the messages that it vouches for, so it fails when a lost large packet blocks that connection. Only the first call of each 250 ms is followed.
The first draft sent large probes through every relay to a dead peer, which would be about 400 MB/s for a lost zone of a hundred nodes. A small probe now goes first.

A first test dropped single large messages, and small ones kept passing. TCP does not do that, so the test now blocks the connection until it times out.

## Broken nodes

Accusations by peers need a rule for whom to believe. The controller's own probe needs none, because the relays have already tried other routes. If the probes of most voters fail,
the leader blames itself. A faulty node's heartbeats are not counted, which reuses every rule for a dead node.

A disk is judged by its oldest point read or write-ahead fsync, through two counters instead of a clock. Scans and flushes are left out, because they can rightly take seconds.
So a store node whose flush hangs is only avoided once it lags. The failing transfer had a simple cause: the message that triggers the election waited for the old leader's fsync.

## One low disk

Refusing puts for any low voter [kept that node alive](bugs/follower-disk-fills-without-refusal.md), but cost more than its death. Puts now need a majority with space, and the low node can fill up and halt.

## Recovery beside paused nodes

Each survey waited 4 s for every paused node, and a recovery has many rounds. Only the first waits now. The later ones still call that node, and wait again once it has answered.
In the simulator, that took the command from 50 to 19 s. The rest is one timeout for each of its phases.

## The degraded time of a zone

Pausing a zone had degraded searches for 3.6 s. The guess was a stall in the failover, but the simulator degrades at most 0.3 s of searches and 0.4 s of writes in 12 runs of a pause, cut or
power loss. `bench --faults` ran three nodes, the embedder and the generator on 4 cores of an overloaded machine, with outages of 12 s. No search failed through the other gateways.

| Edits/s, searches/s | Fault | Degraded searches in s | Degraded writes in s |
|---|---|---|---|
| 100, 100 | Two pauses | 0.3; 0.3 | 0.3; 0.4 |
| 300, 150 | A pause, a cut, a kill | **3.1; 1.3;** 0.8 | 0.4; 0.2; 0.3 |
| 300, 150 | Two pauses | **9.4;** 1.0 | 0.5; 0.4 |

A log of the slow calls in the last run showed timeouts at the paused node in the first second. The rest were calls to running nodes, which were slow before the fault too.
The nodes took 2.6 to 2.9 of the cores at that rate, and the returning one catches up on the same cores. Nothing was changed for it, and separate machines were not measured.

## A leader without inbound Raft messages

Keepalives kept such a leader in office, although nothing committed. A follower now stops counting for the leader's majority once append requests were repeated for 5 s without any message from it.
An idle group sends no such requests, and an impaired follower is excused, so blocked disks cause no elections. Stepping down is always safe.
A flag in the follower's keepalive would decide sooner, but needs a new message field for a fault that only the simulator has caused.
