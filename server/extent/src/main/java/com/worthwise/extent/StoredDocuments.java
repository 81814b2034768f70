package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.file.Checksums;
import com.worthwise.protocol.text.ChunkHash;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The document section of an {@link ExtentEntry}, which is used without being decoded.
 *
 * <pre>
 * section  = document count D (4 bytes) | D document hashes (8) | D + 1 first item indexes (4)
 *            | D + 1 document offsets (4) | tag of each item (4) | document... | each distinct access | CRC-32C
 * document = version (8) | access offset (4) | access length (4) | ID length - 1 (1) | ID | inherited hash (16)...
 * </pre>
 *
 * All numbers are big-endian.
 */
public final class StoredDocuments extends DocumentList {
    private static final int ID_OFFSET = Long.BYTES + 2 * Integer.BYTES;

    private final ByteString workspaceKey;
    private final ByteBuffer bytes;
    private final int start;
    private final int documentCount;
    private final int itemIndexesOffset;
    private final int documentOffsetsOffset;
    private final int tagsOffset;

    public StoredDocuments(ByteString workspaceKey, ByteBuffer bytes) {
        this(workspaceKey, bytes, 0);
    }

    /** The section begins at {@code start} of {@code bytes}. */
    public StoredDocuments(ByteString workspaceKey, ByteBuffer bytes, int start) {
        this.workspaceKey = workspaceKey;
        this.bytes = bytes;
        this.start = start;
        documentCount = bytes.getInt(start);
        itemIndexesOffset = start + Integer.BYTES + documentCount * Long.BYTES;
        documentOffsetsOffset = itemIndexesOffset + (documentCount + 1) * Integer.BYTES;
        tagsOffset = documentOffsetsOffset + (documentCount + 1) * Integer.BYTES;
    }

    /** Returns the section up to the limit, with its checksum unset, in {@code reused} if that is large enough. The workspace key of {@code entries} has {@code prefixBytes}. */
    static ByteBuffer encodeSection(int prefixBytes, List<DocumentEntry> entries, ByteBuffer reused) {
        int[] itemIndexes = new int[entries.size() + 1];
        int[] documentOffsets = new int[entries.size() + 1];
        Object2IntMap<ByteString> accessOffsets = new Object2IntLinkedOpenHashMap<>(Math.min(entries.size(), 16));
        accessOffsets.defaultReturnValue(-1);
        int accessBytes = 0;
        int idStart = prefixBytes + Long.BYTES;
        for (int index = 0; index < entries.size(); index++) {
            DocumentEntry entry = entries.get(index);
            itemIndexes[index + 1] = itemIndexes[index] + entry.items.size();
            documentOffsets[index + 1] = documentOffsets[index]
                    + ID_OFFSET
                    + entry.key.length
                    - idStart
                    + entry.inheritedHashes.size() * ChunkHash.BYTES;
            accessBytes += accessOffsets.putIfAbsent(entry.access, accessBytes) < 0 ? entry.access.size() : 0;
        }
        int documentsStart = entries.size() * Long.BYTES
                + (1 + 2 * itemIndexes.length + itemIndexes[entries.size()]) * Integer.BYTES;
        int accessesStart = documentsStart + documentOffsets[entries.size()];
        int sizeBytes = accessesStart + accessBytes + Checksums.BYTES;
        ByteBuffer target = sizeBytes <= reused.capacity() ? reused.clear() : ByteBuffer.allocate(sizeBytes);
        target.limit(sizeBytes).putInt(entries.size());
        entries.forEach(entry -> target.put(entry.key, prefixBytes, Long.BYTES));
        for (int itemIndex : itemIndexes) {
            target.putInt(itemIndex);
        }
        for (int offset : documentOffsets) {
            target.putInt(documentsStart + offset);
        }
        for (DocumentEntry entry : entries) {
            for (int index = 0; index < entry.items.size(); index++) {
                target.put(entry.items.get(index), 0, Integer.BYTES);
            }
        }
        for (DocumentEntry entry : entries) {
            target.putLong(entry.version).putInt(accessesStart + accessOffsets.getInt(entry.access));
            target.putInt(entry.access.size()).put(entry.key, idStart, entry.key.length - idStart);
            entry.writeInheritedHashes(target);
        }
        accessOffsets.keySet().forEach(access -> access.copyTo(target));
        return target;
    }

    @Override
    public int findDocument(long documentHash) {
        return SortedHashes.findHash(bytes, start + Integer.BYTES, documentCount, documentHash);
    }

    @Override
    public byte[] copyKey(int documentIndex) {
        int idOffset = getIdOffset(documentIndex);
        int idBytes = getInheritedOffset(documentIndex) - idOffset;
        byte[] key = new byte[workspaceKey.size() + Long.BYTES + idBytes];
        workspaceKey.copyTo(key, 0);
        bytes.get(start + Integer.BYTES + documentIndex * Long.BYTES, key, workspaceKey.size(), Long.BYTES);
        bytes.get(idOffset, key, key.length - idBytes, idBytes);
        return key;
    }

    @Override
    public int getDocumentCount() {
        return documentCount;
    }

    @Override
    public long getDocumentHash(int documentIndex) {
        return bytes.getLong(start + Integer.BYTES + documentIndex * Long.BYTES);
    }

    @Override
    public long getVersion(int documentIndex) {
        return bytes.getLong(getDocumentOffset(documentIndex));
    }

    @Override
    public ByteString getAccess(int documentIndex) {
        byte[] access = new byte[getAccessBytes(documentIndex)];
        bytes.get(getAccessOffset(documentIndex), access);
        return UnsafeByteOperations.unsafeWrap(access);
    }

    @Override
    public ByteBuffer getBytes(int documentIndex) {
        return bytes;
    }

    @Override
    public int getIdOffset(int documentIndex) {
        return getDocumentOffset(documentIndex) + ID_OFFSET;
    }

    @Override
    public int getAccessOffset(int documentIndex) {
        return start + bytes.getInt(getDocumentOffset(documentIndex) + Long.BYTES);
    }

    @Override
    public int getAccessBytes(int documentIndex) {
        return bytes.getInt(getDocumentOffset(documentIndex) + Long.BYTES + Integer.BYTES);
    }

    @Override
    public long getAccessId(int documentIndex) {
        return bytes.getLong(getDocumentOffset(documentIndex) + Long.BYTES);
    }

    @Override
    public int getFirstItemIndex(int documentIndex) {
        return bytes.getInt(itemIndexesOffset + documentIndex * Integer.BYTES);
    }

    @Override
    public int getChunkTag(int itemIndex) {
        return bytes.getInt(tagsOffset + itemIndex * Integer.BYTES);
    }

    @Override
    public int getInheritedCount(int documentIndex) {
        return (getDocumentOffset(documentIndex + 1) - getInheritedOffset(documentIndex)) / ChunkHash.BYTES;
    }

    private int getDocumentOffset(int documentIndex) {
        return start + bytes.getInt(documentOffsetsOffset + documentIndex * Integer.BYTES);
    }

    @Override
    int getInheritedOffset(int documentIndex) {
        int idOffset = getIdOffset(documentIndex);
        return idOffset + 2 + Byte.toUnsignedInt(bytes.get(idOffset));
    }
}
