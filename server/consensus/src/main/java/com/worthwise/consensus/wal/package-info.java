/**
 * The write-ahead log that all Raft groups of a node share, so that one fsync serves them all. Replay yields a prefix of
 * what was appended, less the reclaimed segments. After a crash the prefix holds every record that was reported
 * durable. After corruption it can be shorter, which the restart rule repairs like an old copy of the disk.
 */
package com.worthwise.consensus.wal;
