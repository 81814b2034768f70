package com.worthwise.cli.transfer;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The documents whose readers were in a line that failed. A later line without readers would make them public. Thread-safe. */
final class UnappliedReaders {
    private final Map<List<String>, String> locationsByDocument = new ConcurrentHashMap<>();

    void addFailedLine(String workspaceId, String documentId, String location) {
        locationsByDocument.put(List.of(workspaceId, documentId), location);
    }

    void recordAcceptedLine(ImportRecord.OfDocument record) {
        if (record.document().readers() != null) {
            locationsByDocument.remove(
                    List.of(record.workspaceId(), record.document().documentId()));
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code record} relies on the readers of a failed line. */
    void checkRecord(ImportRecord.OfDocument record) {
        List<String> key = List.of(record.workspaceId(), record.document().documentId());
        String location = locationsByDocument.get(key);
        if (record.document().readers() == null
                && location != null
                && !record.document().deleted()) {
            throw new IllegalArgumentException(
                    "not imported, because it has no \"readers\", and those of " + location + " were not applied");
        }
    }
}
