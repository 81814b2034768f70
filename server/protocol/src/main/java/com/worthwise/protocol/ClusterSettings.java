package com.worthwise.protocol;

import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;
import com.worthwise.runtime.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings that more than one role reads. */
public final class ClusterSettings {
    public static final Setting<Long> COPY_BYTES_PER_SECOND = Setting.ofSize(
            "copy.max_bytes_per_second",
            "0",
            "Rate at which a node sends files, receives files, or copies the rows of one role, for splits, moves and repairs. 0: at least 16MiB, and up to 2GiB while it does not slow reads.");

    public static final Setting<Long> MIN_FILE_COPY_BYTES = Setting.ofSize(
            "copy.min_file_copy_size",
            "16MiB",
            "Size from which a moved or repaired replica is copied as files. A smaller one, or a part of a split, is copied row by row.");

    public static final Setting<Integer> RECOVERY_BUSY_PERCENT = Setting.ofInteger(
            "recovery.max_busy_percent",
            150,
            1,
            1_000_000,
            "Time that the store replicas of a node, or its log replicas, spend on the backlog of an outage, as a percentage of one thread. New writes do not count. Unless it is set, store replicas also use the idle CPU. A higher value restores redundancy sooner, and slows requests meanwhile.");

    public static final Setting<Duration> ERASURE_MAX_DELAY = Setting.ofDuration(
            "erasure.max_delay",
            "24h",
            "Time within which deleted and replaced content leaves the files of a running node. The node rewrites each replica that has changed once or twice in this time.");

    public static final List<Setting<?>> ALL =
            List.of(ERASURE_MAX_DELAY, COPY_BYTES_PER_SECOND, MIN_FILE_COPY_BYTES, RECOVERY_BUSY_PERCENT);

    private static final long MIN_AUTOMATIC_COPY_BYTES_PER_SECOND = 64 << 20;

    private ClusterSettings() {}

    /** Returns a throttle whose unit is a byte. */
    public static Throttle createCopyThrottle(NodeEnvironment environment) {
        long bytesPerSecond = environment.getSettings().get(COPY_BYTES_PER_SECOND);
        return new Throttle(
                environment.getClock(), bytesPerSecond == 0 ? MIN_AUTOMATIC_COPY_BYTES_PER_SECOND : bytesPerSecond);
    }

    /** Returns a throttle whose unit is a nanosecond of wall time, so a recovery slows down on a busy machine. */
    public static Throttle createRecoveryThrottle(NodeEnvironment environment) {
        return new Throttle(environment.getClock(), environment.getSettings().get(RECOVERY_BUSY_PERCENT) * 10_000_000L);
    }
}
