package com.worthwise.runtime.disk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Mutations that a {@link Database} applies in order, atomically. It retains the arrays that it is given. */
public final class WriteBatch {
    /** One element of a batch. */
    public sealed interface Mutation {}

    /** A mutation of a single row. */
    public sealed interface RowMutation extends Mutation {
        Table table();

        byte[] key();
    }

    public record Put(Table table, byte[] key, byte[] value) implements RowMutation {}

    public record Delete(Table table, byte[] key) implements RowMutation {}

    public record DeleteRange(Table table, byte[] startKey, byte[] endKey) implements Mutation {}

    private final List<Mutation> mutations = new ArrayList<>();
    private final BitSet insertionIndexes = new BitSet();
    private boolean hasRangeDeletion;

    public void put(Table table, byte[] key, byte[] value) {
        mutations.add(new Put(table, key, value));
    }

    /** Puts a row that must be absent until now. Deleting it soon afterwards is then cheaper. */
    public void insert(Table table, byte[] key, byte[] value) {
        insertionIndexes.set(mutations.size());
        put(table, key, value);
    }

    public void delete(Table table, byte[] key) {
        mutations.add(new Delete(table, key));
    }

    /**
     * Deletes the keys in [{@code startKey}, {@code endKey}); an empty end key is unbounded. Each range tombstone slows
     * reads until it is flushed, so delete a few rows by key instead.
     */
    public void deleteRange(Table table, byte[] startKey, byte[] endKey) {
        addMutation(new DeleteRange(table, startKey, endKey));
    }

    public void addMutation(Mutation mutation) {
        mutations.add(mutation);
        hasRangeDeletion |= mutation instanceof DeleteRange;
    }

    /** Adds {@code mutation}, as an {@link #insert} if {@code insertion} is true. */
    public void addMutation(Mutation mutation, boolean insertion) {
        insertionIndexes.set(mutations.size(), insertion);
        addMutation(mutation);
    }

    public boolean isInsertion(int mutationIndex) {
        return insertionIndexes.get(mutationIndex);
    }

    /** Returns the bytes of all keys and values. */
    public long getSizeBytes() {
        long sizeBytes = 0;
        for (Mutation mutation : mutations) {
            sizeBytes += switch (mutation) {
                case Put put -> put.key().length + put.value().length;
                case Delete delete -> delete.key().length;
                case DeleteRange range -> range.startKey().length + range.endKey().length;
            };
        }
        return sizeBytes;
    }

    public boolean hasRangeDeletion() {
        return hasRangeDeletion;
    }

    public List<Mutation> getMutations() {
        return mutations;
    }
}
