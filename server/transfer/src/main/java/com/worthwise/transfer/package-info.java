/**
 * Copies whole databases between nodes as files. {@link FileTransfers} is the entry point.
 *
 * <p>A move or repair copies a log or store replica of at least {@code copy.min_file_copy_size} in this way. The parts
 * of a split, a replica that is only behind, and a damaged log replica are copied as rows.
 *
 * <ol>
 *   <li>The target asks every replica of the range for its size. For a log replica it prefers a member that no store
 *       copy needs, and then a follower.
 *   <li>The source creates a checkpoint from hard links, opens its files and deletes its directory. It closes the files
 *       after 20 s without a read.
 *   <li>The target keeps four reads of 256 KiB in flight, on a connection of their own, and writes them to
 *       {@code transfers.tmp}. Neither side keeps them in the page cache.
 *   <li>The target opens the database and verifies the checksum of every row and live value, so damage that the source
 *       has not noticed does not spread.
 *   <li>The target replaces its empty database, and starts as after a crash. The log or the feed supplies what was
 *       written meanwhile, within {@code recovery.max_busy_percent}.
 * </ol>
 *
 * <p>After a failure the target tries the next source, and finally copies rows. A restart of either side discards the
 * progress. An erasure waits for the running export, and closes it shortly before its deadline.
 *
 * <p>A node sends one database and receives one at a time, because each copy must replay the writes of its own
 * duration. Unless {@code copy.max_bytes_per_second} is set, the rate is that of the node's {@code BackgroundBudget}.
 * Below 32 MiB/s, a node also finishes verifying one database before it receives the next.
 * {@code worthwise_file_copy_received_bytes_total} and {@code worthwise_file_copy_databases_total} count the copies of
 * a target.
 */
package com.worthwise.transfer;
