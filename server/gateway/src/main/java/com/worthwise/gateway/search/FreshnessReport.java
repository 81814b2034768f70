package com.worthwise.gateway.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.Freshness;
import java.io.IOException;
import java.util.List;

/** The {@code freshness} object of the API. */
public record FreshnessReport(
        long committedVersion,
        long searchableVersion,
        long lagMillis,
        long rejectedChunkCount,
        boolean lagIsLowerBound) {
    /**
     * Combines the {@code limits} of the replicas that a response depends on.
     *
     * @param logTimeMillis the partition's log time now
     * @param check the latest version check, whose creation time of the workspace bounds the lag of a replica that is silent or has applied nothing
     */
    static FreshnessReport combineLimits(
            long committedVersion, long logTimeMillis, CheckVersionsResponse check, List<Freshness> limits) {
        long searchableVersion = committedVersion;
        long lagMillis = 0;
        long rejectedChunkCount = 0;
        boolean lagIsLowerBound = false;
        for (Freshness limit : limits) {
            rejectedChunkCount += limit.getRejectedChunkCount();
            if (limit.getVersion() < committedVersion) {
                searchableVersion = Math.min(searchableVersion, limit.getVersion());
                long changeLogTimeMillis = Math.max(check.getMinChangeLogTimeMillis(), limit.getLogTimeMillis());
                lagMillis = Math.max(lagMillis, Math.max(1, logTimeMillis - changeLogTimeMillis));
                lagIsLowerBound |= Math.max(1, changeLogTimeMillis) <= check.getDowntimeLogTimeMillis();
            }
        }
        return new FreshnessReport(committedVersion, searchableVersion, lagMillis, rejectedChunkCount, lagIsLowerBound);
    }

    public void writeField(JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("freshness");
        json.writeNumberField("committed_version", committedVersion);
        json.writeNumberField("searchable_version", searchableVersion);
        json.writeNumberField("lag_ms", lagMillis);
        json.writeBooleanField("lag_is_lower_bound", lagIsLowerBound);
        json.writeNumberField("rejected_chunk_count", rejectedChunkCount);
        json.writeEndObject();
    }
}
