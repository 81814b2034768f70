package com.worthwise.cli.transfer;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The documents whose readers were in a line that failed. A later line without readers would make them public. Thread-safe. */
final class UnappliedReaders {
    private final Map<List<String>, FailedLine> linesByDocument = new ConcurrentHashMap<>();

    private record FailedLine(String location, long sourceVersion) {}

    /** {@code sourceVersion} is null if the line has none that is valid. */
    void addFailedLine(String workspaceId, String documentId, String location, @Nullable Long sourceVersion) {
        linesByDocument.merge(
                List.of(workspaceId, documentId),
                new FailedLine(location, resolveSourceVersion(sourceVersion)),
                (earlier, later) -> later.sourceVersion() >= earlier.sourceVersion() ? later : earlier);
    }

    void addFailedRecord(ImportRecord.OfDocument record) {
        addFailedLine(
                record.workspaceId(),
                record.document().documentId(),
                record.location(),
                record.document().sourceVersion());
    }

    /** Removes the failed line whose readers {@code record} would have replaced. */
    void recordAcceptedLine(ImportRecord.OfDocument record) {
        if (record.document().readers() != null) {
            long sourceVersion = resolveSourceVersion(record.document().sourceVersion());
            linesByDocument.computeIfPresent(
                    List.of(record.workspaceId(), record.document().documentId()),
                    (_, line) -> sourceVersion >= line.sourceVersion() ? null : line);
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code record} relies on the readers of a failed line. */
    void checkRecord(ImportRecord.OfDocument record) {
        List<String> key = List.of(record.workspaceId(), record.document().documentId());
        FailedLine line = linesByDocument.get(key);
        if (record.document().readers() == null
                && line != null
                && !record.document().deleted()) {
            throw new IllegalArgumentException("not imported, because it has no \"readers\", and those of "
                    + line.location() + " were not applied");
        }
    }

    /** A line without a source version always applies. */
    private static long resolveSourceVersion(@Nullable Long sourceVersion) {
        return sourceVersion == null ? Long.MAX_VALUE : sourceVersion;
    }
}
