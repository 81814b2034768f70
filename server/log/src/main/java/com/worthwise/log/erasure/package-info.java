/**
 * Removes from one replica what no reader can see: the rows of deleted workspaces, the index entries of keys that a split gave away,
 * and the text that edits dropped from a base page. The work is not replicated, and changes no version.
 *
 * <p>{@link RowPurger} works in steps of 128 rows or 4 MiB. After a purge of 256 rows or more it compacts their range.
 *
 * <p>Text that a small edit removes stays in the document's base page. {@link BaseTextEraser} overwrites the bytes that
 * the current delta does not use with zeros. Offsets stay the same, so replicas can do that at different times. Two
 * rules keep the zeros unread:
 *
 * <ul>
 *   <li>A delta uses only the base chunks that the document's current delta uses. A concurrent put that violates this
 *       gets {@code BASE_REPLACED}, and the gateway sends the whole text.
 *   <li>The feed pairs a superseded delta with the stored base only if every chunk still has its hash, and otherwise
 *       skips that version.
 * </ul>
 */
package com.worthwise.log.erasure;
