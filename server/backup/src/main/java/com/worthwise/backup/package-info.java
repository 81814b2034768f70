/**
 * The continuous backup and the restores. {@link com.worthwise.backup.BackupService} is the entry point.
 *
 * <p>The node of the controller's leader coordinates: it asks the nodes that hold the data for jobs, and writes the manifests.
 * Data moves only between those nodes and the bucket. The controller stores only the running restores. A successor continues
 * from the newest manifest, and the conditional write of the next one excludes a deposed coordinator.
 */
@NullMarked
package com.worthwise.backup;

import org.jspecify.annotations.NullMarked;
