package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.AccessFilter;
import com.worthwise.extent.message.DocumentAccess;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.store.AccessTerms;
import com.worthwise.vector.rows.DocumentRow;
import java.util.List;

/** What an index needs of a document's row. A load computes it in parallel, outside the index's lock. */
final class ParsedDocument {
    final ByteString key;
    final DocumentIds.Identity identity;
    final List<ChunkHash> hashes;
    final EntryTags tags;

    /** One for each of {@link #hashes}. */
    final int[] entryTags;

    final List<byte[]> accessTerms;

    ParsedDocument(byte[] key, byte[] rowBytes) {
        this.key = UnsafeByteOperations.unsafeWrap(key);
        DocumentRow row = new DocumentRow(rowBytes);
        identity = new DocumentIds.Identity(this.key, row.getAccess());
        hashes = row.listHashes();
        tags = EntryTags.WITHOUT_COLLISION.assignTags(hashes, List.of());
        entryTags = hashes.stream().mapToInt(tags::getEntryTag).toArray();
        accessTerms = listAccessTerms(row);
    }

    static List<byte[]> listAccessTerms(DocumentRow row) {
        DocumentAccess access = AccessFilter.parseAccess(row.getAccess());
        return AccessTerms.listTerms(access.getReadersList(), access.getAttributesList());
    }
}
