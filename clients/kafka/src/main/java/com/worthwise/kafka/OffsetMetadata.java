package com.worthwise.kafka;

import com.worthwise.kafka.ReplayTracker.Watermark;
import java.util.Base64;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a committed offset tells the task that takes over.
 *
 * @param restrictedOffset each record below it is finished, or its page is restricted. It is 0 unless it exceeds the committed offset
 * @param waitingWorkspaces the {@link DeferredRecords#getWorkspaceBit} of each unfinished record below {@code restrictedOffset}
 */
record OffsetMetadata(
        FinishedRanges finishedRanges,
        long restrictedOffset,
        BitSet waitingWorkspaces,
        @Nullable Watermark watermark) {
    static final OffsetMetadata NONE = new OffsetMetadata(FinishedRanges.NONE, 0, new BitSet(), null);

    /** The whole metadata of a partition that has lost records. An operator who sets the offset removes it. */
    static final String TRUNCATED = "truncated";

    private static final Pattern FORMAT = Pattern.compile("(?<ranges>[^;]*+)"
            + "(?:;restricted:(?<restricted>\\d{1,18});waiting:(?<waiting>(?:[\\w-]{4})*+(?:[\\w-]{2,3})?))?"
            + "(?:;watermark:(?<time>\\d{1,18})@(?<offset>\\d{1,18}))?");

    /** Returns {@link #NONE} for metadata that {@link #formatMetadata} has not written. */
    static OffsetMetadata parseMetadata(String metadata) {
        Matcher matcher = FORMAT.matcher(metadata);
        if (!matcher.matches()) {
            return NONE;
        }
        boolean isRestricted = matcher.group("restricted") != null;
        return new OffsetMetadata(
                FinishedRanges.parseMetadata(matcher.group("ranges")),
                isRestricted ? Long.parseLong(matcher.group("restricted")) : 0,
                BitSet.valueOf(Base64.getUrlDecoder().decode(isRestricted ? matcher.group("waiting") : "")),
                matcher.group("time") == null
                        ? null
                        : new Watermark(
                                Long.parseLong(matcher.group("time")), Long.parseLong(matcher.group("offset"))));
    }

    String formatMetadata() {
        StringBuilder metadata = new StringBuilder(finishedRanges.formatMetadata());
        if (restrictedOffset > 0) {
            metadata.append(";restricted:")
                    .append(restrictedOffset)
                    .append(";waiting:")
                    .append(Base64.getUrlEncoder().withoutPadding().encodeToString(waitingWorkspaces.toByteArray()));
        }
        if (watermark != null && watermark.sourceTimeMillis() >= 0) {
            metadata.append(";watermark:")
                    .append(watermark.sourceTimeMillis())
                    .append('@')
                    .append(watermark.offset());
        }
        return metadata.toString();
    }
}
