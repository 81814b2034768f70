package com.worthwise.routing.erasure;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ErasureRecord;
import com.worthwise.protocol.message.ErasureRequest;
import com.worthwise.protocol.message.ErasureStatus;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.health.ProblemKind;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.timing.IntervalLimiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases removed content from the files of a node: often enough for {@code erasure.max_delay}, which needs no
 * controller, and whenever a heartbeat response requests it. Add it as the last participant, so that its status covers
 * every replica of the same heartbeat.
 */
public final class NodeEraser implements ControllerLink.Participant {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeEraser.class);
    private static final String RECORD_PATH = "erasure";
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final long WAIT_LOG_INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();

    private static final int PERIODIC_CONCURRENCY = 2;
    private static final int REQUESTED_CONCURRENCY = 4;

    private final NodeEnvironment environment;
    private final Supplier<List<ErasureTarget>> targetSource;
    private final EventLoop loop;
    private final Counter completedPasses;
    private final ErasureAges ages;
    private final long maxDelayMillis;
    private final long waitLogIntervalMillis;
    private final IntervalLimiter waitLogLimiter;
    /** Keeps the nodes that hold the replicas of one shard from erasing at the same time. */
    private final long jitterMillis;

    private volatile ErasureRecord record;
    private volatile @Nullable RequestedPass requested;
    private volatile Optional<String> blockedReason = Optional.empty();
    private @Nullable ErasurePass periodicPass;

    /** The age of the periodic pass when it last repeated its erasures, or 0. */
    private long repeatElapsedMillis;

    private @Nullable ErasurePass receiptPass;
    private ReceivedReplicas receivedReplicas;
    private volatile long receivedErasedBeforeMillis = Long.MAX_VALUE;
    private boolean exportsCancelled;

    private record RequestedPass(String operationId, ErasurePass pass) {}

    /** {@code targetSource} returns the current targets in a stable order, on any thread. */
    public NodeEraser(NodeEnvironment environment, Supplier<List<ErasureTarget>> targetSource) {
        this.environment = environment;
        this.targetSource = targetSource;
        loop = environment.createEventLoop("erasure");
        completedPasses = Counter.builder("worthwise.erasure.passes")
                .description("Completed erasures of all replicas of the node")
                .register(environment.getMeterRegistry());
        ages = ErasureAges.fromSettings(environment.getSettings());
        maxDelayMillis = ages.maxDelayMillis();
        receivedReplicas = new ReceivedReplicas(ages, List.of(), 0, 0);
        waitLogIntervalMillis = Math.min(WAIT_LOG_INTERVAL_MILLIS, maxDelayMillis / 8);
        waitLogLimiter = new IntervalLimiter(waitLogIntervalMillis);
        jitterMillis = environment.createRandom().nextLong(maxDelayMillis / 12 + 1);
        record = ErasureRecord.newBuilder()
                .setStartWallClockMillis(environment.getClock().getWallClockMillis())
                .build();
    }

    /** Reads the record of the last pass, which blocks on the disk, and starts the timer. */
    public void start() {
        loadRecord();
        receivedReplicas =
                new ReceivedReplicas(ages, targetSource.get(), record.getReceiptWallClockMillis(), getNowMillis());
        Gauge.builder("worthwise.erasure.overdue.seconds", () -> getOverdueMillis() / 1000.0)
                .description("Time by which the node's last complete erasure is older than erasure.max_delay")
                .register(environment.getMeterRegistry());
        loop.scheduleRepeatedly(CHECK_INTERVAL, () -> {
            receivedReplicas.updateTargets(targetSource.get(), getNowMillis());
            if (environment.getDisk().getClusterVersion().isActive(ErasureAges.CLUSTER_VERSION)) {
                receivedReplicas.assumeErasureTimes(record.getStartWallClockMillis());
            }
            advanceRequestedPass();
            advancePeriodicPass();
            advanceReceiptPass();
            receivedReplicas.cancelExpiringCopies(getNowMillis());
            cancelExpiringExports();
            logWaitReason();
            updateBlockedReason();
        });
    }

    public void stop() {
        loop.close();
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        ErasureStatus.Builder status = heartbeat.getErasureBuilder().setOperationId(record.getOperationId());
        RequestedPass current = requested;
        if (current != null) {
            status.setConfirmed(current.operationId().equals(status.getOperationId())
                            && current.pass().isComplete())
                    .setWaitReason(current.pass().getWaitReason())
                    .setProgress(current.pass().getProgress());
        }
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        if (response.hasErasure() || requested != null) {
            loop.execute(() -> handleRequest(response.getErasure()));
        }
    }

    /** Returns a problem while a pass cannot erase a replica. Thread-safe. */
    public Optional<NodeProblem> findBlockedErasure() {
        return blockedReason.map(ProblemKind.ERASURE_BLOCKED::createNodeProblem);
    }

    /** Returns a problem once the last complete erasure is older than {@code erasure.max_delay}. Thread-safe. */
    public Optional<NodeProblem> findOverdueErasure() {
        long overdueMillis = getOverdueMillis();
        return overdueMillis == 0
                ? Optional.empty()
                : Optional.of(ProblemKind.ERASURE_OVERDUE.createNodeProblem(
                        "the erasure is " + overdueMillis / 1000 + " s later than erasure.max_delay allows"));
    }

    private void handleRequest(ErasureRequest request) {
        RequestedPass current = requested;
        if (current != null) {
            if (current.operationId().equals(request.getOperationId())) {
                return;
            }
            current.pass().cancelPass();
        }
        requested = request.getOperationId().isEmpty()
                ? null
                : new RequestedPass(
                        request.getOperationId(),
                        createPass(
                                targetSource,
                                Keys.getPrefixRange(request.getWorkspaceKey()),
                                REQUESTED_CONCURRENCY,
                                _ -> true));
        advanceRequestedPass();
    }

    private void advanceRequestedPass() {
        RequestedPass current = requested;
        if (current != null) {
            current.pass().startErasures();
            if (!current.operationId().equals(record.getOperationId())
                    && current.pass().isComplete()) {
                recordCompletion(current.pass(), current.operationId());
            }
        }
    }

    private void advancePeriodicPass() {
        ErasurePass pass = periodicPass;
        if (pass == null) {
            // After the wall clock was set back, the true age is unknown.
            long ageMillis = getAgeMillis();
            if (ageMillis >= ages.computeIntervalMillis(record.getDurationMillis()) - jitterMillis
                    || ageMillis < -maxDelayMillis / 8) {
                ErasureSchedule schedule = new ErasureSchedule(
                        environment.getClock(),
                        environment.getBackgroundBudget(),
                        listPeriodicTargets(),
                        maxDelayMillis,
                        ageMillis < 0 ? 0 : maxDelayMillis - ageMillis);
                periodicPass = createPass(
                        this::listPeriodicTargets, KeyRanges.ALL_KEYS, PERIODIC_CONCURRENCY, schedule::tryStartErasure);
                repeatElapsedMillis = 0;
                periodicPass.startErasures();
            }
            return;
        }
        pass.startErasures();
        if (pass.isComplete()) {
            periodicPass = null;
            recordCompletion(pass, record.getOperationId());
        } else if (pass.isBlockedSince(getNowMillis() - maxDelayMillis / 4)) {
            if (getElapsedMillis(pass) - repeatElapsedMillis >= maxDelayMillis / 2) {
                LOGGER.warn("erasing the other replicas again beside an incomplete erasure: {}", pass.getWaitReason());
                repeatElapsedMillis = getElapsedMillis(pass);
                pass.repeatErasures();
            }
        } else if (ErasureSchedule.isLate(
                maxDelayMillis, getElapsedMillis(pass), pass.getProgress(), maxDelayMillis - getAgeMillis())) {
            pass.setMaxRunningCount(REQUESTED_CONCURRENCY);
            environment.reportLateWork();
        }
    }

    private void advanceReceiptPass() {
        if (receiptPass == null && receivedReplicas.hasDueTarget(getNowMillis())) {
            receiptPass = createPass(
                    () -> receivedReplicas.listDueTargets(getNowMillis()),
                    KeyRanges.ALL_KEYS,
                    PERIODIC_CONCURRENCY,
                    _ -> true);
        }
        if (receiptPass != null) {
            receiptPass.startErasures();
            boolean complete = receiptPass.isComplete();
            receivedReplicas.removeErasedTargets(receiptPass);
            if (complete) {
                receiptPass.cancelPass();
                receiptPass = null;
            }
        }
        receivedErasedBeforeMillis = receivedReplicas.findErasedBeforeMillis(_ -> true);
        long receiptMillis = receivedReplicas.findOldestReceiptMillis().orElse(0);
        if (receiptMillis != record.getReceiptWallClockMillis()) {
            record = record.toBuilder().setReceiptWallClockMillis(receiptMillis).build();
            saveRecord();
        }
    }

    /** Closes the exports of this node, once, when content that they can hold is about to miss its deadline. */
    private void cancelExpiringExports() {
        long erasedBeforeMillis = Math.min(
                record.getStartWallClockMillis(),
                receivedReplicas.findErasedBeforeMillis(target -> !target.isBeingCopied()));
        boolean expiring = getNowMillis() - erasedBeforeMillis >= ages.getCopyLimitMillis();
        if (expiring && !exportsCancelled) {
            targetSource.get().stream().filter(ErasureTarget::isShared).forEach(ErasureTarget::cancelCopy);
        }
        exportsCancelled = expiring;
    }

    /** An unfinished copy has the deadline of its source's content, and must not keep the node's own replicas from counting as erased. */
    private List<ErasureTarget> listPeriodicTargets() {
        return targetSource.get().stream()
                .filter(target -> !receivedReplicas.isUnfinishedCopy(target))
                .toList();
    }

    private void updateBlockedReason() {
        Optional<ErasureTarget> slowCopy = receivedReplicas.findRepeatedlyCancelledCopy();
        if (slowCopy.isPresent()) {
            environment.reportLateWork();
            blockedReason = Optional.of("the copy of " + slowCopy.get().getName()
                    + " keeps starting again, because it takes longer than erasure.max_delay allows:"
                    + " raise that setting or copy.max_bytes_per_second");
            return;
        }
        RequestedPass current = requested;
        blockedReason = Stream.of(current == null ? null : current.pass(), periodicPass, receiptPass)
                .filter(Objects::nonNull)
                .map(ErasurePass::getWaitReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst();
    }

    /** A pass starts long before its deadline, so the operator has time to remove the cause. */
    private void logWaitReason() {
        ErasurePass pass = periodicPass != null ? periodicPass : receiptPass;
        long nowMillis = environment.getClock().getMonotonicMillis();
        if (pass == null || getElapsedMillis(pass) < waitLogIntervalMillis || !waitLogLimiter.tryAcquire(nowMillis)) {
            return;
        }
        String reason = pass.getWaitReason();
        if (!reason.isEmpty()) {
            LOGGER.warn(
                    "an erasure is blocked, and may miss erasure.max_delay: overdueMillis={} {}",
                    getOverdueMillis(),
                    reason);
        }
    }

    private long getOverdueMillis() {
        long erasedBeforeMillis = Math.min(record.getStartWallClockMillis(), receivedErasedBeforeMillis);
        return Math.max(0, getNowMillis() - erasedBeforeMillis - maxDelayMillis);
    }

    private long getNowMillis() {
        return environment.getClock().getWallClockMillis();
    }

    private ErasurePass createPass(
            Supplier<List<ErasureTarget>> targets,
            KeyRange range,
            int maxRunningCount,
            Predicate<ErasureTarget> startPermit) {
        return new ErasurePass(environment.getClock(), loop, targets, range, maxRunningCount, startPermit);
    }

    private long getAgeMillis() {
        return getNowMillis() - record.getStartWallClockMillis();
    }

    private long getElapsedMillis(ErasurePass pass) {
        return Math.abs(getNowMillis() - pass.getStartWallClockMillis());
    }

    private void recordCompletion(ErasurePass pass, String operationId) {
        LOGGER.info(
                "erased removed content: allKeys={} elapsedMillis={}", pass.coversAllKeys(), getElapsedMillis(pass));
        receivedReplicas.removeErasedTargets(pass);
        ErasureRecord.Builder next = record.toBuilder().setOperationId(operationId);
        if (pass.coversAllKeys()) {
            completedPasses.increment();
            next.setStartWallClockMillis(pass.getStartWallClockMillis()).setDurationMillis(getElapsedMillis(pass));
        }
        record = next.build();
        saveRecord();
    }

    private void loadRecord() {
        try {
            Optional<byte[]> stored = environment.getDisk().readRecord(RECORD_PATH);
            if (stored.isPresent()) {
                record = ErasureRecord.parseFrom(stored.get());
            } else {
                saveRecord();
            }
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn("erasing now, because the record of the last erasure is unreadable: {}", e.getMessage());
            record = ErasureRecord.getDefaultInstance();
        }
    }

    private void saveRecord() {
        try {
            environment.getDisk().writeRecord(RECORD_PATH, record.toByteArray());
        } catch (DiskException e) {
            LOGGER.warn("cannot save the record of the last erasure: {}", e.getMessage());
        }
    }
}
