/**
 * Copies a partition's state along the change index: to another replica ({@link StateCopy}), to a backup
 * ({@link BackupSnapshot}), or from one ({@link RestoreSteps}). {@link JournalExport} writes the same blocks without
 * reading the state.
 *
 * <p>A learner, or a replica behind the leader's log, reads the change index from its own applied version in batches of
 * 256 KiB, without the pages and literals that it already has. The cursor is stored with each batch, and any replica
 * that is at least as recent as the earlier sources can serve the next one.
 */
@NullMarked
package com.worthwise.log.copy;

import org.jspecify.annotations.NullMarked;
