/**
 * Applies the entries that releases with format versions 1 to 3 left in their write-ahead logs. Those have requests instead of
 * outcomes, so each replica evaluates them, and must assign the same versions as a replica that applied them before the upgrade.
 * Nothing writes such entries. Delete this package when upgrades from those releases end.
 *
 * <p>{@link LegacyWrites} passes them through the current evaluator, under the rules of their release, in batches of
 * 512 KiB. If an entry meets a row that a repair has altered since it was logged, the replica waits for a member that
 * has applied it, or for a forced recovery.
 */
package com.worthwise.log.legacy;
