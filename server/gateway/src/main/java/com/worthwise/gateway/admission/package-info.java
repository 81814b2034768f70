/**
 * Decides which workspaces' requests a gateway runs.
 *
 * <p>{@link com.worthwise.gateway.admission.WorkspaceLimiter} enforces the configured limits. It never refuses a delete or a patch
 * of readers. {@link com.worthwise.gateway.admission.UsageRecorder} charges each request to its workspace.
 * {@link com.worthwise.gateway.admission.FloodGate} needs no configuration, and limits a workspace only while it delays others.
 *
 * <h2>Overload</h2>
 *
 * <p>The fixed bounds of the admission pools limit memory, but not delay. So each stage that can be the bottleneck also
 * has a limit that follows its actual rate. These limits engage only after a sustained delay, so a burst, a garbage
 * collection or an election refuses nothing. None of them refuses a delete, a patch or an administrative request.
 *
 * <ul>
 *   <li>For a network thread, {@code runtime.http.ThreadLoad} refuses puts, batches and reads before their bodies are
 *       copied.
 *   <li>For a log partition, {@code document.PutThrottle} engages when its answers to this gateway have taken over 1 s
 *       for 2 s. The gateway then keeps 750 ms of writes unanswered, and refuses further single puts before it parses
 *       them.
 *   <li>For the apply of a store shard, the log's {@code BacklogAdmission} refuses puts, which
 *       {@code document.DeferredPuts} holds.
 *   <li>For searches, {@code search.SearchThrottle} engages when every complete search has, for 2 s, taken 300 ms more
 *       than twice the usual time after its embedding. The gateway then keeps 750 ms of searches in flight.
 *   <li>For a process in its first 3 minutes, {@link StartThrottle} engages when it uses 75% of its cores and has had
 *       over 1 s of puts and reads in flight for 0.5 s. The gateway then keeps 500 ms of them in flight, and at least
 *       48.
 *   <li>For the reads of a store, its {@code ReadQueue} serves the newest first.
 * </ul>
 *
 * <p>The three throttles answer 429, and end 2 s after their last refusal. Deletes and patches use capacity too: if
 * they alone exceed it, latency grows until their admission pool is full. A refusal costs CPU on the network threads,
 * which get only their share of a saturated machine, so some requests end as 503, 504 or {@code partial} instead of
 * 429. journal/overload.md has the counts.
 *
 * <h2>Floods</h2>
 *
 * <p>No order of a queue protects small workspaces once the cores are saturated, so {@link FloodGate} limits a flood
 * before its work starts. A flow is the requests of one {@link RequestKind} and one workspace. A
 * batch counts for its first workspace.
 *
 * <ol>
 *   <li>Each node sums the time of store reads, log reads and handlers by workspace, disk waits included.
 *       {@link UsageRecorder} adds an estimate for writes and responses from their sizes. The stores' work for a write
 *       follows its acknowledgment, so the window reacts to it late.
 *   <li>While a flow has 8 requests in flight that are slow or refused, its gateway polls all nodes four times a
 *       second.
 *   <li>A flow that reaches 8 requests in flight, or 2 large ones, and twice as many as the others in its admission pool,
 *       is bounded at once by a {@link FloodOnset}. So is a dominant one that falls behind its arrivals. Its excess waits for up to
 *       3 s without refusals, and then it is released or gets a window.
 *   <li>A {@link FloodWindow} also engages if, for a second, the flow demands twice as much of some node as all other
 *       workspaces together, while those are active. Either two thirds of the flow must be refused, or it has 64
 *       requests and 750 ms of work running and the others are late. A search is late 50 ms after its embedding, and a
 *       document request after 250 ms.
 *   <li>The window bounds the flow's running requests, and stores serve the other workspaces' reads first. While two
 *       thirds are refused, a search counts as late from 1.5 times its usual p95, and the window can fall to one
 *       request for an eighth of the time.
 *   <li>A request gets 429 after 50 ms if it would wait over 200 ms (reads), 500 ms (puts), 3 s (batches) or 5 s
 *       (patches without readers). Deletes and restrictions wait instead, as many as their admission pool holds.
 *   <li>The flow is released 3 s after its last wait. The window also grows once the flow dominates no node, or the
 *       others are idle. If the others stay late although the flow is throttled, a {@link FloodProbe} tests whether it
 *       can be served in full.
 *   <li>A flow is regular while it offers at most 1.5 times what the gateway served for it in the minute before. It is
 *       limited only after 4 s, and probed after every 2 s of refusals.
 * </ol>
 *
 * <p>The log names a throttled workspace, and {@code worthwise_gateway_throttled_flows} counts the flows.
 */
@NullMarked
package com.worthwise.gateway.admission;

import org.jspecify.annotations.NullMarked;
