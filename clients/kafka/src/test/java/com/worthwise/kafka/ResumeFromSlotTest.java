package com.worthwise.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.worthwise.simulator.KnownFailure;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The offsets are those of Debezium 3.7. The transaction with ID N has its change at LSN 100 N, and its commit ends 10 later. */
class ResumeFromSlotTest {
    private static final Map<String, Object> UPDATE = Map.of("op", "u");

    private ResumeFromSlot transformation = new ResumeFromSlot();
    private Map<String, Object> latestOffset = Map.of();
    private Map<String, Object> storedOffset = Map.of();

    /** The keys that Debezium copies into the next offset. */
    private final Map<String, Object> context = new HashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatedTransactionsAreNoRestore(boolean restartsWorker) {
        // Concurrent transactions take their times and their positions in different orders.
        publishTransaction(1, 1000);
        publishTransaction(2, 3000);
        publishTransaction(3, 2000);
        publishHeartbeat();
        assertThat(latestOffset).containsEntry("lsn_commit", 210L);
        storedOffset = latestOffset;

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            restartStream(restartsWorker);
            // A crash of the database can move its slot back.
            publishTransaction(2, 3000);
            publishTransaction(3, 2000);
            publishTransaction(4, 4000);
            publishHeartbeat();
        }

        assertThat(latestOffset).containsEntry("lsn_commit", 310L);
    }

    /** A restored database uses the ID 2 again, and with the ID 9 its log has passed the stored position. */
    @ParameterizedTest
    @CsvSource({"true, 2", "true, 9", "false, 2", "false, 9"})
    void restoredDatabaseFailsEachStart(boolean restartsWorker, long transactionId) {
        publishTransaction(1, 1000);
        publishTransaction(2, 2000);

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            storedOffset = latestOffset;
            restartStream(restartsWorker || restartCount > 0);
            publishTransaction(1, 1000);
            publishTransaction(transactionId, 9000);

            assertThat(latestOffset).doesNotContainKey("lsn_commit");
            assertThatThrownBy(this::publishHeartbeat).hasMessageContainingAll("database was restored", "txId=2");
        }
    }

    @Test
    void runningWorkerNoticesARestoreSinceItsLastFlush() {
        assertThat(restoreLastTransaction(false)).hasMessageContaining("database was restored");
    }

    @Test
    @ExpectedToFail(
            value =
                    "The stored offset lacks the transactions since the last flush, and a transformation has no other storage",
            withExceptions = KnownFailure.class)
    void killedWorkerNoticesARestoreSinceItsLastFlush() {
        Throwable failure = restoreLastTransaction(true);

        KnownFailure.runAssertion(() -> assertThat(failure).isNotNull());
    }

    @Test
    void replacedTableFailsTheTask() {
        publishRecord(1, 1000, createMessage("worthwise:16384"));
        publishRecord(2, 2000, createMessage("other:1"));
        publishRecord(3, 3000, createMessage("worthwise:16384"));
        publishRecord(4, 4000, createMessage("worthwise:16500"));

        assertThatThrownBy(this::publishHeartbeat).hasMessageContainingAll("table was restored", "oid=16384");
    }

    @Test
    void recreatedSlotFailsATaskThatRestartsBeforeItsFirstMessage() {
        assertThat(resumeAfterGap()).hasMessageContaining("slot has skipped changes");
    }

    /** The stream equals that of a recreated slot, although a successor has published the transactions in the gap. */
    @Test
    @ExpectedToFail(
            value = "A paused worker stores its outdated offset, and nothing else records its successor's progress",
            withExceptions = KnownFailure.class)
    void outdatedOffsetOfAPausedWorkerIsNoRestore() {
        Throwable failure = resumeAfterGap();

        KnownFailure.runAssertion(() -> assertThat(failure).isNull());
    }

    /** Returns the failure of a task whose stream begins after the stored offset, and has an earlier task's message, or null. */
    private Throwable resumeAfterGap() {
        Map<String, Object> message = createMessage("worthwise:16384");
        publishRecord(1, 1000, message);
        storedOffset = latestOffset;
        restartStream(true);
        return catchThrowable(() -> {
            publishTransaction(5, 5000);
            publishRecord(6, 6000, message);
            publishRecord(7, Long.MAX_VALUE, message);
            publishHeartbeat();
        });
    }

    /** Returns the failure after the database has lost a transaction that was published after the stored offset, or null. */
    private Throwable restoreLastTransaction(boolean restartsWorker) {
        publishTransaction(1, 1000);
        storedOffset = latestOffset;
        restartStream(true);
        publishTransaction(1, 1000);
        publishTransaction(2, 2000);

        restartStream(restartsWorker);
        publishTransaction(1, 1000);
        publishTransaction(2, 9000);
        return catchThrowable(this::publishHeartbeat);
    }

    private void restartStream(boolean restartsWorker) {
        if (restartsWorker) {
            transformation = new ResumeFromSlot();
        }
        context.clear();
        context.putAll(storedOffset);
    }

    private static Map<String, Object> createMessage(String prefix) {
        return Map.of("op", "m", "message", Map.of("prefix", prefix));
    }

    private void publishTransaction(long transactionId, long commitMicros) {
        publishRecord(transactionId, commitMicros, UPDATE);
    }

    private void publishRecord(long transactionId, long commitMicros, Map<String, Object> value) {
        context.putAll(Map.of("txId", transactionId, "ts_usec", commitMicros, "lsn_proc", 100 * transactionId));
        applyTransformation(value);
        context.putAll(Map.of("lsn_commit", 100 * transactionId + 10, "lsn_proc", 100 * transactionId + 10));
    }

    private void publishHeartbeat() {
        applyTransformation(Map.of("ts_ms", 0L));
    }

    private void applyTransformation(Map<String, Object> value) {
        Map<String, Object> offset = new HashMap<>(context);
        transformation.apply(new SourceRecord(Map.of(), offset, "pages", null, value));
        latestOffset = offset;
    }
}
