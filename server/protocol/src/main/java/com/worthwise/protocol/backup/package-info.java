/**
 * The contract between the backup module and the roles whose replicas it reads and fills.
 *
 * <p>The backup module calls these interfaces on the node that holds the replica, and a store implements them without
 * depending on that module.
 *
 * <p>The source of a chain appends what it writes to a {@link com.worthwise.protocol.backup.BackupJournal}, so that an increment
 * only copies bytes. A base, and an increment whose changes the journal lacks, read the replica.
 */
@NullMarked
package com.worthwise.protocol.backup;

import org.jspecify.annotations.NullMarked;
