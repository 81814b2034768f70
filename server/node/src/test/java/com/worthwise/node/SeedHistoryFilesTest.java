package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.GroupMembership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SeedHistoryFilesTest {
    private static final GroupMembership MEMBERSHIP =
            GroupMembership.newBuilder().setTerm(2).setIndex(9).build();

    @Test
    void nextProcessReadsTheMembershipAlsoAfterAFailedWrite(@TempDir Path directory) throws IOException {
        SeedHistoryFiles history = openHistory(directory);
        Path obstacle = Files.createFile(directory.resolve("history"));
        history.recordMembership(MEMBERSHIP);
        Files.delete(obstacle);

        history.recordMembership(MEMBERSHIP);

        assertThat(openHistory(directory).readMembership()).isEqualTo(MEMBERSHIP);
    }

    @Test
    void newClusterFileOverridesTheHistoryUntilTheNextHeartbeatResponse(@TempDir Path directory) throws IOException {
        SeedHistoryFiles history = openHistory(directory);
        history.recordMembership(MEMBERSHIP);
        Files.createFile(directory.resolve("new-cluster"));
        assertThat(history.isClusterNew()).isTrue();
        assertThat(history.readMembership().getIndex()).isZero();

        history.recordMembership(MEMBERSHIP);

        assertThat(history.isClusterNew()).isFalse();
    }

    @Test
    void newClusterFileBesideReplicasDoesNotOverrideTheHistory(@TempDir Path directory) throws IOException {
        openHistory(directory).recordMembership(MEMBERSHIP);
        Files.createFile(
                Files.createDirectories(directory.resolve("raft/replicas")).resolve("0"));
        Files.createFile(directory.resolve("new-cluster"));

        assertThat(openHistory(directory).readMembership()).isEqualTo(MEMBERSHIP);
    }

    @Test
    void historyOutlastsARenamingOfTheSecret(@TempDir Path directory) {
        openHistory(directory).recordMembership(MEMBERSHIP);
        SeedHistoryFiles renamed = new SeedHistoryFiles(
                directory.resolve("renamed"), directory.resolve("history"), directory, "cluster", "seed:1");
        assertThat(renamed.readMembership()).isEqualTo(MEMBERSHIP);

        renamed.recordMembership(GroupMembership.newBuilder().setIndex(1).build());

        assertThat(renamed.readMembership().getIndex()).isZero();
    }

    private static SeedHistoryFiles openHistory(Path directory) {
        return new SeedHistoryFiles(
                directory.resolve("secret"), directory.resolve("history"), directory, "cluster", "seed:1");
    }
}
