/**
 * Answers version checks from memory, on the thread that completes the read barrier. A search sends the version of each
 * candidate, so {@link VersionMap} needs no document keys and is still exact. It has two parts. {@link VersionSet}
 * holds the versions of the live documents, in about 2 bytes each. {@link WorkspaceTable} caches the workspace rows
 * outside the heap, in about 80 bytes plus the ID each.
 *
 * <p>For an outdated candidate, or whatever the map lacks, {@link VersionCheck} reads the rows on a worker. It repeats
 * the check on a snapshot if the workspace's latest version has changed meanwhile.
 *
 * <p>A start reads {@link StoredVersions}, and each workspace's row when it is first needed. After a copy, split or
 * restore, a replica scans its rows in the background, at 64 MiB/s for the node.
 */
@NullMarked
package com.worthwise.log.versionmap;

import org.jspecify.annotations.NullMarked;
