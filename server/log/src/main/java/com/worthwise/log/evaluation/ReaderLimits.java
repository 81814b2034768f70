package com.worthwise.log.evaluation;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.LostSources;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.log.rows.SourceOrder.Field;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.ReaderLimit;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.Restriction;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The restrictions that a row remembers. Each narrows the readers of every write with a lower source version. */
final class ReaderLimits {
    /** Bounds the row. Above it the two oldest are merged, which can only remove readers. */
    private static final int MAX_LIMIT_COUNT = 4;

    private ReaderLimits() {}

    /** Returns the limits of {@code stored} if {@code operation} applies. */
    static List<ReaderLimit> listLimitsAfter(WriteOperation operation, DocumentRow stored) {
        if (operation.getRestore().getReplacesSources()) {
            return operation.getRestore().getReaderLimitsList();
        }
        if (operation.hasRestriction()) {
            return addRestriction(operation, stored);
        }
        // A write without a source version follows only the stored ones, which are below every limit.
        List<ReaderLimit> limits = isOrdered(operation)
                        && SourceOrder.selectFields(operation, stored).contains(Field.READERS)
                ? listLaterLimits(operation, stored)
                : stored.getReaderLimitsList();
        for (ReaderLimit limit : operation.getRestore().getReaderLimitsList()) {
            limits = addLimit(limits, limit, stored);
        }
        return limits;
    }

    /** Returns {@code operation} with the readers that it sets in {@code stored}. A restore is never narrowed. */
    static WriteOperation limitWrite(WriteOperation operation, DocumentRow stored) {
        List<ReaderLimit> limits = listLaterLimits(operation, stored);
        if (limits.isEmpty() || operation.hasRestore()) {
            return operation;
        }
        WriteOperation.Builder limited = operation.toBuilder();
        if (operation.getPut().hasReaders()) {
            limited.getPutBuilder().setReaders(applyLimits(operation.getPut().getReaders(), limits));
        } else if (operation.getPatch().hasReaders()) {
            limited.getPatchBuilder()
                    .setReaders(applyLimits(operation.getPatch().getReaders(), limits));
        }
        return limited.build();
    }

    /** Returns true if {@code operation} is a restore that would undo a later restriction of {@code stored}. */
    static boolean exceedsLimits(WriteOperation operation, DocumentRow stored) {
        PutDocument record =
                operation.hasPut() ? operation.getPut() : operation.getRestore().getTombstone();
        return operation.hasRestore()
                && record.hasReaders()
                && !applyLimits(record.getReaders(), listLaterLimits(operation, stored))
                        .equals(record.getReaders());
    }

    /** A restriction with {@code if_version} concerns only that version. */
    private static List<ReaderLimit> addRestriction(WriteOperation operation, DocumentRow stored) {
        Restriction restriction = operation.getRestriction();
        ReaderLimit added = ReaderLimit.newBuilder()
                .setSourceVersion(restriction.getSourceVersion())
                .setReaders(operation.getPatch().getReaders())
                .build();
        return !restriction.hasSourceVersion() || operation.hasIfVersion()
                ? stored.getReaderLimitsList()
                : addLimit(stored.getReaderLimitsList(), added, stored);
    }

    private static List<ReaderLimit> addLimit(List<ReaderLimit> known, ReaderLimit added, DocumentRow stored) {
        if (LostSources.hasLostSources(stored)
                || added.getSourceVersion() <= SourceOrder.getSourceVersion(stored, Field.READERS)
                || known.stream().anyMatch(limit -> impliesLimit(limit, added))) {
            return known;
        }
        List<ReaderLimit> limits = new ArrayList<>(known);
        limits.removeIf(limit -> impliesLimit(added, limit));
        limits.add(added);
        limits.sort(Comparator.comparingLong(ReaderLimit::getSourceVersion));
        if (limits.size() > MAX_LIMIT_COUNT) {
            ReaderLimit oldest = limits.removeFirst();
            ReaderLimit next = limits.getFirst();
            limits.set(
                    0,
                    next.toBuilder()
                            .setReaders(applyLimits(next.getReaders(), List.of(oldest)))
                            .build());
        }
        return limits;
    }

    private static boolean impliesLimit(ReaderLimit limit, ReaderLimit other) {
        return limit.getSourceVersion() >= other.getSourceVersion()
                && applyLimits(limit.getReaders(), List.of(other)).equals(limit.getReaders());
    }

    /** No restriction narrows a write without a source version, or an overwriting restore. */
    private static boolean isOrdered(WriteOperation operation) {
        Restore restore = operation.getRestore();
        return restore.getSourcesCount() > 0 ? !restore.getOverwrite() : operation.hasSourceVersion();
    }

    private static List<ReaderLimit> listLaterLimits(WriteOperation operation, DocumentRow stored) {
        if (stored.getReaderLimitsCount() == 0 || !isOrdered(operation)) {
            return List.of();
        }
        long sourceVersion = operation.hasRestore()
                ? operation.getRestore().getSources(Field.READERS.ordinal()).getSourceVersion()
                : operation.getSourceVersion();
        return stored.getReaderLimitsList().stream()
                .filter(limit -> limit.getSourceVersion() > sourceVersion)
                .toList();
    }

    private static StringList applyLimits(StringList readers, List<ReaderLimit> limits) {
        StringList narrowed = readers;
        for (ReaderLimit limit : limits) {
            narrowed = ReaderRestrictions.narrowReaders(narrowed, limit.getReaders());
        }
        return narrowed;
    }
}
