package com.worthwise.gateway.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.worthwise.protocol.message.Freshness;
import java.io.IOException;
import java.util.List;

/** The {@code freshness} object of the API. */
public record FreshnessReport(long committedVersion, long searchableVersion, long lagMillis, long rejectedChunkCount) {
    /**
     * Combines the {@code limits} of the replicas that a response depends on.
     *
     * @param logTimeMillis the partition's log time now
     * @param minChangeLogTimeMillis bounds the lag of a replica that is silent or has applied nothing
     */
    static FreshnessReport combineLimits(
            long committedVersion, long logTimeMillis, long minChangeLogTimeMillis, List<Freshness> limits) {
        long searchableVersion = committedVersion;
        long lagMillis = 0;
        long rejectedChunkCount = 0;
        for (Freshness limit : limits) {
            rejectedChunkCount += limit.getRejectedChunkCount();
            if (limit.getVersion() < committedVersion) {
                searchableVersion = Math.min(searchableVersion, limit.getVersion());
                lagMillis = Math.max(
                        lagMillis,
                        Math.max(1, logTimeMillis - Math.max(minChangeLogTimeMillis, limit.getLogTimeMillis())));
            }
        }
        return new FreshnessReport(committedVersion, searchableVersion, lagMillis, rejectedChunkCount);
    }

    public void writeField(JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("freshness");
        json.writeNumberField("committed_version", committedVersion);
        json.writeNumberField("searchable_version", searchableVersion);
        json.writeNumberField("lag_ms", lagMillis);
        json.writeNumberField("rejected_chunk_count", rejectedChunkCount);
        json.writeEndObject();
    }
}
