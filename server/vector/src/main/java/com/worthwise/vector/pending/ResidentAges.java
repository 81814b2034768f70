package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;

/**
 * The oldest age among many resident documents of one workspace, which every commit needs. A heap entry is a lower bound, and is
 * corrected only when it reaches the top. So only a new document or a lower age has to be added.
 */
final class ResidentAges {
    private record Entry(long value, PendingDocument document) {}

    private final Map<ByteString, PendingDocument> residentDocuments;
    private final LazyHeap versions = new LazyHeap(PendingAge::version);
    private final LazyHeap logTimes = new LazyHeap(PendingAge::logTimeMillis);

    /** {@code residentDocuments} is the workspace's own map, which keeps changing. */
    ResidentAges(Map<ByteString, PendingDocument> residentDocuments) {
        this.residentDocuments = residentDocuments;
        residentDocuments.values().forEach(this::addDocument);
    }

    void addDocument(PendingDocument document) {
        versions.addDocument(document);
        logTimes.addDocument(document);
    }

    /** Returns true if most entries are obsolete, which happens behind a document that stays pending. */
    boolean isMostlyObsolete() {
        return Math.max(versions.entries.size(), logTimes.entries.size()) > 2 * residentDocuments.size();
    }

    PendingAge findOldestAge() {
        return new PendingAge(versions.findMinValue(), logTimes.findMinValue());
    }

    private final class LazyHeap {
        final PriorityQueue<Entry> entries = new PriorityQueue<>(Comparator.comparingLong(Entry::value));
        private final ToLongFunction<PendingAge> field;

        LazyHeap(ToLongFunction<PendingAge> field) {
            this.field = field;
        }

        void addDocument(PendingDocument document) {
            entries.add(new Entry(field.applyAsLong(document.age), document));
        }

        long findMinValue() {
            for (Entry top = entries.peek(); top != null; top = entries.peek()) {
                PendingDocument document = top.document();
                boolean resident = document.equals(residentDocuments.get(document.getKey()));
                if (resident && field.applyAsLong(document.age) == top.value()) {
                    return top.value();
                }
                entries.remove();
                if (resident) {
                    addDocument(document);
                }
            }
            return field.applyAsLong(PendingAge.NONE);
        }
    }
}
