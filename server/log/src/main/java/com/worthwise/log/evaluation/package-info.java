/**
 * Turns write operations into the outcomes that a log entry carries. Nothing in this package writes to a database.
 *
 * <p>{@code DocumentWrites} and {@code WorkspaceWrites} hold the rules, as functions from an operation and the current rows to a
 * {@code Decision}. A {@code WriteTransaction} supplies them with rows, and collects the decisions of one entry. The leader runs it once
 * for each request. {@code OutcomeSalvage} adapts the outcomes of an intact entry to a state that lacks an earlier, damaged entry.
 *
 * <p>A write is checked in this order: the key range, a deleted or reopened workspace, {@code source_version} for each
 * field, {@code If-Match}, and for a patch the document's existence.
 *
 * <p>An entry carries a precondition, which is the version and the range that its evaluation started from. For each
 * change it has the key, the version, the new row, the page or literals, and a description of the replaced row, all in
 * their stored form. It also has the final row of each workspace. Replicas store these outcomes without evaluating
 * anything, so a replay has the first result even on damaged rows.
 *
 * <h2>Entries after a damaged one</h2>
 *
 * <p>A forced recovery appends the intact entries after the gap again, with these results:
 *
 * <ul>
 *   <li>A page or a tombstone gives the original row.
 *   <li>A delta gives the original row and text, if the stored page has every chunk that the delta copies.
 *   <li>A patch gives the original row, if the stored text has the same chunks.
 *   <li>If the text of a delta or patch is lost, the document is logged. It keeps its older text and source versions,
 *       takes the new title and attributes, and gains no reader.
 *   <li>If a workspace row has a later deletion, the deletion is repeated under the version that clients know, and so
 *       is a reopening.
 * </ul>
 */
package com.worthwise.log.evaluation;
