package com.worthwise.gateway.http;

import com.worthwise.protocol.message.SearchDurations;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The phases of the last finished attempt of a search, which can have run on another node. Thread-safe. */
public final class RequestTiming {
    private volatile @Nullable SearchDurations durations;
    private volatile boolean waitsForVersion;

    public void setDurations(SearchDurations durations) {
        this.durations = durations;
    }

    public @Nullable SearchDurations getDurations() {
        return durations;
    }

    /** Records that the search has a {@code min_version}, so that its duration can be that of a store's lag. */
    public void markVersionWait() {
        waitsForVersion = true;
    }

    public boolean waitsForVersion() {
        return waitsForVersion;
    }

    public long getEmbedNanos() {
        SearchDurations phases = durations;
        return phases == null ? 0 : TimeUnit.MICROSECONDS.toNanos(phases.getEmbedMicros());
    }

    /**
     * Returns the value of {@code Server-Timing}. The phase {@code queue} is all of
     * {@code totalNanos} outside the other phases, so the durations add up.
     */
    public String formatHeader(long totalNanos) {
        SearchDurations phases = Objects.requireNonNullElse(durations, SearchDurations.getDefaultInstance());
        long phaseMicros =
                phases.getEmbedMicros() + phases.getScanMicros() + phases.getCheckMicros() + phases.getJoinMicros();
        StringBuilder header = new StringBuilder(96);
        appendPhase(header, "queue;dur=", Math.max(0, TimeUnit.NANOSECONDS.toMicros(totalNanos) - phaseMicros));
        appendPhase(header, ", embed;dur=", phases.getEmbedMicros());
        appendPhase(header, ", scan;dur=", phases.getScanMicros());
        appendPhase(header, ", check;dur=", phases.getCheckMicros());
        appendPhase(header, ", join;dur=", phases.getJoinMicros());
        return header.toString();
    }

    /** Appends milliseconds with two decimals. A formatter would cost more than the rest of the header. */
    private static void appendPhase(StringBuilder header, String prefix, long micros) {
        header.append(prefix)
                .append(micros / 1000)
                .append('.')
                .append(micros / 100 % 10)
                .append(micros / 10 % 10);
    }
}
