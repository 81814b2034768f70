package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.vector.rows.VectorTables;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The newest layer, on the heap. Not thread-safe. */
final class EntryBuffer implements Layer {
    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

    private final NavigableMap<byte[], DocumentEntry> entries = new TreeMap<>(KEY_ORDER);
    private long heapBytes;
    private long removedCount;

    long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the approximate number of vectors in older layers that this one ends. */
    long getRemovedCount() {
        return Math.max(0, removedCount);
    }

    void countRemovals(long vectorCount) {
        removedCount += vectorCount;
    }

    SequencedCollection<DocumentEntry> getEntries() {
        return entries.sequencedValues();
    }

    @Nullable
    DocumentEntry findEntry(byte[] key) {
        return entries.get(key);
    }

    void addEntry(DocumentEntry entry) {
        if (entry.isWorkspaceDeletion()) {
            Collection<DocumentEntry> deleted = selectPrefix(entry.getKey());
            deleted.forEach(older -> heapBytes -= older.estimateHeapBytes());
            deleted.clear();
        }
        entries.compute(entry.key, (_, older) -> {
            DocumentEntry merged = older == null ? entry : entry.mergeWithOlder(older);
            heapBytes += merged.estimateHeapBytes();
            if (older != null) {
                heapBytes -= older.estimateHeapBytes();
                removedCount -= older.vectors.size() + entry.vectors.size() - merged.vectors.size();
            }
            return merged;
        });
    }

    /** Returns a view of the entries whose keys start with {@code prefix}. */
    Collection<DocumentEntry> selectPrefix(ByteString prefix) {
        return getPrefixMap(prefix).values();
    }

    private SortedMap<byte[], DocumentEntry> getPrefixMap(ByteString prefix) {
        byte[] endKey = VectorTables.getPrefixEnd(prefix);
        SortedMap<byte[], DocumentEntry> tail = entries.tailMap(prefix.toByteArray());
        return endKey.length == 0 ? tail : tail.headMap(endKey);
    }

    /** Returns a copy with the effect of this layer on the keys that start with {@code prefix}. */
    EntryBuffer copyPrefix(ByteString prefix) {
        EntryBuffer copy = new EntryBuffer();
        ByteString workspaceKey = Keys.findWorkspaceKey(prefix);
        copy.entries.putAll(getPrefixMap(prefix));
        if (workspaceKey != null && deletesWorkspace(workspaceKey.toByteArray())) {
            copy.entries.put(workspaceKey.toByteArray(), DocumentEntry.createDeletion(workspaceKey.toByteArray()));
        }

        return copy;
    }

    @Override
    public boolean deletesWorkspace(byte[] workspaceKey) {
        return entries.containsKey(workspaceKey);
    }

    @Override
    public EntryCursor openCursor() {
        return new EntryCursor() {
            private Map.@Nullable Entry<byte[], DocumentEntry> current;

            @Override
            public void seek(byte[] key) {
                current = entries.ceilingEntry(key);
            }

            @Override
            public byte @Nullable [] getKey() {
                return current == null ? null : current.getKey();
            }

            @Override
            public DocumentEntry takeEntry() {
                DocumentEntry entry = Objects.requireNonNull(current).getValue();
                current = entries.higherEntry(entry.key);
                return entry;
            }
        };
    }
}
