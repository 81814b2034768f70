/**
 * Turns write operations into the outcomes that a log entry carries. Nothing in this package writes to a database.
 *
 * <p>{@code DocumentWrites} and {@code WorkspaceWrites} hold the rules, as functions from an operation and the current rows to a
 * {@code Decision}. A {@code WriteTransaction} supplies them with rows, and collects the decisions of one entry. The leader runs it once
 * for each request. {@code OutcomeSalvage} adapts the outcomes of an intact entry to a state that lacks an earlier, damaged entry.
 */
package com.worthwise.log.evaluation;
