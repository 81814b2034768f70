package com.worthwise.log;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.evaluation.WriteTransaction;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.log.write.RowOverlay;
import com.worthwise.log.write.WriteMemory;
import com.worthwise.log.write.WritePreparer;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.runtime.ClassPreloader;
import com.worthwise.runtime.Clock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a leader's version checks, text encoding and evaluation on the changes that a busy follower applies, and discards the
 * results. A restarted node would otherwise load and compile that code when it first leads, at the full request rate.
 * It uses one thread at a time, and writes nothing. Thread-safe.
 */
final class LeaderWarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWarmUp.class);
    private static final int CHANGE_COUNT = 16_000;

    /** A busy node applies few but large entries, so smaller rounds would prolong the warm-up to over a minute. */
    private static final int CHANGES_PER_ROUND = 64;

    /** An entry with this many changes shows that the node is busy. */
    private static final int MIN_ENTRY_CHANGE_COUNT = 8;
    /** A node is busy once it has followed this many changes in one window. */
    private static final int MIN_WINDOW_CHANGE_COUNT = 200;

    private static final long WINDOW_MILLIS = 250;
    private static final List<String> PRELOADED_JAR_CLASSES = List.of(
            LeaderWarmUp.class.getName(), RaftHost.class.getName(), Change.class.getName(), "io.microraft.RaftNode");

    private final Executor executor;

    /** Stays true after the last round. It guards {@link #classesPreloaded}. */
    private final AtomicBoolean claimed = new AtomicBoolean();

    private final Clock clock;
    private final AtomicInteger finishedChangeCount = new AtomicInteger();
    private boolean classesPreloaded;
    private long windowIndex;
    private int windowChangeCount;
    private int previousWindowChangeCount;

    LeaderWarmUp(Executor executor, Clock clock) {
        this.clock = clock;
        this.executor = executor;
    }

    /** Counts the changes of a partition that this node leads. They run the same code, and so replace as many of the warm-up. */
    void recordLedChanges(int changeCount) {
        if (finishedChangeCount.get() < CHANGE_COUNT) {
            finishedChangeCount.addAndGet(changeCount);
        }
    }

    void offerChanges(PartitionState state, WriteOutcomes outcomes) {
        List<RowChange> changes = outcomes.getChangesList();
        if (changes.isEmpty() || claimed.get() || !recordLoad(changes.size()) || claimed.getAndSet(true)) {
            return;
        }
        List<RowChange> roundChanges = changes.subList(0, Math.min(changes.size(), CHANGES_PER_ROUND));
        executor.execute(() -> {
            if (!classesPreloaded) {
                classesPreloaded = true;
                PRELOADED_JAR_CLASSES.forEach(ClassPreloader::preloadJar);
            }
            try {
                runRound(state, roundChanges);
            } catch (InvalidProtocolBufferException | RuntimeException e) {
                // The replica may have closed, split or begun a state copy.
                LOGGER.debug("a warm-up round failed", e);
            }
            claimed.set(finishedChangeCount.addAndGet(roundChanges.size()) >= CHANGE_COUNT);
        });
    }

    /** Returns true if the node is busy. */
    private synchronized boolean recordLoad(int changeCount) {
        long currentIndex = Math.floorDiv(clock.getMonotonicMillis(), WINDOW_MILLIS);
        if (currentIndex != windowIndex) {
            previousWindowChangeCount = currentIndex == windowIndex + 1 ? windowChangeCount : 0;
            windowChangeCount = 0;
            windowIndex = currentIndex;
        }
        windowChangeCount += changeCount;
        return changeCount >= MIN_ENTRY_CHANGE_COUNT
                || Math.max(windowChangeCount, previousWindowChangeCount) >= MIN_WINDOW_CHANGE_COUNT;
    }

    /** Messages are serialized and parsed too, as the transport would. */
    private static void runRound(PartitionState state, List<RowChange> rows) throws InvalidProtocolBufferException {
        WriteRequest.Builder write = WriteRequest.newBuilder();
        int resultBytes = 0;
        for (RowChange row : rows) {
            Change change = Changes.decodeChange(row, 0);
            CheckVersionsRequest check = CheckVersionsRequest.newBuilder()
                    .setWorkspaceKey(Keys.getWorkspaceKey(change.getKey()))
                    .addDocumentKeys(change.getKey())
                    .addCandidateVersions(change.getVersion())
                    .build();
            resultBytes += state.checkVersions(CheckVersionsRequest.parseFrom(check.toByteArray()))
                    .build()
                    .toByteArray()
                    .length;
            Change document = change.hasHeader() ? state.completeChange(change) : null;
            if (document != null && document.hasHeader()) {
                // The key of an absent document selects a new page instead of a delta.
                write.addOperationsBuilder()
                        .setKey(
                                change.hasDelta()
                                        ? change.getKey()
                                        : change.getKey().concat(change.getKey()))
                        .getPutBuilder()
                        .setHeader(change.getHeader())
                        .setEditedText(PageText.compressText(
                                DocumentText.fromChange(document).readText()));
            }
        }
        WriteRequest request = WriteRequest.parseFrom(write.build().toByteArray());
        PreparedWrite prepared = new WritePreparer(state, new WriteMemory(0))
                .prepareWrite(request.getOperationsList(), CompletableFuture.completedFuture(true));
        RowOverlay overlay = new RowOverlay(state);
        overlay.setCurrentWrite(prepared);
        WriteTransaction transaction = overlay.startTransaction(RuleSet.CURRENT, 0);
        for (PreparedWrite.Operation operation : prepared.operations()) {
            transaction.addDecision(transaction.evaluateOperation(operation.request(), operation.textStatus()));
        }
        resultBytes += transaction.createOutcomes().build().toByteArray().length;
        LOGGER.trace("a warm-up round finished: resultBytes={}", resultBytes);
    }
}
