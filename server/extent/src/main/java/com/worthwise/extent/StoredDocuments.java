package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.extent.file.Checksums;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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
public final class StoredDocuments implements DocumentList {
    private static final int ID_OFFSET = Long.BYTES + 2 * Integer.BYTES;

    private final ByteString workspaceKey;
    private final ByteBuffer bytes;
    private final int documentCount;
    private final int itemIndexesOffset;
    private final int documentOffsetsOffset;
    private final int tagsOffset;

    public StoredDocuments(ByteString workspaceKey, ByteBuffer bytes) {
        this.workspaceKey = workspaceKey;
        this.bytes = bytes;
        documentCount = bytes.getInt(0);
        itemIndexesOffset = Integer.BYTES + documentCount * Long.BYTES;
        documentOffsetsOffset = itemIndexesOffset + (documentCount + 1) * Integer.BYTES;
        tagsOffset = documentOffsetsOffset + (documentCount + 1) * Integer.BYTES;
    }

    /** Returns the section, with its checksum unset. The workspace key of {@code entries} has {@code prefixBytes}. */
    static byte[] encodeSection(int prefixBytes, List<DocumentEntry> entries) {
        int[] itemIndexes = new int[entries.size() + 1];
        int[] documentOffsets = new int[entries.size() + 1];
        Map<ByteString, Integer> accessOffsets = new LinkedHashMap<>();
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
            accessBytes += accessOffsets.putIfAbsent(entry.access, accessBytes) == null ? entry.access.size() : 0;
        }
        int documentsStart = entries.size() * Long.BYTES
                + (1 + 2 * itemIndexes.length + itemIndexes[entries.size()]) * Integer.BYTES;
        int accessesStart = documentsStart + documentOffsets[entries.size()];
        byte[] section = new byte[accessesStart + accessBytes + Checksums.BYTES];
        ByteBuffer target = ByteBuffer.wrap(section).putInt(entries.size());
        entries.forEach(entry -> target.put(entry.key, prefixBytes, Long.BYTES));
        for (int itemIndex : itemIndexes) {
            target.putInt(itemIndex);
        }
        for (int offset : documentOffsets) {
            target.putInt(documentsStart + offset);
        }
        entries.forEach(entry -> entry.items.forEach(item -> target.put(item, 0, Integer.BYTES)));
        for (DocumentEntry entry : entries) {
            target.putLong(entry.version)
                    .putInt(accessesStart + Objects.requireNonNull(accessOffsets.get(entry.access)));
            target.putInt(entry.access.size()).put(entry.key, idStart, entry.key.length - idStart);
            entry.inheritedHashes.forEach(hash -> target.putLong(hash.high()).putLong(hash.low()));
        }
        accessOffsets.keySet().forEach(access -> access.copyTo(target));
        return section;
    }

    @Override
    public int findDocument(long documentHash) {
        return SortedHashes.findHash(bytes, Integer.BYTES, documentCount, documentHash);
    }

    @Override
    public byte[] copyKey(int documentIndex) {
        int idOffset = getDocumentOffset(documentIndex) + ID_OFFSET;
        int idBytes = getHashesOffset(documentIndex) - idOffset;
        byte[] key = new byte[workspaceKey.size() + Long.BYTES + idBytes];
        workspaceKey.copyTo(key, 0);
        bytes.get(Integer.BYTES + documentIndex * Long.BYTES, key, workspaceKey.size(), Long.BYTES);
        bytes.get(idOffset, key, key.length - idBytes, idBytes);
        return key;
    }

    @Override
    public int getDocumentCount() {
        return documentCount;
    }

    @Override
    public long getDocumentHash(int documentIndex) {
        return bytes.getLong(Integer.BYTES + documentIndex * Long.BYTES);
    }

    @Override
    public long getVersion(int documentIndex) {
        return bytes.getLong(getDocumentOffset(documentIndex));
    }

    @Override
    public ByteString getAccess(int documentIndex) {
        int offset = getDocumentOffset(documentIndex) + Long.BYTES;
        return ByteString.copyFrom(bytes.slice(bytes.getInt(offset), bytes.getInt(offset + Integer.BYTES)));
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
        return (getDocumentOffset(documentIndex + 1) - getHashesOffset(documentIndex)) / ChunkHash.BYTES;
    }

    @Override
    public ChunkHash getInheritedHash(int documentIndex, int hashIndex) {
        int offset = getHashesOffset(documentIndex) + hashIndex * ChunkHash.BYTES;
        return new ChunkHash(bytes.getLong(offset), bytes.getLong(offset + Long.BYTES));
    }

    private int getDocumentOffset(int documentIndex) {
        return bytes.getInt(documentOffsetsOffset + documentIndex * Integer.BYTES);
    }

    private int getHashesOffset(int documentIndex) {
        int idOffset = getDocumentOffset(documentIndex) + ID_OFFSET;
        return idOffset + 2 + Byte.toUnsignedInt(bytes.get(idOffset));
    }
}
