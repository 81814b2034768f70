package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.KeyBytes;
import com.worthwise.keyword.TermHashes;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.Keys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Some pending {@link TitleChange}s, by document. For one thread.
 *
 * <p>A change is stored as a header without items, beside the header of its document's new version. It applies to the items of that
 * document in entries with a lower version, which only older segments have. Searches and merges apply it, and the oldest segment omits
 * it. Its document hash is 0, so the changes of a workspace precede its documents, in the first page of each layer.
 *
 * <pre>
 * key    = workspace key | 0 (8 bytes) | 16 | 0xFF, which no document ID has | version (8) | document hash (8)
 * access = the document's key without the workspace key | TitleChange
 * </pre>
 */
final class TitleChanges {
    static final long DOCUMENT_HASH = 0;

    private static final int ID_BYTES = 1 + 2 * Long.BYTES;
    private static final byte ID_MARKER = (byte) 0xFF;
    /** Of a document's ID in its key, after the workspace key, the hash and the length. */
    private static final int ID_OFFSET = Long.BYTES + 1;

    private final NavigableMap<ByteString, List<Pending>> changesByDocument = new TreeMap<>(Keys::compareKeys);

    /** The arguments are those of an entry for which {@link #isChange} holds. */
    record Pending(long version, ByteString access) {
        ByteString getDocumentKey(ByteString workspaceKey) {
            return workspaceKey.concat(access.substring(0, getTermsOffset()));
        }

        TitleChange getChange() {
            // A third class of buffers would make every read of postings a virtual call.
            return new TitleChange(
                    ByteBuffer.wrap(access.substring(getTermsOffset()).toByteArray()));
        }

        private int getTermsOffset() {
            return TitleChanges.getTermsOffset(access.byteAt(Long.BYTES));
        }
    }

    static DocumentEntry createEntry(ByteString documentKey, long version, TitleChange change) {
        ByteString workspaceKey = Keys.getWorkspaceKey(documentKey);
        ByteBuffer key = ByteBuffer.allocate(workspaceKey.size() + ID_OFFSET + ID_BYTES);
        workspaceKey.copyTo(key);
        key.putLong(DOCUMENT_HASH).put((byte) (ID_BYTES - 1)).put(ID_MARKER);
        key.putLong(version).putLong(Keys.getDocumentHash(documentKey));
        ByteString access = documentKey
                .substring(workspaceKey.size())
                .concat(ByteString.copyFrom(change.terms().duplicate()));
        return DocumentEntry.createHeader(key.array(), version, access, new ArrayList<>());
    }

    static boolean isChange(byte[] key) {
        int idOffset = KeyBytes.getWorkspaceKeyBytes(key, 0) + ID_OFFSET;
        return key.length == idOffset + ID_BYTES && key[idOffset] == ID_MARKER;
    }

    static boolean isChange(DocumentList documents, int documentIndex) {
        return documents.getDocumentHash(documentIndex) == DOCUMENT_HASH
                && documents.getBytes(documentIndex).get(documents.getIdOffset(documentIndex) + 1) == ID_MARKER;
    }

    /** Returns an index of {@code documents} before which all are changes. Later ones can be changes only if a document has their hash. */
    static int skipChanges(DocumentList documents) {
        int endIndex = documents.findDocument(DOCUMENT_HASH + 1);
        // Documents with shorter IDs precede the changes, and those with longer ones follow.
        return endIndex > 0 && isChange(documents, 0) && isChange(documents, endIndex - 1) ? endIndex : 0;
    }

    /** Adds those changes among {@code documents}, the first of their workspace in a layer, that have a term with one of {@code hashes}. */
    void addChanges(ByteString workspaceKey, DocumentList documents, TermHashes hashes) {
        for (int index = 0;
                index < documents.getDocumentCount() && documents.getDocumentHash(index) == DOCUMENT_HASH;
                index++) {
            if (!isChange(documents, index)) {
                continue;
            }
            ByteBuffer bytes = documents.getBytes(index);
            int start = documents.getAccessOffset(index);
            if (hashes.matchesAnyTerm(
                    bytes,
                    start + getTermsOffset(bytes.get(start + Long.BYTES)),
                    start + documents.getAccessBytes(index))) {
                addChange(workspaceKey, new Pending(documents.getVersion(index), documents.getAccess(index)));
            }
        }
    }

    /** Returns the offset of the {@link TitleChange} in the access of a change, whose document ID follows {@code idLengthByte}. */
    private static int getTermsOffset(byte idLengthByte) {
        return ID_OFFSET + 1 + Byte.toUnsignedInt(idLengthByte);
    }

    void addChange(ByteString workspaceKey, Pending change) {
        changesByDocument
                .computeIfAbsent(
                        ByteString.copyFrom(change.getDocumentKey(workspaceKey).toByteArray()), _ -> new ArrayList<>(1))
                .add(change);
    }

    Collection<ByteString> listDocumentKeys() {
        return changesByDocument.keySet();
    }

    boolean isEmpty() {
        return changesByDocument.isEmpty();
    }

    boolean hasDocument(ByteString documentKey) {
        return changesByDocument.containsKey(documentKey);
    }

    /** Returns the sum of the changes that the items of an entry with {@code version} lack, or null if there is none. */
    @Nullable
    TitleChange findChange(ByteString documentKey, long version) {
        List<TitleChange> changes = new ArrayList<>(1);
        for (Pending change : changesByDocument.getOrDefault(documentKey, List.of())) {
            if (change.version > version) {
                changes.add(change.getChange());
            }
        }
        return changes.isEmpty() ? null : TitleChange.combineChanges(changes);
    }

    /** Forgets the changes of the documents up to {@code documentKey}. */
    void removeChangesThrough(ByteString documentKey) {
        changesByDocument.headMap(documentKey, true).clear();
    }
}
