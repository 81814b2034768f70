/**
 * Applies the entries that releases with format versions 1 to 3 left in their write-ahead logs. Those have requests instead of
 * outcomes, so each replica evaluates them, and must assign the same versions as a replica that applied them before the upgrade.
 * Nothing writes such entries. Delete this package when upgrades from those releases end.
 */
package com.worthwise.log.legacy;
