package com.worthwise.log;

import static com.worthwise.log.Operations.CHILD_ID;
import static com.worthwise.log.Operations.LOWER_RANGE;
import static com.worthwise.log.Operations.PARTITION_ID;
import static com.worthwise.log.Operations.UPPER_RANGE;
import static com.worthwise.log.Operations.createFetch;
import static com.worthwise.log.Operations.createKey;
import static com.worthwise.log.Operations.createPatch;
import static com.worthwise.log.Operations.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.log.query.ListingQueries;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListDocumentsResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionStateTest {
    private static final ByteString LOWER_KEY = createKey(0, "page");
    private static final ByteString UPPER_KEY = createKey(4, "page");

    private final Disk disk = TestReplica.createSimulatedDisk();
    private final TestReplica replica = TestReplica.createInitialized(disk);

    @Test
    void storePausedAcrossASplitIsRedirectedAndMissesNoChange() {
        long pausedVersion = replica.write(createPut(UPPER_KEY, "first")).getVersion();
        replica.write(createPut(createKey(5, "page"), "inherited"));
        TestReplica child = replica.split();
        replica.write(createPut(LOWER_KEY, "parent"));
        child.write(createPut(UPPER_KEY, "second"));

        assertThatThrownBy(() -> replica.fetch(createFetch(PARTITION_ID, UPPER_RANGE, pausedVersion)))
                .isInstanceOfSatisfying(RpcException.class, refusal -> {
                    assertThat(refusal.getStatus()).isEqualTo(RpcStatus.MOVED);
                    assertThat(refusal.getDetails())
                            .isEqualTo(replica.getPartition().toByteString());
                });
        assertThat(listTexts(child.fetch(createFetch(CHILD_ID, UPPER_RANGE, pausedVersion))))
                .containsExactly("inherited", "second");
    }

    @Test
    void writeOrderedAfterTheSplitDoesNotLandInTheParent() {
        long parentVersion = replica.write(createPut(UPPER_KEY, "before")).getVersion();
        TestReplica child = replica.split();

        assertThat(replica.write(List.of(
                        createPut(UPPER_KEY, "late"),
                        Operations.createWorkspaceDeletion(4),
                        createPut(LOWER_KEY, "kept"))))
                .extracting(result -> result.getOutcome())
                .containsExactly(Outcome.MOVED, Outcome.MOVED, Outcome.APPLIED);
        assertThat(replica.scan(UPPER_RANGE, 0)).isEmpty();
        assertThat(child.write(createPut(UPPER_KEY, "after")).getVersion()).isGreaterThan(parentVersion);
    }

    @Test
    void splitLeavesEachRowAndIndexEntryInExactlyOnePartition() {
        replica.write(createForEachDocument(0, 1500, key -> createPut(key, "lower")));
        replica.write(createForEachDocument(4, 700, key -> createPut(key, "upper")));
        TestReplica child = replica.split();
        replica.finishPurging();
        child.finishPurging();

        assertThat(List.of(replica.countRows("texts"), replica.countRows("changes")))
                .containsOnly(1500L);
        assertThat(List.of(child.countRows("texts"), child.countRows("changes")))
                .containsOnly(700L);
        assertThat(child.state.getApplied().position().getAppliedIndex()).isEqualTo(1);
        assertThat(child.getPartition().getEpoch())
                .isGreaterThan(replica.getPartition().getEpoch());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletionReachesAShardThatStartsInsideTheWorkspace(boolean fromMemory) {
        long version = replica.write(Operations.createWorkspaceDeletion(1)).getVersion();
        if (!fromMemory) {
            replica.reload();
        }
        KeyRange inside = KeyRanges.createRange(createKey(1, "middle"), Operations.SPLIT_KEY);

        assertThat(replica.fetch(createFetch(PARTITION_ID, inside, 0)).getChangesList())
                .isEqualTo(replica.scan(inside, 0))
                .extracting(Change::getVersion)
                .containsExactly(version);
        assertThat(replica.fetch(createFetch(PARTITION_ID, UPPER_RANGE, 0)).getChangesList())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void patchIsFedAsTheWholeDocument(boolean fromMemory) {
        replica.write(createPut(LOWER_KEY, "old text"));
        WriteOperation put = createPut(LOWER_KEY, "new text");
        long putVersion = replica.write(put).getVersion();
        replica.write(createPatch(LOWER_KEY, "title"));
        if (!fromMemory) {
            replica.reload();
        }

        FetchChangesResponse batch = replica.fetch(createFetch(PARTITION_ID, LOWER_RANGE, putVersion));

        assertThat(listTexts(batch)).containsExactly("new text");
        assertThat(batch.getChanges(0).getHeader())
                .isEqualTo(
                        put.getPut().getHeader().toBuilder().setTitle("title").build());
        assertThat(batch.getChanges(0).getTextVersion()).isEqualTo(putVersion);
        assertThat(batch.getMayHaveSkipped()).isEqualTo(!fromMemory);
    }

    @Test
    void omitsTextOfPatchOnRequestWithoutSkippingIt() {
        replica.write(
                List.of(createPut(LOWER_KEY, "old"), createPatch(LOWER_KEY, "title"), createPut(LOWER_KEY, "new")));

        FetchChangesResponse batch =
                replica.fetch(createFetch(PARTITION_ID, LOWER_RANGE, 0).setOmitUnchangedText(true));

        assertThat(batch.getChangesList()).map(change -> change.hasPageText()).containsExactly(true, false, true);
        assertThat(batch.getMayHaveSkipped()).isFalse();
    }

    @Test
    void batchThatOmitsASupersededPutRaisesTheBarrier() {
        replica.write(List.of(
                createPut(LOWER_KEY, "x"), createPut(createKey(0, "other"), "y"), createPatch(LOWER_KEY, "title")));
        replica.reload();

        FetchChangesResponse batch =
                replica.fetch(createFetch(PARTITION_ID, LOWER_RANGE, 0).setMaxBytes(1));

        assertThat(listTexts(batch)).containsExactly("y");
        assertThat(batch.getMayHaveSkipped()).isTrue();
        assertThat(batch.getSourceAppliedVersion()).isGreaterThan(batch.getThroughVersion());
    }

    @Test
    void feedSendsOnlyTheFieldsOfTheStore() {
        WriteOperation put = createPut(LOWER_KEY, "text");
        replica.write(List.of(put, createPatch(LOWER_KEY, "title")));
        DocumentHeader chunksOnly = put.getPut().getHeader();

        Change text = replica.fetch(createFetch(PARTITION_ID, LOWER_RANGE, 1).setStore(Role.TEXT))
                .getChanges(0);
        Change vector = replica.fetch(createFetch(PARTITION_ID, LOWER_RANGE, 1)
                        .setStore(Role.VECTOR)
                        .setIncludeText(false))
                .getChanges(0);

        assertThat(text.getHeader())
                .isEqualTo(chunksOnly.toBuilder().setTitle("title").build());
        assertThat(text.getReadersList()).containsExactly("*");
        assertThat(vector.getHeader()).isEqualTo(chunksOnly);
        assertThat(vector.getReadersList()).containsExactly("*");
        assertThat(vector.hasPageText()).isFalse();
    }

    @Test
    void unchangedTextKeepsItsTextVersionButChangedWhitespaceDoesNot() {
        long firstVersion = replica.write(createPut(LOWER_KEY, "a b")).getVersion();
        replica.write(createPut(LOWER_KEY, "a b"));
        assertThat(replica.scan(LOWER_RANGE, 0).getFirst().getTextVersion()).isEqualTo(firstVersion);

        replica.write(createPut(LOWER_KEY, "a\tb"));
        assertThat(Operations.decodeText(replica.scan(LOWER_RANGE, 0).getFirst().getPageText()))
                .isEqualTo("a\tb");
    }

    @Test
    void purgeRemovesADeletedWorkspaceButNotWhatWasWrittenAfterReopening() {
        replica.write(createForEachDocument(0, 1000, key -> createPut(key, "old")));
        long deletedVersion =
                replica.write(Operations.createWorkspaceDeletion(0)).getVersion();
        replica.runPurgeStep();
        assertThat(replica.countRows("texts")).isBetween(500L, 999L);

        replica.write(Operations.createReopening(0, deletedVersion));
        replica.write(createForEachDocument(0, 100, key -> createPut(key, "new")));
        replica.reload();
        replica.finishPurging();

        assertThat(replica.countRows("texts")).isEqualTo(100);
        assertThat(replica.countRows("rows")).isEqualTo(101);
        assertThat(replica.countRows("purges")).isZero();
        assertThat(replica.fetch(createFetch(PARTITION_ID, LOWER_RANGE, 0)).getChangesList())
                .hasSize(101)
                .first()
                .extracting(Change::getKind)
                .isEqualTo(Change.Kind.WORKSPACE_DELETION);
    }

    @Test
    void listingAndFeedEndEarlyInsteadOfScanningEveryTombstone() {
        replica.write(createForEachDocument(0, 40_000, Operations::createDelete));
        replica.write(createPut(LOWER_KEY, "live"));
        replica.reload();
        ListDocumentsRequest request = ListDocumentsRequest.newBuilder()
                .setWorkspaceKey(Operations.WORKSPACES.getFirst())
                .setLimit(10)
                .build();

        ListDocumentsResponse page = replica.read(reader -> ListingQueries.listDocuments(reader, request));

        assertThat(page.hasNextAfterKey()).isTrue();
        assertThat(replica.fetch(createFetch(PARTITION_ID, UPPER_RANGE, 0)).getThroughVersion())
                .isBetween(1L, 39_999L);
    }

    @Test
    void copyRefusesASourceBehindAnEarlierOneAndServesNoMixedState() {
        TestReplica laggingSource = new TestReplica(disk, "lagging", PARTITION_ID);
        replica.write(createForEachDocument(0, 20_000, Operations::createDelete));
        while (!laggingSource.copyBatch(replica)) {
            assertThatThrownBy(() -> laggingSource.scan(LOWER_RANGE, 0)).hasMessageContaining("is being copied");
        }
        replica.split();
        TestReplica receiver = new TestReplica(disk, "receiver", PARTITION_ID);

        assertThat(receiver.copyBatch(replica)).isFalse();

        assertThatThrownBy(() -> receiver.copyBatch(laggingSource)).hasMessageContaining("no complete state");
        assertThatThrownBy(() -> laggingSource.copyBatch(receiver)).hasMessageContaining("no complete state");
    }

    private static List<WriteOperation> createForEachDocument(
            int workspaceIndex, int documentCount, Function<ByteString, WriteOperation> operation) {
        return IntStream.range(0, documentCount)
                .mapToObj(index -> operation.apply(createKey(workspaceIndex, "page-" + index)))
                .toList();
    }

    private static List<String> listTexts(FetchChangesResponse batch) {
        return batch.getChangesList().stream()
                .map(change -> Operations.decodeText(change.getPageText()))
                .toList();
    }
}
