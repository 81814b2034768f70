package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.system.ClusterExtension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The commands with which an operator erases a workspace, given an ID that was never written. */
@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class UnknownWorkspaceTest {
    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final LocalCluster cluster;
    private final WorthwiseClient client;

    UnknownWorkspaceTest(LocalCluster cluster, WorthwiseClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete --entire-workspace", "compact", "compact --no-wait", "verify"})
    void commandFailsForAnUnknownWorkspace(String command) {
        CommandResult result = runCommand(command);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("workspace \"" + workspaceId + "\" does not exist");
        assertThat(client.getWorkspace(workspaceId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete --entire-workspace", "verify"})
    void commandAcceptsAnEmptyAndADeletedWorkspace(String command) {
        client.createWorkspace(workspaceId);
        runCommand(command).requireOutput();
        client.deleteWorkspace(workspaceId);
        runCommand(command).requireOutput();
    }

    @Test
    void deleteOfAMistypedIdFailsAndWritesNothing() {
        assertThat(runCommand("delete notes").errors()).contains("nothing was deleted");
        assertThat(client.getWorkspace(workspaceId)).isEmpty();

        client.putDocument(workspaceId, "notes", DocumentWrite.ofText("private"));
        assertThat(runCommand("delete ntoes").exitCode()).isEqualTo(1);
        runCommand("delete notes").requireOutput();
        runCommand("delete notes").requireOutput();
        runCommand("delete later --source-version 5").requireOutput();
    }

    @ParameterizedTest
    @ValueSource(strings = {"compact", "verify"})
    void commandFailsForAWorkspaceThatOnlyADeleteHasCreated(String command) {
        client.deleteDocument(workspaceId, "absent");

        CommandResult result = runCommand(command);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("documents that it never had");
        client.putDocument(workspaceId, "notes", DocumentWrite.ofText("private"));
        client.deleteDocument(workspaceId, "notes");
        runCommand(command).requireOutput();
    }

    @ParameterizedTest
    @ValueSource(strings = {"compact", "verify"})
    void commandFailsForAWorkspaceThatOnlyItsDeletionHasCreated(String command) {
        long deletedVersion = client.deleteWorkspace(workspaceId).version();

        assertThat(runCommand(command).errors()).contains("was deleted, but never written");

        client.reopenWorkspace(workspaceId, deletedVersion);
        client.putDocument(workspaceId, "notes", DocumentWrite.ofText("private"));
        client.deleteWorkspace(workspaceId);
        runCommand("verify").requireOutput();
    }

    @Test
    @ExpectedToFail(
            value = "A delete of an absent page must succeed, to refuse a late put, and an erasure names no page",
            withExceptions = KnownFailure.class)
    void verifyFailsAfterTheDeleteOfAMistypedPage() {
        client.putDocument(workspaceId, "notes", DocumentWrite.ofText("private"));
        client.deleteDocument(workspaceId, "ntoes");

        int exitCode = runCommand("verify").exitCode();

        KnownFailure.runAssertion(() -> assertThat(exitCode).isOne());
    }

    @ParameterizedTest
    @ValueSource(strings = {"limits set --max-chunks 5", "key create reader --scopes read"})
    void commandWarnsOfAnUnknownWorkspace(String command) {
        assertThat(runCommand(command).errors()).contains("does not exist yet");
        client.createWorkspace(workspaceId);
        assertThat(runCommand(command).errors()).doesNotContain("warning");
    }

    @Test
    void keyForAListOfWorkspacesIsRefusedUnlessThatIsOneId() {
        String command = "key create reader --scopes read --workspace other," + workspaceId;

        assertThat(runCommand(command).errors()).contains("repeat --workspace");
        client.createWorkspace("other," + workspaceId);
        runCommand(command).requireOutput();
    }

    private CommandResult runCommand(String command) {
        return CommandResult.runOnCluster(cluster, (command + " --workspace " + workspaceId).split(" "));
    }
}
