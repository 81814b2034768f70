/**
 * The only package that uses MicroRaft, and so every override of its internals. {@link RaftEngine} is the entry point.
 * It uses classes of {@code io.microraft.impl}, so run this module's tests with {@code -DseedCount=400} before
 * upgrading the library. These behaviors of MicroRaft 0.9 are overridden:
 *
 * <ul>
 *   <li>It swallows the exceptions of the state machine and the transport. The engine keeps the first one, stops all
 *       effects and throws it.
 *   <li>It flushes on the group's thread. The engine holds messages until the fsync instead.
 *   <li>It commits with two of four voters. The engine shows it a fifth voter that never answers.
 *   <li>It truncates the log before it installs a snapshot. The engine never delivers one, and is rebuilt after a state
 *       copy.
 *   <li>It never lowers a match index, and backtracks one entry at a time. The engine resets the index for a starting
 *       replica, and followers send a hint.
 *   <li>It cannot discard a counted vote. The engine holds the votes back until they are a majority.
 *   <li>It lets a voter refuse the candidates that lack its own uncommitted removal. The engine compares their logs
 *       with the entry before the removal.
 *   <li>It forgets which membership is committed. The engine stores the commit index at each membership change.
 *   <li>Its timeouts are whole seconds. The engine replaces its timers and its clock.
 *   <li>It ignores a later term in a refused pre-vote. The engine adopts that term.
 *   <li>It can move the start of its log backward at a periodic snapshot. The engine takes that snapshot first.
 * </ul>
 */
package com.worthwise.consensus.microraft;
