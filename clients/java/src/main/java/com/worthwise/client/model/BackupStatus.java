package com.worthwise.client.model;

import org.jspecify.annotations.Nullable;

/**
 * The state of the continuous backup. Times are in ISO 8601, and null without a restore point.
 *
 * @param state {@code disabled}, {@code starting}, {@code running}, {@code failing} or {@code foreign}
 * @param lagMs the age of the oldest acknowledged write that the backup can lack
 * @param sizeBytes the size of the objects of the newest restore point
 */
public record BackupStatus(
        String state,
        @Nullable String url,
        String detail,
        @Nullable String oldestTime,
        @Nullable String newestTime,
        long lagMs,
        long vectorLagMs,
        long sizeBytes) {}
