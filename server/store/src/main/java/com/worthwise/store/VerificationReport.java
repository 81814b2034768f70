package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import java.util.ArrayList;
import java.util.List;

/** Collects the differences between a replica and the log. A {@code detail} never contains page text. */
public final class VerificationReport {
    private static final int MAX_EXAMPLE_COUNT = 10;

    private final VerificationCounts.Builder counts = VerificationCounts.newBuilder();
    private final List<String> examples = new ArrayList<>();

    /** Counts a row that the log's document requires and the replica lacks. */
    public void addMissing(ByteString documentKey, String detail) {
        counts.setMissingCount(counts.getMissingCount() + 1);
        addExample("missing", documentKey, detail);
    }

    /** Counts a row of a document or chunk that the log does not have. */
    public void addOrphaned(ByteString documentKey, String detail) {
        counts.setOrphanedCount(counts.getOrphanedCount() + 1);
        addExample("orphaned", documentKey, detail);
    }

    /** Counts a row whose content differs from the log's document. */
    public void addMismatched(ByteString documentKey, String detail) {
        counts.setMismatchedCount(counts.getMismatchedCount() + 1);
        addExample("mismatched", documentKey, detail);
    }

    public void addPendingChunks(int chunkCount) {
        counts.setPendingChunkCount(counts.getPendingChunkCount() + chunkCount);
    }

    public void addRejectedChunks(ByteString documentKey, int chunkCount) {
        counts.setRejectedChunkCount(counts.getRejectedChunkCount() + chunkCount);
        if (counts.getRejectedDocumentsCount() < StoreMethods.MAX_REJECTED_DOCUMENT_COUNT) {
            counts.addRejectedDocumentsBuilder().setDocumentKey(documentKey).setChunkCount(chunkCount);
        }
    }

    public void addCheckedDocument() {
        counts.setCheckedDocumentCount(counts.getCheckedDocumentCount() + 1);
    }

    /** Returns a response with the counts and examples so far. */
    public VerifyReplicaResponse.Builder toResponse() {
        return VerifyReplicaResponse.newBuilder().setCounts(counts).addAllExamples(examples);
    }

    private void addExample(String kind, ByteString documentKey, String detail) {
        if (examples.size() < MAX_EXAMPLE_COUNT) {
            examples.add(kind + ": documentKey=" + KeyRanges.formatKey(documentKey) + " " + detail);
        }
    }
}
