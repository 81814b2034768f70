package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.WriteOperation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small change that is derived from a row of 1 MB counts as small in every memory budget, so it must not retain that row. */
final class LargeRowRetentionTest {
    private static final int DOCUMENT_COUNT = 20;
    private static final int MAX_RETAINED_BYTES = 1024;

    private final TestReplica replica = TestReplica.createInitialized(TestReplica.createSimulatedDisk());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cachedChangeDoesNotRetainTheRowThatItReplaced(boolean deletes) throws IOException {
        ByteString key = putLargeRow(0);
        WriteOperation.Builder restriction = WriteOperation.newBuilder().setKey(key);
        restriction.getPatchBuilder().getReadersBuilder().addValues("alice");
        replica.write(deletes ? Operations.createDelete(key) : restriction.build());

        Change change = fetchChanges(1).getChanges(0);

        assertThat(getBackingArrayLength(change.getPrevious().getChunkList())).isBetween(1, MAX_RETAINED_BYTES);
        assertThat(getBackingArrayLength(change.getHeader().getChunkList())).isLessThan(MAX_RETAINED_BYTES);
    }

    @Test
    void largeTombstonesAreReadInSeveralRequests() {
        IntStream.range(0, DOCUMENT_COUNT).forEach(index -> replica.write(Operations.createDelete(putLargeRow(index))));
        replica.reload();

        FetchChangesResponse first = fetchChanges(0);
        FetchChangesResponse second = fetchChanges(first.getThroughVersion());
        ScanDocumentsResponse page = replica.read(
                reader -> PartitionQueries.scanDocuments(reader, ScanDocumentsRequest.getDefaultInstance()));

        assertThat(second.getChangesCount()).isPositive().isEqualTo(DOCUMENT_COUNT - first.getChangesCount());
        assertThat(page.hasNextKey()).isTrue();
        assertThat(replica.scan(Operations.LOWER_RANGE, 0)).hasSize(DOCUMENT_COUNT);
    }

    private ByteString putLargeRow(int documentIndex) {
        ByteString key = Operations.createKey(0, "page-" + documentIndex);
        WriteOperation.Builder put = Operations.createPut(key, "text").toBuilder();
        IntStream.range(0, 1000)
                .forEach(index -> put.getPutBuilder().getReadersBuilder().addValues("r".repeat(1020) + index));
        replica.write(put.build());
        return key;
    }

    private FetchChangesResponse fetchChanges(long afterVersion) {
        return replica.fetch(Operations.createFetch(Operations.PARTITION_ID, Operations.LOWER_RANGE, afterVersion)
                .setStore(Role.VECTOR));
    }

    private static int getBackingArrayLength(ByteString bytes) throws IOException {
        BackingArrayOutput output = new BackingArrayOutput();
        UnsafeByteOperations.unsafeWriteTo(bytes, output);
        return output.arrayLength;
    }

    private static final class BackingArrayOutput extends ByteOutput {
        int arrayLength;

        @Override
        public void writeLazy(byte[] value, int offset, int length) {
            arrayLength = value.length;
        }

        @Override
        public void writeLazy(ByteBuffer value) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(byte value) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(byte[] value, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(ByteBuffer value) {
            throw new UnsupportedOperationException();
        }
    }
}
