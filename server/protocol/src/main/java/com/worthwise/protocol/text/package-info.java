/**
 * The chunking, compression and delta encoding of a document's text. Stored rows and all nodes depend on the results,
 * so a change needs a new cluster version.
 *
 * <p>{@link Chunker} ends a chunk 220 to 1,300 bytes from its start. A paragraph break ranks above a break after a
 * heading, which ranks above a line break, a sentence end, a space and a character boundary. Within a rank, the lowest
 * hash of the next 12 bytes wins.
 *
 * <h2>Deltas</h2>
 *
 * <p>A document's text is a compressed page ({@link PageText}), or a base page and one delta ({@link TextDeltas}). The
 * delta has the offset in the base of each chunk that occurs there, and the rest of the text as compressed literals. It
 * covers all edits since the base, so a read needs at most two values. The write-ahead log, the log replicas and the
 * text stores carry only the delta.
 *
 * <p>A single put of three or more chunks can become a delta. Normally the gateway compresses the page, and a worker of
 * the leader encodes the delta. A busy gateway instead asks the leader for the stored chunk lists, and compresses and
 * sends only the new chunks. Either compares chunk hashes and never reads the old text, which is why {@link ChunkHash}
 * is cryptographic. It makes a new page if the literals, or the obsolete part of the base, exceed a quarter of the text
 * or the square root of 2,000 times its bytes.
 *
 * <p>The leader refuses a delta whose base a concurrent write has replaced, with {@code BASE_REPLACED}, and the gateway
 * then sends a page. Text that an edit has removed stays in the base until the next page or erasure, and no request
 * returns it.
 */
@NullMarked
package com.worthwise.protocol.text;

import org.jspecify.annotations.NullMarked;
