package com.worthwise.client;

import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.Problem;
import java.util.HashMap;
import java.util.Map;

/**
 * The documents with an operation that may still apply. It would undo a later operation, unless both have a source
 * version.
 */
final class UnsettledDocuments {
    private static final BatchResult REFUSAL = BatchResult.ofProblem(new Problem(
            424,
            "earlier_outcome_unknown",
            "not applied, because an earlier operation on the document has an unknown outcome and could undo this one;"
                    + " operations with a source_version are safe in any order",
            false,
            null));

    /** The value is true if all such operations of the document have a source version. */
    private final Map<BatchEntry.DocumentKey, Boolean> versionedByKey = new HashMap<>();

    void addIfUnsettled(BatchEntry entry) {
        if (entry.mayApplyLater) {
            versionedByKey.merge(entry.key, entry.hasSourceVersion, Boolean::logicalAnd);
        }
    }

    /** Returns true, after giving {@code entry} its result, if an operation added earlier could undo it. */
    boolean refuseIfUnsafe(BatchEntry entry) {
        Boolean versioned = versionedByKey.get(entry.key);
        if (versioned == null || (versioned && entry.hasSourceVersion)) {
            return false;
        }
        if (!entry.mayHaveApplied) {
            entry.result = REFUSAL;
        }
        return true;
    }
}
