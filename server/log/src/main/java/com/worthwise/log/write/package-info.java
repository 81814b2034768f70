/** The leader's side of a write: queueing, admission by backlog and disk space, and batching into Raft entries. */
package com.worthwise.log.write;
