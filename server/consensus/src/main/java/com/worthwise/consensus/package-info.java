/**
 * Raft groups on one write-ahead log (WAL) for each node: the log partitions, and the controller, which is group 0.
 * This package is the API. A role implements {@link StateMachine}, registers it with {@code host.RaftHost}, and reaches
 * its group through {@link RaftGroup}.
 *
 * <p>MicroRaft does the elections, the log matching and the commit rule. This module does storage, transport, timers,
 * reads and recovery. Each replica has one event loop, which runs MicroRaft and the state machine. A replica that
 * starts, with any disk, copies the best log of the other voters before it votes, acknowledges or serves: see the
 * package {@code restart}.
 *
 * <h2>Proposals</h2>
 *
 * <p>A proposal succeeds only after fsync on a majority of the voters:
 *
 * <ol>
 *   <li>The leader queues the entry for the WAL, and sends it at once to as many followers as a majority needs. The
 *       others get it with a later entry, or after {@code raft.follower_linger}. An append request has at most 4 MiB,
 *       or one entry.
 *   <li>A follower holds every acknowledgment and vote until its log is durable. The leader counts itself only through
 *       its durable index.
 *   <li>The leader applies the entry and completes the proposal. The commit index travels with a follower's next
 *       entries, or alone after the linger.
 * </ol>
 *
 * <p>A proposal fails with one of three statuses:
 *
 * <ul>
 *   <li>{@code NOT_LEADER} means that the entry was not appended, or that a later term has committed without it.
 *   <li>{@code OVERLOADED} means that the entry was not appended, because 4,096 entries or 128 MiB are uncommitted, the
 *       WAL is behind, or the disk has less than 512 MiB or 2% free, whichever is smaller. A command of up to 256 KiB
 *       needs only 1/32 of that space, and 256 KiB at least.
 *   <li>{@code OUTCOME_UNKNOWN} means that the entry was appended, and is unsettled after 10 s, or after 2 s without a
 *       leader or a message from a peer.
 * </ul>
 */
package com.worthwise.consensus;
