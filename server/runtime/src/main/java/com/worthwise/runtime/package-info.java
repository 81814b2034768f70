/**
 * Everything that protocol code needs from its surroundings, behind {@link com.worthwise.runtime.NodeEnvironment}.
 *
 * <p>Code of the log, the controller, the stores and the gateway takes time, randomness, threads, network and disk
 * from that interface alone and never waits for another thread, so that the simulator can run it from one seed.
 *
 * <p>{@link ProcessEnvironment} implements it for a real node, and the simulator's {@code SimulatedNode} for tests. An
 * exception that escapes a task halts the process with status 70, because continuing could skip a record.
 *
 * <h2>Threads</h2>
 *
 * <p>Waking a thread costs more than most tasks, mainly because its caches are cold, so every layer batches its
 * wake-ups. {@link TimeSlices} gives the threads of the network, timers, Raft and garbage collection a slice of 1 ms,
 * workers 4 ms, event loops 8 ms and all others 12 ms. The load delay below is that of {@code timing.LoadPacer}.
 *
 * <ul>
 *   <li>Under load, each network thread polls at most once in each {@code network.poll_interval} or load delay,
 *       whichever is longer. The first 32 polls after an idle period are not delayed. Queued tasks delay a poll by
 *       about 20 ms at most.
 *   <li>One network thread for each 4 cores carries the RPCs of searches and calls the query embedder, without pacing.
 *       A step on the same node is a direct call. The worker that has scanned also joins, reads the metadata and text,
 *       and encodes the response, unless the version check arrives later ({@link WorkerContinuations}).
 *   <li>One network thread for each 8 cores carries writes and Raft messages, and polls at most twice in each load
 *       delay. The write-ahead log and the gateway's rounds have a thread each.
 *   <li>Heartbeats, the controller and their RPCs have a thread each, so they wait behind no client request.
 *   <li>Event loops borrow threads from one {@link WorkerPool}, and Raft groups from another. A further thread wakes
 *       when recent tasks predict a wait of 0.75 ms, or when a task has waited 3 ms. Except for Raft, half of the load
 *       delay is added to both.
 *   <li>Writes, reads by key and short scans share one such pool, of three threads for each core, in which each kind has
 *       a limit ({@link LimitedExecutor}). Each longer kind of scan has its own pool, and so have clustering, index loads
 *       and feed reads from disk.
 *   <li>The timer rounds a deadline up to 2 ms or the load delay, or to 10 ms for delays from 25 ms, so that it falls
 *       between two network polls.
 * </ul>
 *
 * <h2>Background I/O</h2>
 *
 * <p>The rate of {@link BackgroundBudget} starts at 32 MiB/s, and changes every 500 ms. It falls by a quarter, down to
 * 16 MiB/s, if over 1% of the node's store reads were delayed by 100 ms, or if every round trip to the source of a copy
 * was 5 ms above the copy's lowest. Otherwise it grows by 6% if it was the limit, up to 2 GiB/s.
 *
 * <p>Of what copies leave, a scrub gets 1 to 4 MiB/s, and a verification at least 2 MiB/s for each replica that it is
 * comparing. The upload of a backup's base gets between a quarter and all of {@code backup.max_bytes_per_second}.
 * Increments do not wait for the budget. If one of them or an erasure is late, and the node's own load saturates it, the
 * partitions that it leads refuse every second put.
 *
 * <h2>System calls</h2>
 *
 * <p>Under a seccomp filter, a node first tries its unusual system calls in a child process ({@link SystemCalls}). It
 * runs without {@code sched_setattr} and kernel AIO if they are fatal, with a warning. It refuses to start, and names
 * the call, if {@code fadvise64}, {@code fallocate}, {@code sync_file_range}, {@code readahead}, {@code fsync} or
 * {@code fdatasync} is fatal.
 */
package com.worthwise.runtime;
