/**
 * Decides which requests a gateway runs.
 *
 * <p>{@link WorkspaceLimiter} enforces the configured limits. It never refuses a delete or a patch of readers. {@link UsageRecorder}
 * charges each request to its workspace. The gateway's admission pools bound the number and the memory of requests.
 * {@link AdmissionControl} bounds their delay, and needs no configuration.
 *
 * <h2>One mechanism at three scopes</h2>
 *
 * <p>A {@link DelayLimit} bounds the running requests so that their median latency stays at a target, and an {@link AdmissionQueue}
 * holds the others. Both are at the gateway that receives a request, before its body is parsed, so a refused request costs no other
 * node anything. The latency covers every node that the request needs, without the query's embedding, and with the delay of the
 * gateway's network thread. A flow is the requests of one {@link RequestKind} and one workspace, and a batch counts for its first
 * workspace. A request passes up to three queues:
 *
 * <pre>
 * queue of              steered by                             target   first limit   lowest limit
 * a busy flow           its own requests, and the log's        90 ms    6             1
 *                       deferrals; reads, and writes           120 ms   16            1
 * a partition's writes  the same, for flows that are not busy  120 ms   none          16
 * a partition           the reads of flows that are not busy   90 ms    none          4
 * the gateway           their searches, at most 10 a second    45 ms    none          8
 *                       from each partition
 * </pre>
 *
 * <p>A flow is busy once its unanswered requests exceed that first limit. It passes its own queue instead of that of the partition's writes, and its
 * latency steers no shared limit. Only eight flows and two heavy ones get such a queue, apart from revocations, because an overload can make all flows busy. One of
 * writes starts from the base latency of its partition. So a heavy workspace throttles only itself, a hot node only its partitions, and a lagging store only
 * their writes. A silent node yields no samples, and a limit whose requests all wait for it doubles twice a second.
 *
 * <p>Deletes and restrictions pass only the queue of their own flow, which never refuses them. It has a target of 200 ms and a lowest
 * limit of 16, and no overload of others lowers its base latency. The shared queues start the request
 * whose flow has the least unanswered work first, so workspaces get equal time in the slots, and a slow request costs more than a fast
 * one.
 *
 * <p>A batch is acknowledged before the stores do its work. So {@link ImportPacer} first delays each one of 32 KiB or more, for up to 10 s,
 * while the searches of its partition take over 60 ms on average and over 1.5 times their latency without an import.
 *
 * <h2>Refusals</h2>
 *
 * <p>A queue is overloaded when 1.75 times its highest recent rate has arrived for a second while its limit fell. It also is when it has grown for
 * 1.5 s, a lower limit has lowered the latency, and a read has waited 1 s or a write 3 s. Until then requests wait, for up to 3 s
 * (reads), 8 s (single writes) or 20 s (batches). An overloaded queue holds 15 ms of work and no request for over 50 ms, and refuses the
 * heaviest flows first. That ends after a second in which 95% of the arrivals started.
 *
 * <h2>Between gateways</h2>
 *
 * <p>Each heartbeat carries the state of the gateway's own queue, and its response the summary of {@code GatewayLoads}. While most of
 * those queues are overloaded, every queue of every gateway is, the targets of reads are halved, and the controller postpones optional
 * copies. A gateway also raises its limit towards three quarters of the mean limit, or keeps doubling it while most have none. So one
 * on a slow machine neither refuses for all the others nor takes its own slowness for an overload.
 *
 * <h2>Floods</h2>
 *
 * <p>Other workspaces wait in the same cores and disks as a flow's running requests. So an overloaded flow that offers twice its highest
 * recent rate beside other workspaces, or five times alone or with revocations, gets a target of 10 ms, or a quarter above its latency at the lowest limit.
 * That ends when its rate falls, or for writes if the lowest limit has not lowered their latency. The rate that it is compared with doubles every 30 s, so a flow that the cluster could serve by now
 * gets another trial. The log names it, and {@code worthwise_gateway_throttled_flows} counts the overloaded flows.
 *
 * <p>journal/admission-control.md has the measurements and the designs that failed.
 */
@NullMarked
package com.worthwise.gateway.admission;

import org.jspecify.annotations.NullMarked;
