package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.DocumentList;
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
            return new TitleChange(access.substring(getTermsOffset()).asReadOnlyByteBuffer());
        }

        private int getTermsOffset() {
            return ID_OFFSET + 1 + Byte.toUnsignedInt(access.byteAt(Long.BYTES));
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
        int idOffset = key.length - ID_BYTES;
        return idOffset > 0
                && key[idOffset] == ID_MARKER
                && idOffset
                        == Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key))
                                        .size()
                                + ID_OFFSET;
    }

    static boolean isChange(DocumentList documents, int documentIndex) {
        return documents.getDocumentHash(documentIndex) == DOCUMENT_HASH && isChange(documents.copyKey(documentIndex));
    }

    /** Returns the changes among {@code documents}, which are the first of their workspace in a layer. */
    static List<Pending> listChanges(DocumentList documents) {
        List<Pending> changes = new ArrayList<>(0);
        for (int index = 0;
                index < documents.getDocumentCount() && documents.getDocumentHash(index) == DOCUMENT_HASH;
                index++) {
            if (isChange(documents, index)) {
                changes.add(new Pending(documents.getVersion(index), documents.getAccess(index)));
            }
        }
        return changes;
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

    boolean hasDocument(ByteString documentKey) {
        return changesByDocument.containsKey(documentKey);
    }

    /** Returns the sum of the changes that the items of an entry with {@code version} lack, or null if there is none. */
    @Nullable
    TitleChange findChange(ByteString documentKey, long version) {
        List<TitleChange> changes = changesByDocument.getOrDefault(documentKey, List.of()).stream()
                .filter(change -> change.version > version)
                .map(Pending::getChange)
                .toList();
        return changes.isEmpty() ? null : TitleChange.combineChanges(changes);
    }

    /** Forgets the changes of the documents up to {@code documentKey}. */
    void removeChangesThrough(ByteString documentKey) {
        changesByDocument.headMap(documentKey, true).clear();
    }
}
