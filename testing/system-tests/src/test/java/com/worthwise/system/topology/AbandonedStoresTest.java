package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.Operation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Store nodes have followed a forced recovery, and then the log nodes that it declared lost continue instead. */
@Execution(ExecutionMode.CONCURRENT)
class AbandonedStoresTest {
    private static final List<String> STORE_ROLES = List.of("text", "metadata", "vector");
    private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

    private SplitCluster split;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true"})
    void emptiedNodesRebuildFromTheLogBesideTheirPeers(int nodeIndex, boolean copiesFiles) {
        abandonRecovery(copiesFiles);

        emptyStoreNodes(nodeIndex);

        assertLatestPageSearchable();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void vectorNodeThatWasEmptiedFirstEmbedsWithoutItsPeer(int nodeIndex) {
        abandonRecovery(false);
        cluster.killNode(cluster.listNodes("vector").get(nodeIndex));
        restartNodes(List.of(cluster.listNodes("vector").get(1 - nodeIndex)));
        emptyStoreNodes(nodeIndex);
        emptyStoreNodes(1 - nodeIndex);

        cluster.killNode(cluster.listNodes("vector").get(1 - nodeIndex));
        split.writePage("w0");
        cluster.waitFor(SETTLING_TIME);

        assertLatestPageSearchable();
    }

    @Test
    void repairOntoSpareNodesRebuildsFromTheLog() {
        abandonRecovery(false);

        listStoreNodes(0).forEach(cluster::destroyNode);
        STORE_ROLES.forEach(cluster::addNode);
        cluster.waitFor(SplitCluster.TIMEOUT);

        assertLatestPageSearchable();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSearchIsAnsweredFromTheAbandonedRowsWhileTheStoresRebuild(boolean copiesFiles) {
        abandonRecovery(copiesFiles);
        long version = split.writePage("w0");

        for (int attempt = 0; attempt < 20; attempt++) {
            Reply reply = split.operator.sendRequest(
                    "POST",
                    "/v1/workspaces/w0/search",
                    Map.of("query", split.textsByWorkspace.get("w0"), "min_version", version));
            if (reply.status() == 200 && !reply.parseTree().path("partial").asBoolean()) {
                assertThat(reply.parseTree().at("/hits/0/version").asLong())
                        .as("%s", reply.parseTree())
                        .isEqualTo(version);
            }
            for (String mode : List.of("vector", "keyword", "hybrid")) {
                Reply abandoned = split.operator.sendRequest(
                        "POST",
                        "/v1/workspaces/w1/search",
                        Map.of("query", split.textsByWorkspace.get("w1").split(" ", 2)[0], "mode", mode));
                assertThat(abandoned.status()).isIn(200, 503);
                assertThat(abandoned.parseTree().path("hits"))
                        .as("mode=%s %s", mode, abandoned.parseTree())
                        .allMatch(hit -> hit.path("version").asLong() < version);
            }
            cluster.waitFor(Duration.ofSeconds(2));
        }
        assertLatestPageSearchable();
    }

    @Test
    void verificationAndErasureFinishWithoutEmptyingANode() {
        abandonRecovery(false);
        restartNodes(listStoreNodes(0));
        split.operator.waitUntilHealthy();

        Operation.Verification verification = split.operator
                .waitForOperation(split.operator.startOperation("verifications", Map.of()), SplitCluster.TIMEOUT)
                .result();
        assertThat(verification.checkedDocumentCount()).isEqualTo(split.textsByWorkspace.size());
        assertThat(verification.countDifferences()).isZero();
        split.waitForSuccess(split.operator.startOperation("compactions", Map.of()));
    }

    /** Afterwards the gateways have restarted, and the log has a page that the stores lack. */
    private void abandonRecovery(boolean copiesFiles) {
        split = new SplitCluster(
                3, Map.of("repair.delay", "5s", "copy.min_file_copy_size", copiesFiles ? "0" : "1GiB"));
        cluster = split.cluster;
        split.followerNames.forEach(cluster::killNode);
        split.followerNames.forEach(name -> split.recoverWithDataLoss(split.leaderName, name));
        split.writePages(1);
        cluster.waitFor(SETTLING_TIME);
        assertLatestPageSearchable();

        cluster.killNode(split.leaderName);
        restartNodes(split.followerNames);
        split.recoverWithDataLoss(split.followerNames.getFirst(), split.leaderName);
        restartNodes(cluster.listNodes("gateway"));
        split.writePage("w0");
    }

    private List<String> listStoreNodes(int nodeIndex) {
        return STORE_ROLES.stream()
                .map(role -> cluster.listNodes(role).get(nodeIndex))
                .toList();
    }

    private void emptyStoreNodes(int nodeIndex) {
        List<String> names = listStoreNodes(nodeIndex);
        names.forEach(cluster::killNode);
        names.forEach(cluster::emptyDisk);
        restartNodes(names);
    }

    private void restartNodes(List<String> names) {
        names.forEach(cluster::killNode);
        names.forEach(cluster::startNode);
        cluster.waitFor(SETTLING_TIME);
    }

    private Reply searchPage(String mode) {
        String query = split.textsByWorkspace.get("w0").split(" ", 2)[0];
        return split.operator.sendRequest("POST", "/v1/workspaces/w0/search", Map.of("query", query, "mode", mode));
    }

    private void assertLatestPageSearchable() {
        for (String mode : List.of("vector", "keyword")) {
            Reply reply = searchPage(mode);
            assertThat(reply.parseTree().at("/hits/0/text").asText())
                    .as("mode=%s %s", mode, reply.parseTree())
                    .isNotEmpty()
                    .isSubstringOf(split.textsByWorkspace.get("w0"));
        }
    }
}
