/**
 * Raft groups on one write-ahead log per node. {@link com.worthwise.consensus.host.RaftHost} is the entry point. A role
 * implements {@link com.worthwise.consensus.StateMachine} and reaches its group through {@link
 * com.worthwise.consensus.RaftGroup}.
 *
 * <p>A proposal succeeds only after fsync on a majority of the voters. A replica that starts, with any disk, copies the
 * best log of the other voters before it votes, acknowledges or serves. docs/internals/consensus.md has the protocol.
 */
package com.worthwise.consensus;
