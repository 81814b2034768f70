package com.worthwise.backup.job;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.backup.bucket.ClockHistory;
import com.worthwise.protocol.message.BackupPeerReport;
import com.worthwise.protocol.message.BackupProgress;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the log nodes know of the backup without the bucket. Each one with {@code backup.url} reports its URL and its wall clock
 * to the controller's leader, and gets the {@link BackupProgress}. So neither the leader's own settings and clock, nor an
 * election during an outage of the bucket, can hide a backup that has stopped. Thread-safe.
 */
public final class BackupPeers {
    public static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
    /** A leader has heard from every running peer after this time. */
    public static final Duration REPORT_LIFETIME = Duration.ofSeconds(7);

    private static final Logger LOGGER = LoggerFactory.getLogger(BackupPeers.class);
    private static final String PATH = "backup-progress";
    /** After a restart, the lag can be too high by this much until the bucket or a peer has responded. */
    private static final long SAVE_INTERVAL_MILLIS = 60_000;

    private static final long CLOCK_SAMPLE_LIFETIME_MILLIS = 60_000;

    private final NodeEnvironment environment;
    private final Clock clock;
    private final String url;
    private final Map<String, Peer> peersByAddress = new TreeMap<>();
    private BackupProgress progress;
    private BackupProgress savedProgress = BackupProgress.getDefaultInstance();
    private long saveMillis;
    private boolean saving;
    private boolean hasWrongClock;

    private record Peer(BackupPeerReport report, long receivedMillis, ClockSample clock) {}

    /** {@code offsetMillis} is a peer's wall clock minus this node's monotonic one. The delay of a report lowers it. */
    private record ClockSample(long offsetMillis, long receivedMillis) {
        /** Returns this sample if {@code next} is probably only a delayed one. */
        ClockSample selectSample(ClockSample next) {
            long delayMillis = offsetMillis - next.offsetMillis;
            return delayMillis > 0
                            && delayMillis < REPORT_LIFETIME.toMillis()
                            && next.receivedMillis - receivedMillis < CLOCK_SAMPLE_LIFETIME_MILLIS
                    ? this
                    : next;
        }
    }

    BackupPeers(NodeEnvironment environment, Optional<URI> url) {
        this.environment = environment;
        this.url = url.map(URI::toString).orElse("");
        clock = environment.getClock();
        progress = BackupProgress.newBuilder()
                .setUrl(this.url)
                .setCompleteMillis(clock.getWallClockMillis())
                .setVectorCompleteMillis(clock.getWallClockMillis())
                .build();
    }

    /** Blocks on the disk. */
    public void loadProgress() {
        try {
            adoptProgress(BackupProgress.parseFrom(
                    environment.getDisk().readRecord(PATH).orElse(new byte[0])));
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn("cannot read the progress of the backup: {}", e.getMessage());
        }
    }

    public synchronized BackupPeerReport createReport() {
        return BackupPeerReport.newBuilder()
                .setAddress(environment.getAddress())
                .setWallClockMillis(clock.getWallClockMillis())
                .setProgress(progress)
                .build();
    }

    /** Returns the response to {@code report}. */
    public synchronized BackupProgress recordReport(BackupPeerReport report) {
        long nowMillis = clock.getMonotonicMillis();
        ClockSample sample = new ClockSample(report.getWallClockMillis() - nowMillis, nowMillis);
        peersByAddress.compute(
                report.getAddress(),
                (_, known) -> new Peer(
                        report,
                        nowMillis,
                        known == null ? sample : known.clock().selectSample(sample)));
        adoptProgress(report.getProgress());
        return progress;
    }

    public synchronized void adoptProgress(BackupProgress other) {
        if (other.getUrl().equals(url) && other.getRevision() > progress.getRevision()) {
            progress = other;
            saveProgressIfDue();
        }
    }

    public synchronized void updateProgress(Consumer<BackupProgress.Builder> update) {
        BackupProgress.Builder updated = progress.toBuilder().setRevision(progress.getRevision() + 1);
        update.accept(updated);
        adoptProgress(updated.build());
    }

    /** Returns this node's progress. Without {@code backup.url} it is that of a peer, or has an empty URL. */
    public synchronized BackupProgress getProgress() {
        return !url.isEmpty()
                ? progress
                : listPeers().stream()
                        .map(peer -> peer.report().getProgress())
                        .max(Comparator.comparingLong(BackupProgress::getRevision))
                        .orElse(progress);
    }

    /** Returns a message if a peer has another {@code backup.url} than this node, and otherwise an empty string. */
    public synchronized String describeDisagreement() {
        return listPeers().stream()
                .map(Peer::report)
                .filter(report -> !report.getProgress().getUrl().equals(url))
                .findFirst()
                .map(report -> "node " + report.getAddress() + " has backup.url="
                        + report.getProgress().getUrl()
                        + ", but the controller's leader " + environment.getAddress() + " has "
                        + (url.isEmpty() ? "none" : url) + ". Give every node the same backup settings")
                .orElse("");
    }

    /** Returns this node's wall clock, or the median of the log nodes' if most of them contradict it. */
    public synchronized long getWallClockMillis() {
        long ownMillis = clock.getWallClockMillis();
        long nowMillis = clock.getMonotonicMillis();
        long[] times = LongStream.concat(
                        LongStream.of(ownMillis),
                        listPeers().stream().mapToLong(peer -> peer.clock().offsetMillis() + nowMillis))
                .sorted()
                .toArray();
        long medianMillis = Math.clamp(ownMillis, times[(times.length - 1) / 2], times[times.length / 2]);
        boolean differs = Math.abs(medianMillis - ownMillis) > ClockHistory.TOLERANCE_MILLIS;
        if (differs && !hasWrongClock) {
            LOGGER.warn(
                    "the backup uses the wall clock of the other log nodes: this node's differs by offsetMillis={}",
                    ownMillis - medianMillis);
        }
        hasWrongClock = differs;
        return differs ? medianMillis : ownMillis;
    }

    private Collection<Peer> listPeers() {
        long minMillis = clock.getMonotonicMillis() - REPORT_LIFETIME.toMillis();
        peersByAddress.values().removeIf(peer -> peer.receivedMillis() < minMillis);
        return peersByAddress.values();
    }

    private void saveProgressIfDue() {
        boolean hasChangedState = savedProgress.getRevision() == 0
                || (savedProgress.getSequence() == 0) != (progress.getSequence() == 0)
                || savedProgress.getFailure().isEmpty() != progress.getFailure().isEmpty();
        if (saving || (!hasChangedState && clock.getMonotonicMillis() < saveMillis + SAVE_INTERVAL_MILLIS)) {
            return;
        }
        saving = true;
        savedProgress = progress;
        saveMillis = clock.getMonotonicMillis();
        byte[] content = progress.toByteArray();
        environment.getBackgroundExecutor().execute(() -> writeProgress(content));
    }

    private void writeProgress(byte[] content) {
        try {
            environment.getDisk().writeRecord(PATH, content);
        } catch (DiskException e) {
            LOGGER.warn("cannot save the progress of the backup: {}", e.getMessage());
        }
        synchronized (this) {
            saving = false;
        }
    }
}
