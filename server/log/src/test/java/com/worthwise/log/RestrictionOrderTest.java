package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.rows.DocumentRestore;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.Restriction;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.simulator.KnownFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The rule: a page has the readers of its newest put, narrowed by every restriction with a higher source version. A write without a source
 * version replaces them until a newer put, and only the restrictions that arrive after it narrow it.
 */
final class RestrictionOrderTest {
    /** As many as a row remembers exactly. */
    private static final int RESTRICTION_COUNT = 4;

    private final TestReplica replica = TestReplica.createInitialized(TestReplica.createSimulatedDisk());

    private enum Kind {
        PUT,
        RESTRICTION,
        UNVERSIONED_PATCH
    }

    private record Write(Kind kind, long sourceVersion, List<String> readers) {}

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void readersFollowTheRuleAfterEachWriteOfAnyOrder(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 250; round++) {
            ByteString key = Operations.createKey(0, "page " + round);
            List<Write> writes = createWrites(random);
            NavigableMap<Long, List<String>> restrictions = new TreeMap<>();
            List<List<String>> applyingLists = new ArrayList<>();
            long putVersion = 0;
            for (Write write : writes) {
                replica.write(createOperation(key, write));
                if (write.kind() == Kind.RESTRICTION) {
                    restrictions.put(write.sourceVersion(), write.readers());
                    if (write.sourceVersion() > putVersion) {
                        applyingLists.add(write.readers());
                    }
                } else if (write.kind() == Kind.UNVERSIONED_PATCH) {
                    applyingLists = new ArrayList<>(List.of(write.readers()));
                } else if (write.sourceVersion() > putVersion) {
                    putVersion = write.sourceVersion();
                    applyingLists =
                            new ArrayList<>(restrictions.tailMap(putVersion).values());
                    applyingLists.add(write.readers());
                }
                if (putVersion > 0) {
                    assertThat(readReaders(key))
                            .as("the readers after %s of %s", write, writes)
                            .containsExactlyInAnyOrderElementsOf(intersectLists(applyingLists));
                }
            }
        }
    }

    @Test
    void repeatOfAPutIsAcknowledgedAfterReorderedRestrictions() {
        ByteString key = Operations.createKey(0, "page");
        WriteOperation put = createOperation(key, new Write(Kind.PUT, 5, List.of("*")));
        replica.write(put);
        replica.write(createOperation(key, new Write(Kind.RESTRICTION, 9, List.of("c", "b", "a"))));
        replica.write(createOperation(key, new Write(Kind.RESTRICTION, 7, List.of("a", "b"))));

        assertThat(replica.write(put).getOutcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void restrictionOfAnAbsentPageGrantsNoReader() {
        ByteString key = Operations.createKey(0, "page");
        replica.write(createOperation(key, new Write(Kind.RESTRICTION, 10, List.of("*", "guest"))));
        WriteOperation.Builder put = createOperation(key, new Write(Kind.PUT, 5, List.of())).toBuilder();
        put.getPutBuilder().clearReaders();

        replica.write(put.build());

        assertThat(readReaders(key)).containsExactly("*");
    }

    @Test
    @ExpectedToFail(
            value = "A restore is refused whole if its default readers are older than the stored ones",
            withExceptions = KnownFailure.class)
    void importedTombstoneWithoutReadersDeletesAnOlderRestrictedPage() {
        assertThat(importTombstone("public", "*")).isEqualTo(Outcome.APPLIED);
        Outcome outcome = importTombstone("restricted", "ann");

        assertThat(outcome).isIn(Outcome.APPLIED, Outcome.STALE_SOURCE_VERSION);
        KnownFailure.runAssertion(() -> assertThat(outcome).isEqualTo(Outcome.APPLIED));
    }

    /** Restores the tombstone of a page that was never put, at source version 28, over a put at 18 for {@code reader}. */
    private Outcome importTombstone(String documentId, String reader) {
        ByteString sourceKey = Operations.createKey(1, documentId);
        replica.write(Operations.createDelete(sourceKey).toBuilder()
                .setSourceVersion(28)
                .build());
        Restore.Builder restore = Restore.newBuilder()
                .addAllSources(
                        DocumentRestore.listSources(LogTables.decodeDocument(replica.state.readStoredRow(sourceKey))));
        restore.getTombstoneBuilder().getReadersBuilder().addValues("*");
        ByteString key = Operations.createKey(0, documentId);
        replica.write(createOperation(key, new Write(Kind.PUT, 18, List.of(reader))));
        return replica.write(Operations.createDelete(key).toBuilder()
                        .setRestore(restore)
                        .build())
                .getOutcome();
    }

    private List<String> readReaders(ByteString key) {
        return LogTables.decodeDocument(replica.state.readStoredRow(key))
                .getReaders()
                .getValuesList();
    }

    /** A list with {@code *} allows everyone, so it counts only if all have it. */
    private static Set<String> intersectLists(List<List<String>> lists) {
        boolean allArePublic = lists.stream().allMatch(readers -> readers.contains("*"));
        Set<String> allowed = new HashSet<>(List.of("*", "a", "b", "c"));
        lists.stream().filter(readers -> allArePublic || !readers.contains("*")).forEach(allowed::retainAll);
        return allowed;
    }

    private static List<Write> createWrites(SplittableRandom random) {
        List<Long> versions =
                new ArrayList<>(LongStream.rangeClosed(1, 9).boxed().toList());
        Collections.shuffle(versions, random);
        List<Write> writes = new ArrayList<>();
        for (long version : versions) {
            Kind kind = writes.size() < RESTRICTION_COUNT
                    ? Kind.RESTRICTION
                    : random.nextInt(3) == 0 ? Kind.UNVERSIONED_PATCH : Kind.PUT;
            writes.add(new Write(
                    kind,
                    version,
                    Stream.of("*", "a", "b", "c")
                            .filter(_ -> random.nextInt(3) > 0)
                            .toList()));
        }
        Collections.shuffle(writes, random);
        return writes;
    }

    private static WriteOperation createOperation(ByteString key, Write write) {
        StringList readers =
                StringList.newBuilder().addAllValues(write.readers()).build();
        if (write.kind() == Kind.PUT) {
            WriteOperation.Builder put = Operations.createPut(key, "text").toBuilder();
            put.getPutBuilder().setReaders(readers);
            return put.setSourceVersion(write.sourceVersion()).build();
        }
        WriteOperation.Builder patch = WriteOperation.newBuilder()
                .setKey(key)
                .setPatch(PatchDocument.newBuilder().setReaders(readers));
        if (write.kind() == Kind.RESTRICTION) {
            patch.setRestriction(Restriction.newBuilder().setSourceVersion(write.sourceVersion()));
        }
        return patch.build();
    }
}
