package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica that has lost an entry applies the later ones in a forced recovery. */
final class SalvagedWritesTest {
    private static final ByteString KEY = Operations.createKey(0, "page");

    private final TestReplica original = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    private final TestReplica recovered = TestReplica.createInitialized(TestReplica.createSimulatedDisk());

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 1000"})
    void editDoesNotWidenTheReadersThatTheLostEntrySet(boolean wasPublic, int readerCount) {
        if (wasPublic) {
            original.write(Operations.createPut(KEY, "public"));
            recovered.write(Operations.createPut(KEY, "public"));
        }
        List<String> readers = IntStream.range(0, readerCount)
                .mapToObj(index -> "r".repeat(100) + index)
                .toList();
        WriteOperation.Builder restriction = Operations.createPut(KEY, "secret").toBuilder();
        restriction.getPutBuilder().getReadersBuilder().addAllValues(readers);
        loseWrite(restriction.build());

        salvageWrite(Operations.createPut(KEY, "edited secret"));

        // A large row has no hint.
        assertThat(readRow().getReaders().getValuesList()).isEqualTo(readerCount == 1 ? readers : List.of());
        assertThat(recovered.countRows("changes")).isEqualTo(1);
    }

    @Test
    void conditionalWritesHaveTheirOriginalOutcomes() {
        loseWrite(Operations.createPut(KEY, "lost").toBuilder()
                .setSourceVersion(5)
                .build());

        salvageWrite(Operations.createPut(KEY, "stale").toBuilder()
                .setSourceVersion(4)
                .build());
        long version = salvageWrite(Operations.createPut(KEY, "text"));
        salvageWrite(Operations.createDelete(KEY).toBuilder()
                .setIfVersion(version - 1)
                .build());
        salvageWrite(
                Operations.createDelete(KEY).toBuilder().setIfVersion(version).build());

        assertThat(readRow().hasHeader()).isFalse();
    }

    private DocumentRow readRow() {
        return recovered.read(reader -> reader.readDocument(KEY));
    }

    private void loseWrite(WriteOperation operation) {
        original.write(operation);
        applyCommand(LogCommand.newBuilder().setSkipVersions(true));
    }

    /** Returns the original version. */
    private long salvageWrite(WriteOperation operation) {
        PreparedWrite write = original.prepareWrite(List.of(operation));
        WriteResult result = original.applyWrite(write).getFirst();
        WriteResponse response = applyCommand(LogCommand.newBuilder()
                .setSalvaged(true)
                .setOrdersFields(true)
                .setLogTimeMillis(original.state.getApplied().position().getLogTimeMillis())
                .setHintVersion(write.hintVersion())
                .addAllHints(write.hints())
                .addOperations(operation.toByteString()));
        assertThat(response.getResults(0).getOutcome()).isEqualTo(result.getOutcome());
        return result.getVersion();
    }

    private WriteResponse applyCommand(LogCommand.Builder command) {
        return recovered.state.applyWrites(
                original.state.getApplied().position().getAppliedIndex(), command.build());
    }
}
