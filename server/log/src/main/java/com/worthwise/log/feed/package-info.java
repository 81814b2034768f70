/**
 * The change feed that store replicas follow. Any serving replica answers it, from one of two sources:
 *
 * <ul>
 *   <li>{@link ChangeTail} has every change of the last 10 s, and for up to 5 minutes those from the version that the
 *       slowest store replica reported 45 s ago. Only half a second is on the heap, and {@link TailReader} reads the rest from
 *       the write-ahead log. Its response sets {@code may_have_skipped} only if the text of a patch, or the base of a delta, was
 *       needed and has been replaced.
 *   <li>The change index has the latest change of each document, from any version. Its response always sets
 *       {@code may_have_skipped}.
 * </ul>
 *
 * <p>A store that has reached its barrier holds the text of every document, so a patch from the tail comes to it without
 * text, and a delta without its base. A store behind its barrier gets only the text that was written since it last
 * reached one. After a copy it gets all text, because a later snapshot lacks the documents that were deleted meanwhile.
 */
package com.worthwise.log.feed;
