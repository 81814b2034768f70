package com.worthwise.log;

import static com.worthwise.log.Operations.WORKSPACES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.copy.CopyPlan;
import com.worthwise.log.query.ListingQueries;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeList;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListDocumentsResponse;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random commands against {@link LogModel}, with purges, restarts, feed followers and a state copy in between. */
final class PartitionPropertyTest {
    private static final int DOCUMENT_COUNT = 8;
    private static final List<String> TEXTS = List.of("", "a", "a ", "a b", "b a", "a a c", "d e f g");
    /** Makes a state copy take several pages. */
    private static final int LARGE_TEXT_BYTES = 700 << 10;

    private final LogModel model = new LogModel();
    private final Disk disk = TestReplica.createSimulatedDisk();
    private final TestReplica replica = TestReplica.createInitialized(disk);
    private final Set<WriteResult.Outcome> outcomes = EnumSet.noneOf(WriteResult.Outcome.class);
    private SplittableRandom random;
    private ByteString largeText = ByteString.EMPTY;

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void writesAndReadsMatchTheModel(long seed) {
        random = new SplittableRandom(seed);
        for (int step = 0; step < 300; step++) {
            runRandomStep();
            checkWorkspace(random.nextInt(WORKSPACES.size()));
        }
        assertThat(outcomes).hasSize(6);
        List<Change> scanned = replica.scan(KeyRanges.ALL_KEYS, 1 + random.nextInt(500));
        assertThat(scanned.stream()
                        .filter(change -> change.getKind() == Change.Kind.DOCUMENT)
                        .map(LogModel::normalizeChange))
                .containsExactlyElementsOf(
                        model.collectLiveDocuments(KeyRanges.ALL_KEYS).values());
        replica.finishPurging();
        assertThat(replica.scan(KeyRanges.ALL_KEYS, 0)).isEqualTo(scanned);
        assertThat(replica.countRows("texts"))
                .isEqualTo(model.collectLiveDocuments(KeyRanges.ALL_KEYS).size());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void feedFollowersConvergeWithAnyBatchSize(long seed) {
        random = new SplittableRandom(seed);
        List<Follower> followers = List.of(
                new Follower(KeyRanges.ALL_KEYS),
                new Follower(KeyRanges.createRange(ByteString.EMPTY, Operations.createKey(2, "3"))),
                new Follower(KeyRanges.createRange(Operations.createKey(2, "3"), WORKSPACES.get(4))),
                new Follower(KeyRanges.createRange(Operations.createKey(4, "1"), ByteString.EMPTY)));
        for (int step = 0; step < 300; step++) {
            runRandomStep();
            for (Follower follower : followers) {
                if (random.nextInt(3) > 0) {
                    follower.fetchBatch();
                }
            }
        }
        List<Follower> all = new ArrayList<>(followers);
        all.add(new Follower(KeyRanges.ALL_KEYS));
        for (Follower follower : all) {
            while (follower.appliedVersion < model.lastVersion) {
                follower.fetchBatch();
            }
            assertThat(follower.documents).isEqualTo(model.collectLiveDocuments(follower.range));
        }
        assertThat(followers.getFirst().completeBatchCount).isPositive();
        assertThat(followers.getFirst().barrier).isPositive();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void copyEqualsItsSourceAfterConcurrentWritesAndASplit(long seed) {
        random = new SplittableRandom(seed);
        byte[] bytes = new byte[LARGE_TEXT_BYTES];
        random.nextBytes(bytes);
        largeText = ByteString.copyFrom(bytes);
        TestReplica copy = new TestReplica(disk, "copy", Operations.PARTITION_ID);
        int pageCount = 0;
        for (int round = 0; round < 4; round++) {
            IntStream.range(0, 40).forEach(_ -> runRandomStep());
            for (int page = 0; !copy.copyBatch(replica); page++) {
                pageCount++;
                copy.reload();
                assertThat(copy.state.getApplied().copying()).isTrue();
                if (round == 3 && replica.child == null) {
                    replica.split();
                } else if (replica.child == null && page < 10) {
                    runRandomStep();
                }
            }
            replica.finishPurging();
            copy.finishPurging();
            assertThat(copy.dumpRows()).isEqualTo(replica.dumpRows());
        }
        assertThat(pageCount).isPositive();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void copyOfRangesThatAreReadInAnyOrderEqualsItsSource(long seed) {
        random = new SplittableRandom(seed);
        byte[] bytes = new byte[LARGE_TEXT_BYTES];
        random.nextBytes(bytes);
        largeText = ByteString.copyFrom(bytes);
        TestReplica copy = new TestReplica(disk, "copy", Operations.PARTITION_ID);
        CopyPlan plan = new CopyPlan();
        Map<ByteString, ByteString> responsesByRequest = new HashMap<>();
        int maxRequestCount = 0;
        for (int round = 0; round < 4; round++) {
            IntStream.range(0, 40).forEach(_ -> runRandomStep());
            boolean complete = false;
            for (int step = 0; !complete; step++) {
                List<ByteString> requests = plan.createRequests(copy.state.createCopyRequest());
                maxRequestCount = Math.max(maxRequestCount, requests.size());
                responsesByRequest.keySet().retainAll(requests);
                responsesByRequest.computeIfAbsent(
                        requests.get(random.nextInt(requests.size())), replica.state::readCopyBatch);
                ByteString response = responsesByRequest.remove(requests.getFirst());
                if (response != null) {
                    plan.recordResponse(response);
                    // A response that was read early can end the copy at an earlier state of the source.
                    complete = copy.state.applyCopyBatch(response)
                            && copy.state
                                    .getApplied()
                                    .position()
                                    .equals(replica.state.getApplied().position());
                }
                if (!complete && step < 6) {
                    runRandomStep();
                }
            }
            replica.finishPurging();
            copy.finishPurging();
            assertThat(copy.dumpRows()).isEqualTo(replica.dumpRows());
        }
        assertThat(maxRequestCount).isGreaterThan(1);
    }

    private void runRandomStep() {
        List<WriteOperation> operations = new ArrayList<>();
        List<WriteResult> expected = new ArrayList<>();
        for (int count = 1 + random.nextInt(12); count > 0; count--) {
            operations.add(createRandomOperation());
            expected.add(model.applyOperation(operations.getLast()));
            outcomes.add(expected.getLast().getOutcome());
        }
        // The hints of the second entry are read before the first applies.
        int firstCount = random.nextInt(operations.size());
        PreparedWrite second = replica.prepareWrite(operations.subList(firstCount, operations.size()));
        List<WriteResult> results = new ArrayList<>(replica.write(operations.subList(0, firstCount)));
        runRandomMaintenance();
        results.addAll(replica.applyWrite(second));
        assertThat(results).isEqualTo(expected);
        runRandomMaintenance();
    }

    private void runRandomMaintenance() {
        switch (random.nextInt(30)) {
            case 0 -> replica.reload();
            case 1, 2 -> replica.tail.evictChanges(0, random.nextInt(10_000));
            case 3, 4 -> replica.runPurgeStep();
            case 5 -> replica.loadVersionMap();
            case 6, 7 -> replica.runVersionMapWriteStep();
            default -> {}
        }
    }

    private WriteOperation createRandomOperation() {
        int workspaceIndex = random.nextInt(WORKSPACES.size());
        ByteString key = Operations.createKey(workspaceIndex, Integer.toString(random.nextInt(DOCUMENT_COUNT)));
        int choice = random.nextInt(100);
        if (choice < 2) {
            return Operations.createWorkspaceDeletion(workspaceIndex);
        }
        if (choice < 14) {
            long deletedVersion =
                    model.getWorkspaceState(WORKSPACES.get(workspaceIndex)).getDeletedVersion();
            WriteOperation reopening = Operations.createReopening(workspaceIndex, deletedVersion + choice % 2);
            return choice < 5 ? reopening.toBuilder().clearIfVersion().build() : reopening;
        }
        WriteOperation.Builder operation = choice < 65
                ? createRandomPut(key)
                : choice < 85 ? createRandomPatch(key) : Operations.createDelete(key).toBuilder();
        if (random.nextInt(5) == 0) {
            operation.setIfVersion(model.getLiveVersion(key) + random.nextInt(2));
        }
        if (random.nextInt(3) == 0) {
            operation
                    .setSourceVersion(Math.max(0, model.getSourceVersion(key) + random.nextInt(-1, 3)))
                    .setOperationDigest(ByteString.copyFromUtf8("digest " + random.nextInt(2)));
        }
        return operation.build();
    }

    private WriteOperation.Builder createRandomPut(ByteString key) {
        WriteOperation.Builder put = Operations.createPut(key, TEXTS.get(random.nextInt(TEXTS.size()))).toBuilder();
        put.getPutBuilder()
                .getHeaderBuilder()
                .setTitle("title " + random.nextInt(3))
                .addAllAttributes(createAttributes());
        if (random.nextInt(3) == 0) {
            put.getPutBuilder().setReaders(createReaders());
        }
        if (!largeText.isEmpty() && random.nextBoolean()) {
            put.getPutBuilder().setPageText(largeText.substring(random.nextInt(2)));
        }
        return put;
    }

    private WriteOperation.Builder createRandomPatch(ByteString key) {
        WriteOperation.Builder patch = Operations.createPatch(key, "patched " + random.nextInt(3)).toBuilder();
        if (random.nextBoolean()) {
            patch.getPatchBuilder().clearTitle();
        }
        if (random.nextBoolean()) {
            patch.getPatchBuilder().setReaders(createReaders());
        }
        if (random.nextBoolean()) {
            patch.getPatchBuilder().setAttributes(AttributeList.newBuilder().addAllAttributes(createAttributes()));
        }
        return patch;
    }

    private StringList createReaders() {
        return StringList.newBuilder()
                .addAllValues(List.of("user:ann", "user:bob").subList(0, random.nextInt(3)))
                .build();
    }

    private List<Attribute> createAttributes() {
        return random.nextBoolean()
                ? List.of()
                : List.of(Attribute.newBuilder()
                        .setName("rank")
                        .setValue(AttributeValue.newBuilder().setNumberValue(Integer.toString(random.nextInt(9))))
                        .build());
    }

    private void checkWorkspace(int workspaceIndex) {
        ByteString workspaceKey = WORKSPACES.get(workspaceIndex);
        NavigableMap<ByteString, Change> expected = model.collectLiveDocuments(Keys.getPrefixRange(workspaceKey));
        List<ByteString> keys = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(index -> Operations.createKey(workspaceIndex, Integer.toString(index)))
                .toList();
        CheckVersionsRequest check = CheckVersionsRequest.newBuilder()
                .setWorkspaceKey(workspaceKey)
                .addAllDocumentKeys(keys)
                .addAllCandidateVersions(
                        keys.stream().map(this::pickCandidateVersion).toList())
                .build();
        CheckVersionsResponse versions = replica.state.checkVersions(check).build();
        assertThat(versions.getWorkspace()).isEqualTo(model.getWorkspaceState(workspaceKey));
        assertThat(versions.getVersionsList())
                .isEqualTo(keys.stream().map(model::getLiveVersion).toList());
        for (ByteString key : keys) {
            GetDocumentResponse response = replica.read(reader -> PartitionQueries.getDocument(reader, key));
            assertThat(response.hasDocument() ? LogModel.normalizeChange(response.getDocument()) : null)
                    .isEqualTo(expected.get(key));
            assertThat(response.hasSourceVersion() ? response.getSourceVersion() : -1)
                    .isEqualTo(expected.containsKey(key) ? model.getSourceVersion(key) : -1);
        }
        assertThat(listDocumentKeys(workspaceKey)).containsExactlyElementsOf(expected.keySet());
    }

    /** Returns one of the last versions at which the document was live, as a store that can lag would. */
    private long pickCandidateVersion(ByteString key) {
        return model.history.reversed().stream()
                .filter(change -> change.getKind() == Change.Kind.DOCUMENT
                        && change.getKey().equals(key))
                .skip(random.nextInt(4) / 3)
                .mapToLong(Change::getVersion)
                .findFirst()
                .orElse(0);
    }

    private List<ByteString> listDocumentKeys(ByteString workspaceKey) {
        List<ByteString> keys = new ArrayList<>();
        ListDocumentsRequest.Builder request =
                ListDocumentsRequest.newBuilder().setWorkspaceKey(workspaceKey).setLimit(1 + random.nextInt(4));
        while (true) {
            ListDocumentsResponse page = replica.read(reader -> ListingQueries.listDocuments(reader, request.build()));
            assertThat(page.getEntriesCount()).isBetween(keys.isEmpty() ? 0 : 1, request.getLimit());
            page.getEntriesList().forEach(entry -> keys.add(entry.getDocumentKey()));
            if (!page.hasNextAfterKey()) {
                return keys;
            }
            request.setAfterKey(page.getNextAfterKey());
        }
    }

    /** A store without tombstones. It checks each batch, and its freshness whenever it is past its barrier. */
    private final class Follower {
        final KeyRange range;
        final NavigableMap<ByteString, Change> documents = new TreeMap<>(Keys::compareKeys);
        long appliedVersion;
        long barrier;
        long logTimeMillis;
        int completeBatchCount;

        Follower(KeyRange range) {
            this.range = range;
        }

        void fetchBatch() {
            FetchChangesResponse batch =
                    replica.fetch(Operations.createFetch(Operations.PARTITION_ID, range, appliedVersion)
                            .setMaxBytes(1 << random.nextInt(13)));
            List<Change> changes = batch.getChangesList().stream()
                    .map(LogModel::normalizeChange)
                    .toList();
            List<Change> made = listHistory(appliedVersion, batch.getThroughVersion());
            if (batch.getMayHaveSkipped()) {
                assertThat(made.stream().filter(changes::contains)).containsExactlyElementsOf(changes);
                barrier = Math.max(barrier, batch.getSourceAppliedVersion());
            } else {
                assertThat(changes).isEqualTo(made);
                completeBatchCount++;
            }
            assertThat(batch.getThroughVersion())
                    .isBetween(Math.min(appliedVersion + 1, model.lastVersion), model.lastVersion);
            assertThat(batch.getChangesList()).allMatch(change -> change.getLogTimeMillis() >= logTimeMillis);
            for (Change change : batch.getChangesList()) {
                if (!batch.getMayHaveSkipped()
                        && appliedVersion >= barrier
                        && change.getKind() != Change.Kind.WORKSPACE_DELETION) {
                    Change stored = documents.getOrDefault(change.getKey(), Change.getDefaultInstance());
                    assertThat(change.hasPrevious()).isTrue();
                    assertThat(change.getPrevious().getVersion()).isEqualTo(stored.getVersion());
                    assertThat(change.getPrevious().getChunkCount())
                            .isEqualTo(ChunkList.countChunks(stored.getHeader().getChunkList()));
                }
                applyChange(documents, LogModel.normalizeChange(change));
            }
            appliedVersion = batch.getThroughVersion();
            logTimeMillis = batch.getThroughLogTimeMillis();
            if (appliedVersion >= barrier) {
                NavigableMap<ByteString, Change> expected = new TreeMap<>(Keys::compareKeys);
                listHistory(0, appliedVersion).forEach(change -> applyChange(expected, change));
                assertThat(documents).isEqualTo(expected);
            }
        }

        private List<Change> listHistory(long afterVersion, long throughVersion) {
            return model.history.stream()
                    .filter(change -> change.getVersion() > afterVersion && change.getVersion() <= throughVersion)
                    .filter(change -> KeyRanges.isOverlapping(Keys.getPrefixRange(change.getKey()), range))
                    .toList();
        }

        private static void applyChange(NavigableMap<ByteString, Change> target, Change change) {
            if (change.getKind() == Change.Kind.DOCUMENT) {
                target.put(change.getKey(), change);
            } else {
                target.keySet().removeIf(key -> key.startsWith(change.getKey()));
            }
        }
    }
}
