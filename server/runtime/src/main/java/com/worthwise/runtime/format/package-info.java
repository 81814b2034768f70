/**
 * The versions of the stored formats ({@link StoredFormat}), and the migrations between them.
 *
 * <p>Each file and database carries its version, and the file {@code identity} lists the newest versions that the data
 * directory may contain. A node checks that list before it opens anything else, and leaves a directory that it cannot
 * read unchanged.
 *
 * <p>A node stores and sends nothing above its active {@link ClusterVersion}, and refuses a peer whose release lacks
 * the required one. Both are in {@code identity}. {@code upgrade finalize} raises the required version on every node
 * first, so a node can never get a format and then return to a release that misreads it.
 *
 * <h2>Changing a format</h2>
 *
 * <p>These steps apply to a message, a stored format, the chunker, the analyzer and the vector codec. docs/testing.md
 * describes their checks.
 *
 * <ol>
 *   <li>Raise the newest supported cluster version, once for each release.
 *   <li>Use the change only where {@code disk.getClusterVersion()} is active at that version, and append the version to
 *       the format's constant.
 *   <li>For rows, add a {@link RowMigration}. It runs when the database first opens after the finalization, and commits
 *       its position with each batch.
 *   <li>Keep applying the commands of an older write-ahead log.
 * </ol>
 */
package com.worthwise.runtime.format;
