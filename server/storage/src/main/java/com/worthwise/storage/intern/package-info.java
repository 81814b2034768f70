/**
 * Stores the parts of values that many rows share, such as long reader lists, once for each database and scope.
 *
 * <pre>
 * interned_parts: scope | SHA-256 of the part -> part
 * a row with a reference: 0xFF | offset of the part (4 bytes) | its length (4 bytes) | its SHA-256 | the value without the part
 * </pre>
 *
 * The key of a part is derived from its whole content and its scope, so it can never name another part, on any replica and
 * after any crash, and a write needs no read. There are no reference counts: a sweep deletes the parts that no row refers to.
 *
 * <p>A part is interned from 256 bytes, and the scope of a reader list is its workspace. Tombstones hold references
 * too. A row of an earlier release keeps its list until it is written again. {@link PartSweeper} runs in every erasure,
 * after a large deletion, and once the added parts reach 4 MiB and half of what the last sweep has read.
 */
package com.worthwise.storage.intern;
