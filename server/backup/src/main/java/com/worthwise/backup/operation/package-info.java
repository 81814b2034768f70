/**
 * The operations that an administrator starts: flushes, verifications and restores. They run in the memory of the controller's
 * leader. The progress of a restore is in the partitions, so the same request continues one that was interrupted.
 */
@NullMarked
package com.worthwise.backup.operation;

import org.jspecify.annotations.NullMarked;
