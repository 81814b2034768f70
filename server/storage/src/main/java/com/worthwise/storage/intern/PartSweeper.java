package com.worthwise.storage.intern;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Interning;
import com.worthwise.runtime.disk.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Deletes the parts that no row refers to, while writes continue. It reads only the rows of scopes that have parts. Thread-safe. */
final class PartSweeper {
    /** Bounds the heap of a sweep to about 10 MB. The rows of a scope are read once for this many of its parts. */
    private static final int MAX_CANDIDATE_COUNT = 50_000;

    private static final byte[] NO_KEY = {};

    private final Database rows;
    private final List<Table> referringTables;
    private final PartWriter writer;

    PartSweeper(Database rows, List<Table> referringTables, PartWriter writer) {
        this.rows = rows;
        this.referringTables = referringTables;
        this.writer = writer;
    }

    /** Blocks until every part that had no reference at the call is deleted, unless it got one. Returns the bytes that it read. */
    synchronized long sweepParts() {
        writer.resetAddedBytes();
        long readBytes = 0;
        for (byte[] startKey = NO_KEY; ; ) {
            List<byte[]> partKeys = new ArrayList<>();
            try (DatabaseReader.Cursor parts = rows.openCursor(InterningDatabase.PARTS, startKey, NO_KEY)) {
                while (partKeys.size() < MAX_CANDIDATE_COUNT && parts.advance()) {
                    partKeys.add(parts.getKey());
                    readBytes += parts.readValue(NO_KEY);
                }
            }
            if (partKeys.isEmpty()) {
                return readBytes;
            }
            readBytes += sweepCandidates(partKeys);
            startKey = Arrays.copyOf(partKeys.getLast(), partKeys.getLast().length + 1);
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each scope wraps a whole array.
    private long sweepCandidates(List<byte[]> partKeys) {
        Set<ByteBuffer> candidateKeys = new LinkedHashSet<>();
        Set<ByteBuffer> scopes = new LinkedHashSet<>();
        for (byte[] partKey : partKeys) {
            candidateKeys.add(ByteBuffer.wrap(partKey));
            scopes.add(ByteBuffer.wrap(PartReference.getScope(partKey)));
        }
        long readBytes = 0;
        writer.setCandidates(candidateKeys);
        try {
            try (Database.Snapshot snapshot = rows.createSnapshot()) {
                for (Table table : referringTables) {
                    try (DatabaseReader.Cursor cursor = snapshot.openCursor(table, NO_KEY, NO_KEY)) {
                        for (ByteBuffer scope : scopes) {
                            readBytes += markParts(table, cursor, scope.array());
                        }
                    }
                }
            }
            writer.deleteCandidates();
        } finally {
            writer.setCandidates(new HashSet<>());
        }
        return readBytes;
    }

    /** Retains the parts that the rows of {@code scope} refer to, and returns the bytes of those rows. */
    private long markParts(Table table, DatabaseReader.Cursor cursor, byte[] scope) {
        Interning interning = Objects.requireNonNull(table.interning());
        byte[] header = new byte[PartReference.HEADER_BYTES];
        long readBytes = 0;
        for (cursor.seek(scope); cursor.advance(); ) {
            byte[] key = cursor.getKey();
            if (!Arrays.equals(key, 0, Math.min(key.length, scope.length), scope, 0, scope.length)) {
                break;
            }
            int length = cursor.readValue(header);
            if (length > 0 && PartReference.isReference(header)) {
                writer.retainPart(PartReference.createPartKey(key, interning.getScopeLength(key), header));
            }
            readBytes += key.length + length;
        }
        return readBytes;
    }
}
