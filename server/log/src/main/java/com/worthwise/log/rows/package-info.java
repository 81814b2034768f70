/**
 * The tables of a partition replica ({@link LogTables}), the encoding of their rows, and the rules that order the
 * writes to one row ({@link SourceOrder}). {@link PartitionReader} reads one state.
 *
 * <p>Each replica has one database. Every write batch includes the applied position, so the database needs no
 * write-ahead log of its own.
 *
 * <ul>
 *   <li>A workspace row has the workspace's latest, deletion and reopening versions, and its document and chunk counts.
 *   <li>A document row has the header, the readers, the source versions and the offsets of the delta. The table
 *       {@code texts} has the page, and the literals of the delta.
 *   <li>The change index {@code changes} has one entry for the latest change of each document, and for the latest
 *       deletion and opening of each workspace.
 *   <li>The table {@code purges} has the progress of removing the rows of a deleted workspace.
 *   <li>The table {@code control} has the applied position, the shard table, the cursors of a state copy and of the
 *       cleanup after a split, and the lost text versions.
 * </ul>
 *
 * <p>A document row at or below its workspace's deletion version counts as absent, whether or not it has been purged.
 * So the deletion of a workspace writes one row.
 */
@NullMarked
package com.worthwise.log.rows;

import org.jspecify.annotations.NullMarked;
