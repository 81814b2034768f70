package com.worthwise.testkit.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One workspace: its documents and its deletions. */
public final class WorkspaceHistory {
    private static final long ACK_SAMPLE_INTERVAL_NANOS = 100_000_000;

    final WriteSequence deletions = new WriteSequence();
    long latestObservedVersion;

    private final String id;
    private final List<DocumentHistory> documents = new ArrayList<>();
    private final NavigableMap<Long, Long> sampledAckNanosByVersion = new TreeMap<>();

    public WorkspaceHistory(String id) {
        this.id = id;
    }

    public String getId() {
        return id;
    }

    /** Returns the highest version that a client has seen. */
    public long getLatestObservedVersion() {
        return latestObservedVersion;
    }

    /** Adds a document that has not been written yet. */
    public DocumentHistory addDocument() {
        DocumentHistory document = new DocumentHistory(this, documents.size());
        documents.add(document);
        return document;
    }

    public List<DocumentHistory> getDocuments() {
        return Collections.unmodifiableList(documents);
    }

    /** Returns how long before {@code nowNanos} a version in (afterVersion, throughVersion] was acknowledged, or 0. */
    public long getAckAgeNanos(long afterVersion, long throughVersion, long nowNanos) {
        Map.Entry<Long, Long> ack = sampledAckNanosByVersion.higherEntry(afterVersion);
        return ack == null || ack.getKey() > throughVersion ? 0 : nowNanos - ack.getValue();
    }

    void recordAck(long version, long nowNanos) {
        Map.Entry<Long, Long> last = sampledAckNanosByVersion.lastEntry();
        if (last == null || nowNanos - last.getValue() >= ACK_SAMPLE_INTERVAL_NANOS) {
            sampledAckNanosByVersion.putIfAbsent(version, nowNanos);
        }
    }

    @Override
    public String toString() {
        return id;
    }
}
