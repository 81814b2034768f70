package com.worthwise.storage.intern;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Interning;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes all writes to the rows and the parts of one database. Thread-safe. The monitor orders a new reference to a part with the
 * deletion of that part.
 */
final class PartWriter {
    private static final int MAX_KNOWN_PART_COUNT = 128;

    private final Database rows;
    private final int minPartBytes;

    /** The keys of the parts that were used last. They are stored, so a write need not put them again. */
    private final SequencedSet<ByteBuffer> knownPartKeys = new LinkedHashSet<>();

    /** The keys of the parts that the running sweep will delete, unless it or a write finds a reference. */
    private Set<ByteBuffer> candidateKeys = new HashSet<>();

    private long addedPartBytes;

    PartWriter(Database rows, int minPartBytes) {
        this.rows = rows;
        this.minPartBytes = minPartBytes;
    }

    /** Writes {@code batch}, and returns the bytes of the parts that were put since the last {@link #resetAddedBytes}. */
    synchronized long writeBatch(WriteBatch batch) {
        List<WriteBatch.Mutation> mutations = batch.getMutations();
        WriteBatch rewritten = null;
        SequencedSet<ByteBuffer> usedPartKeys = null;
        for (int index = 0; index < mutations.size(); index++) {
            WriteBatch.Mutation mutation = mutations.get(index);
            if (mutation instanceof WriteBatch.Put put && put.table().interning() != null) {
                Interning interning = put.table().interning();
                Interning.Part part = findPart(interning, put);
                if (part != null) {
                    if (rewritten == null || usedPartKeys == null) {
                        rewritten = new WriteBatch();
                        usedPartKeys = new LinkedHashSet<>();
                        for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
                            rewritten.addMutation(mutations.get(earlierIndex), batch.isInsertion(earlierIndex));
                        }
                    }
                    mutation = internPart(interning, put, part, rewritten, usedPartKeys);
                }
            }
            if (rewritten != null) {
                rewritten.addMutation(mutation, batch.isInsertion(index));
            }
        }
        rows.write(rewritten == null ? batch : rewritten);
        if (usedPartKeys != null) {
            usedPartKeys.forEach(knownPartKeys::addLast);
            while (knownPartKeys.size() > MAX_KNOWN_PART_COUNT) {
                knownPartKeys.removeFirst();
            }
        }
        return addedPartBytes;
    }

    synchronized void resetAddedBytes() {
        addedPartBytes = 0;
    }

    /** Call it before taking the snapshot in which a sweep looks for the references to {@code partKeys}. */
    synchronized void setCandidates(Set<ByteBuffer> partKeys) {
        candidateKeys = partKeys;
    }

    synchronized void retainPart(byte[] partKey) {
        candidateKeys.remove(ByteBuffer.wrap(partKey));
    }

    /** Deletes the candidates that were not retained. */
    @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
    synchronized void deleteCandidates() {
        WriteBatch batch = new WriteBatch();
        for (ByteBuffer key : candidateKeys) {
            knownPartKeys.remove(key);
            batch.delete(InterningDatabase.PARTS, key.array());
        }
        if (!candidateKeys.isEmpty()) {
            rows.write(batch);
        }
    }

    private Interning.@Nullable Part findPart(Interning interning, WriteBatch.Put put) {
        if (PartReference.isReference(put.value())) {
            throw new IllegalArgumentException(
                    "a value of table=" + put.table().name() + " starts with the reserved byte 0xFF");
        }
        Interning.Part part = put.value().length < minPartBytes ? null : interning.findPart(put.key(), put.value());
        return part == null || part.length() < minPartBytes ? null : part;
    }

    /** Adds the part to {@code batch} unless it is known to be stored, and returns the replacement of {@code put}. */
    private WriteBatch.Put internPart(
            Interning interning,
            WriteBatch.Put put,
            Interning.Part part,
            WriteBatch batch,
            Set<ByteBuffer> usedPartKeys) {
        byte[] row = PartReference.encodeRow(put.value(), part);
        byte[] partKey = PartReference.createPartKey(put.key(), interning.getScopeLength(put.key()), row);
        retainPart(partKey);
        if (usedPartKeys.add(ByteBuffer.wrap(partKey)) && !knownPartKeys.contains(ByteBuffer.wrap(partKey))) {
            batch.put(
                    InterningDatabase.PARTS,
                    partKey,
                    Arrays.copyOfRange(put.value(), part.offset(), part.offset() + part.length()));
            addedPartBytes += part.length();
        }
        return new WriteBatch.Put(put.table(), put.key(), row);
    }
}
