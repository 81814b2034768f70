package com.worthwise.testkit.workload;

import static com.worthwise.embedder.fake.FakeEmbedding.mixBits;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a page. Its {@code slot} is its popularity rank in the workspace. A page that is created after a deletion
 * takes the free slot, with the next {@code generation} and therefore a new document ID.
 */
public record PageId(int workspace, int slot, int generation) {
    /** Returns null unless {@code documentId} has the form that {@link #getDocumentId} gives. */
    static @Nullable PageId parseDocumentId(int workspace, String documentId) {
        int separator = documentId.indexOf('.');
        if (!documentId.startsWith("page-") || separator < 0) {
            return null;
        }
        try {
            return new PageId(
                    workspace,
                    Integer.parseUnsignedInt(documentId, "page-".length(), separator, 10),
                    Integer.parseUnsignedInt(documentId, separator + 1, documentId.length(), 10));
        } catch (NumberFormatException _) {
            return null;
        }
    }

    /** Returns a unique, uniformly distributed key. */
    static long computeSlotKey(int workspace, int slot) {
        return mixBits((long) workspace << 32 | slot);
    }

    public String getDocumentId() {
        return "page-" + slot + "." + generation;
    }
}
