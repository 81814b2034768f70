package com.worthwise.testkit.workload;

import static com.worthwise.embedder.fake.FakeEmbedding.mixBits;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The form of the IDs of workspaces, documents and principals. */
public enum IdStyle {
    /** Short names, such as {@code bench-7}, {@code page-3.0} and {@code user:12}. */
    REFERENCE,
    /** UUIDs, which share no prefix and so compress no better than random ones. */
    UUID;

    private static final long VERSION_MASK = 0xF000;
    private static final long RANDOM_VERSION = 0x4000;
    private static final int FIELD_BITS = 31;

    String formatWorkspaceId(String name) {
        return this == REFERENCE ? name : hashName(name);
    }

    List<String> formatPrincipals(int workspace, List<String> names) {
        return this == REFERENCE
                ? names
                : names.stream()
                        .map(name -> name.equals("*") ? name : hashName(workspace + "/" + name))
                        .toList();
    }

    /** The first half of a UUID is a hash of {@code id}. The second has the slot and the generation, masked with that hash. */
    String formatDocumentId(PageId id) {
        if (this == REFERENCE) {
            return id.getDocumentId();
        }
        long hash = mixBits(PageId.computeSlotKey(id.workspace(), id.slot()) + id.generation() + 1);
        long high = (hash & ~VERSION_MASK) | RANDOM_VERSION;
        long fields = (long) id.slot() << FIELD_BITS | id.generation();
        return new java.util.UUID(high, Long.MIN_VALUE | (fields ^ (mixBits(high) >>> 2))).toString();
    }

    /** Returns null unless {@code documentId} has the form that {@link #formatDocumentId} gives in {@code workspace}. */
    @Nullable
    PageId parseDocumentId(int workspace, String documentId) {
        if (this == REFERENCE) {
            return PageId.parseDocumentId(workspace, documentId);
        }
        try {
            java.util.UUID uuid = java.util.UUID.fromString(documentId);
            long fields = uuid.getLeastSignificantBits() ^ (mixBits(uuid.getMostSignificantBits()) >>> 2);
            PageId id = new PageId(
                    workspace, (int) (fields >>> FIELD_BITS) & Integer.MAX_VALUE, (int) fields & Integer.MAX_VALUE);
            return formatDocumentId(id).equals(documentId) ? id : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private static String hashName(String name) {
        return java.util
                .UUID
                .nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8))
                .toString();
    }
}
