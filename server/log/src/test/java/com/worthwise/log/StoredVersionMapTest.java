package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.LogCommand;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.runtime.disk.Disk;
import org.junit.jupiter.api.Test;

/** Restarts a replica that has stored its live versions. */
final class StoredVersionMapTest {
    private static final ByteString FIRST_KEY = Operations.createKey(0, "first");
    private static final ByteString SECOND_KEY = Operations.createKey(0, "second");

    private final Disk disk = TestReplica.createSimulatedDisk();
    private final TestReplica replica = TestReplica.createInitialized(disk);

    @Test
    void startHasTheCurrentVersionsWithoutAScan() {
        long replacedVersion = putDocument(replica, FIRST_KEY);
        long keptVersion = putDocument(replica, SECOND_KEY);
        // A new partition never scans, because it has no rows when it first serves.
        replica.runVersionMapWriteStep();
        long currentVersion = putDocument(replica, FIRST_KEY);

        replica.reload();

        assertThat(replica.versionMap.isLoaded()).isTrue();
        assertThat(isLiveInMemory(replica, FIRST_KEY, replacedVersion)).isFalse();
        assertThat(isLiveInMemory(replica, FIRST_KEY, currentVersion)).isTrue();
        assertThat(isLiveInMemory(replica, SECOND_KEY, keptVersion)).isTrue();
    }

    @Test
    void writeBetweenTwoSegmentsOfAPassIsReplayed() {
        long replacedVersion = putDocument(replica, FIRST_KEY);
        storeVersions(replica);
        replica.state.applyTick(
                replica.state.getApplied().position().getAppliedIndex() + 1,
                LogCommand.newBuilder().setSkipVersions(true).build());
        long keptVersion = putDocument(replica, SECOND_KEY);
        replica.reload();
        assertThat(replica.versionMap.isLoaded()).isFalse();
        replica.loadVersionMap();

        replica.runVersionMapWriteStep();
        long currentVersion = putDocument(replica, FIRST_KEY);
        replica.runVersionMapWriteStep();
        replica.reload();

        assertThat(replica.versionMap.isLoaded()).isTrue();
        assertThat(isLiveInMemory(replica, FIRST_KEY, replacedVersion)).isFalse();
        assertThat(isLiveInMemory(replica, FIRST_KEY, currentVersion)).isTrue();
        assertThat(isLiveInMemory(replica, SECOND_KEY, keptVersion)).isTrue();
    }

    @Test
    void stateCopyAndSplitDiscardTheStoredVersions() {
        TestReplica copy = new TestReplica(disk, "copy", Operations.PARTITION_ID);
        long replacedVersion = putDocument(replica, FIRST_KEY);
        assertThat(copy.copyBatch(replica)).isTrue();
        storeVersions(copy);
        putDocument(replica, FIRST_KEY);
        storeVersions(replica);

        assertThat(copy.copyBatch(replica)).isTrue();
        copy.reload();
        replica.split();
        replica.reload();

        assertThat(isLiveInMemory(copy, FIRST_KEY, replacedVersion)).isFalse();
        assertThat(replica.versionMap.isLoaded()).isFalse();
        assertThat(replica.child.versionMap.isLoaded()).isFalse();
    }

    private static long putDocument(TestReplica target, ByteString key) {
        target.write(Operations.createPut(key, "text " + target.getAppliedVersion()));
        return target.getAppliedVersion();
    }

    private static void storeVersions(TestReplica target) {
        target.loadVersionMap();
        target.runVersionMapWriteStep();
    }

    private static boolean isLiveInMemory(TestReplica target, ByteString key, long version) {
        CheckVersionsRequest.Builder check =
                CheckVersionsRequest.newBuilder().setWorkspaceKey(Operations.WORKSPACES.getFirst());
        // A start leaves the workspaces to their first check.
        target.state.checkVersions(check.build());
        return target.state.checkVersionsInMemory(
                        check.addDocumentKeys(key).addCandidateVersions(version).build())
                != null;
    }
}
