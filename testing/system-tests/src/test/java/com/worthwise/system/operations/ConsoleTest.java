package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ApiKey;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.WorkspaceLimits;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.logging.LogType;

/** Uses the console in headless Chromium. */
@Timeout(600)
final class ConsoleTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static TemporaryCluster temporary;
    private static LocalCluster cluster;
    private static WorthwiseClient client;
    private static ChromeDriver browser;
    private static String consoleUrl;
    private static Path backupDirectory;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) throws IOException {
        backupDirectory = BackupOutage.createDirectory(directory);
        browser = ConsoleBrowser.startBrowser();
        temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3")
                .withSetting("backlog.max_chunks_per_workspace", "12")
                .withSetting("backup.url", backupDirectory.toUri().toString()));
        cluster = temporary.getCluster();
        client = cluster.createClient();
        consoleUrl = cluster.readClusterFile().gateways().getFirst() + "/console";
    }

    @AfterAll
    static void stopClusterAndBrowser() {
        try (TemporaryCluster _ = temporary;
                WorthwiseClient _ = client) {
            if (browser != null) {
                browser.quit();
            }
        }
    }

    @BeforeEach
    void openConsole() {
        browser.get("about:blank");
        browser.manage().logs().get(LogType.BROWSER);
        browser.get(consoleUrl);
    }

    @Test
    void showsNothingWithoutValidKey() {
        signIn("wrong");
        waitForText("#error", text -> text.contains("401"));
        assertThat(findElement("#dashboard").isDisplayed()).isFalse();
        assertThat(browser.getPageSource()).doesNotContain("node-1");
    }

    @Test
    void readKeyCanOnlySearch() {
        putSearchable("reading", "page", DocumentWrite.ofText("quarterly figures"));
        signIn(client.getAdmin()
                .createKey("reader", List.of("read"), List.of("reading"))
                .key());
        waitForText("#health", text -> text.equals("No admin scope"));
        submitSearch("reading", "figures");
        waitForText(".chunk", text -> text.equals("quarterly figures"));
        submitSearch("other", "figures");
        waitForText("#results", text -> text.contains("403"));
        assertThat(browser.getPageSource()).doesNotContain("node-1");
    }

    @Test
    void revokedKeyIsSignedOut() {
        ApiKey key = client.getAdmin().createKey("operator", List.of("admin"), List.of());
        signIn(key.key());
        waitForText("#nodes", text -> text.contains("node-1"));
        assertThat(browser.executeScript("return localStorage.length + sessionStorage.length + document.cookie.length"))
                .isEqualTo(0L);
        assertThat(browser.getCurrentUrl()).isEqualTo(consoleUrl);
        client.getAdmin().revokeKey(key.keyId());
        waitForText("#error", text -> text.contains("401"));
        assertThat(findElement("#dashboard").isDisplayed()).isFalse();
    }

    @Test
    void showsHtmlAsText() {
        String markup =
                "<img src=x onerror=\"document.title='changed'\"><script>document.title='changed'</script><b>bold</b> &amp;";
        long version = putSearchable(
                "<i>w</i>", "<u>id</u>", DocumentWrite.ofText(markup).withTitle(markup));
        signInAsAdministrator();
        submitSearch("<i>w</i>", "bold");
        waitForText(".chunk", markup::equals);
        assertThat(readText(".hit h3 span")).isEqualTo(markup);
        assertThat(readText(".source")).isEqualTo("<u>id</u> · version " + version + " · chunk 0");
        assertThat(readText(".freshness")).contains("Up to date", "searchable version " + version);
        assertThat(browser.findElements(By.cssSelector("#results :is(img, script, b, u)")))
                .isEmpty();
        assertThat(browser.getTitle()).isEqualTo("Worthwise console");
        assertNoBrowserErrors();

        assertThat(browser.executeScript("try { document.body.innerHTML = 'x'; } catch (error) { return error.name; }"))
                .as("the Content-Security-Policy refuses HTML from a string")
                .isEqualTo("TypeError");
    }

    @Test
    void followsBacklogNodeFailureAndSplit() throws IOException, InterruptedException {
        for (int index = 0; index < 8; index++) {
            putSearchable("splitting", "page-" + index, DocumentWrite.ofText("paragraph number" + index));
        }
        signInAsAdministrator();
        assertThat(readText("#nodes")).contains("node-1", "node-2", "node-3", "(controller)");
        assertThat(browser.findElements(By.cssSelector(".uplot canvas"))).hasSize(3);

        try (FakeEmbedderControl embedder =
                new FakeEmbedderControl(cluster.readClusterFile().embedder())) {
            embedder.setDocumentRate(0);
            try {
                client.putDocument("splitting", "pending", DocumentWrite.ofText("waits for the embedder"));
                waitForText("#totals", text -> text.endsWith("Embedding backlog1"));
                waitForText("#lag-plot .u-series:last-child", text -> text.matches("vector[1-9].*"));
                submitSearch("splitting", "paragraph");
                waitForText(".freshness", text -> text.contains("ms behind"));
            } finally {
                embedder.setDocumentRate(null);
            }
        }

        cluster.pauseNode("node-3");
        try {
            waitForText("#nodes", text -> text.contains("down"));
            waitForText("#health", text -> text.equals("Degraded"));
        } finally {
            cluster.resumeNode("node-3");
        }
        assertThat(cluster.waitUntilHealthy(TIMEOUT)).isTrue();
        String operationId = client.getAdmin().startSplit("vector", "splitting");
        assertThat(client.getAdmin().waitForOperation(operationId, TIMEOUT).isSucceeded())
                .isTrue();
        List<ClusterStatus.Shard> shards = client.getAdmin().getClusterStatus("splitting").shards().stream()
                .filter(shard -> shard.store().equals("vector"))
                .toList();
        assertThat(shards).hasSize(2);
        for (ClusterStatus.Shard shard : shards) {
            waitForText("#ranges", text -> text.contains("#" + shard.shardId() + " epoch " + shard.epoch()));
        }
        findElement(".range.log").click();
        waitForText("#range-details", text -> text.contains("Applied version") && text.contains("(leader)"));
    }

    @Test
    void marksRangeOfRunningSplit() {
        signInAsAdministrator();
        // A split of a small shard can end between two polls, so the page is given a status that has one.
        Object texts = browser.executeAsyncScript("""
                const [key, done] = arguments;
                const status = await (await fetch("/v1/admin/cluster", { headers: { authorization: `Bearer ${key}` } })).json();
                const { shard_id } = status.shards.at(-1);
                status.finished_operations = [];
                status.operations = [{ kind: "split", state: "running", shard_id, progress: 0.5, detail: "copying" }];
                (await import("/console/ranges.js")).renderRanges(status);
                done([...document.querySelectorAll(".changing small, .operation")].map((element) => element.textContent));
                """, cluster.readClusterFile().readApiKey());
        assertThat(texts).isEqualTo(List.of("split 50%", "split50%copying"));
    }

    @Test
    void reportsAStoppedEmbedder() {
        putSearchable("embedding", "page", DocumentWrite.ofText("quarterly figures"));
        signInAsAdministrator();
        cluster.stopNode(LocalCluster.EMBEDDER_NAME);
        try {
            submitSearch("embedding", "figures");
            waitForText("#health", text -> text.equals("Embedder failingRequests failing"));
        } finally {
            cluster.startCluster();
        }
        waitForText("#health", text -> text.equals("Healthy"));
    }

    @Test
    void reportsAnEmbedderThatHangsWithOneChunkWaiting() {
        signInAsAdministrator();

        cluster.pauseNode(LocalCluster.EMBEDDER_NAME);
        try {
            client.putDocument("hanging", "page", DocumentWrite.ofText("waits for the embedder"));
            waitForText("#health", text -> text.matches("Embedder failingLag \\d+ s"));
        } finally {
            cluster.resumeNode(LocalCluster.EMBEDDER_NAME);
        }
        waitForText("#health", text -> text.equals("Healthy"));
    }

    @Test
    void reportsTheRefusedOperationsOfABatch() {
        signInAsAdministrator();
        String operations = IntStream.range(0, 16)
                .mapToObj(
                        "{\"op\": \"put\", \"workspace_id\": \"full\", \"document_id\": \"%d\", \"text\": \"new\"}"
                                ::formatted)
                .collect(Collectors.joining(",", "{\"operations\": [", "]}"));

        HttpResponse<String> response = NodeHttp.sendRequest(
                "POST",
                cluster.readClusterFile().gateways().getFirst() + "/v1/batch",
                cluster.readClusterFile().readApiKey(),
                operations);

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.body()).contains("backlog_full");
        waitForText("#health", text -> text.equals("Requests failing"));
    }

    @Test
    void sendsTheFilterAsTyped() {
        putSearchable("numbers", "a", DocumentWrite.ofText("exact").withAttributes(Map.of("id", 1234567890123456789L)));
        putSearchable(
                "numbers", "b", DocumentWrite.ofText("rounded").withAttributes(Map.of("id", 1234567890123456800L)));
        signInAsAdministrator();

        findElement("#filter").sendKeys("{\"id\":1234567890123456789}");
        submitSearch("numbers", "any");
        waitForText("#results", text -> text.contains("1 hit"));
        assertThat(readText(".chunk")).isEqualTo("exact");

        findElement("#filter").sendKeys(Keys.BACK_SPACE, ",\"id\":1}", Keys.ENTER);
        waitForText("#results", text -> text.startsWith("400") && text.contains("id"));
    }

    @Test
    void searchesAsAPrincipalThatContainsAComma() {
        putSearchable("directory", "a", DocumentWrite.ofText("whole").withReaders(List.of("cn=ann,ou=sales")));
        putSearchable("directory", "b", DocumentWrite.ofText("part").withReaders(List.of("ou=sales")));
        signInAsAdministrator();

        findElement("#principals").clear();
        findElement("#principals").sendKeys("[\"cn=ann,ou=sales\"]");
        submitSearch("directory", "any");

        waitForText("#results", text -> text.contains(" hit"));
        assertThat(readText("#results")).contains("1 hit").endsWith("whole");

        findElement("#principals").sendKeys(Keys.BACK_SPACE, Keys.ENTER);
        waitForText("#results", text -> text.startsWith("The list of principals is not JSON"));
    }

    @Test
    void namesACharacterThatNoKeyHas() {
        signIn("\u201C" + cluster.readClusterFile().readApiKey());

        waitForText("#error", text -> !text.isEmpty());
        assertThat(readText("#error")).contains("API key", "U+201C");
    }

    @Test
    void namesAnInvalidWorkspaceIdAndKeepsTheStatus() {
        signInAsAdministrator();

        findElement("#range-workspace").sendKeys(".");
        waitForText("body", text -> text.contains("400: "));
        assertThat(readText("#range-error")).contains("workspace_id");
        assertThat(readText("#error")).isEmpty();
        waitForText("#health", text -> text.equals("Healthy"));

        submitSearch("..", "any");
        waitForText("#results", text -> text.startsWith("A workspace ID cannot be"));
    }

    @Test
    void clipsNoLabelOfManyRanges() {
        signInAsAdministrator();

        Object clippedCount = browser.executeAsyncScript("""
                const done = arguments[0];
                const shards = Array.from({ length: 20 }, (_, index) => (
                  { store: "text", shard_id: 1000 + index, epoch: 1234, start_key: `${10 + index}`, end_key: `${11 + index}`, replicas: [] }));
                (await import("/console/ranges.js")).renderRanges({ shards, operations: [], finished_operations: [] });
                done([...document.querySelectorAll(".range")].filter((range) => range.scrollWidth > range.clientWidth).length);
                """);

        assertThat(clippedCount).isEqualTo(0L);
    }

    @Test
    void plotsRatesBelowOneRequestPerPartitionAndSearchLatency() {
        signInAsAdministrator();
        waitForText("#throughput-plot .u-legend", text -> text.endsWith("writes0searches0failures0"));
        putSearchable("rates", "page", DocumentWrite.ofText("quarterly figures"));
        waitForText("#throughput-plot .u-legend", text -> text.matches(".*writes0\\.\\d+searches0\\.\\d+failures0"));
        waitForText("#latency-plot .u-legend", text -> text.matches(".*p50\\d.*p99\\d.*"));
    }

    @Test
    void showsNoSizeForAnUnreachableShard() {
        signInAsAdministrator();
        Object texts = browser.executeAsyncScript("""
                const [key, done] = arguments;
                const status = await (await fetch("/v1/admin/cluster", { headers: { authorization: `Bearer ${key}` } })).json();
                const [{ renderRanges }, { renderTotals }] = [await import("/console/ranges.js"), await import("/console/nodes.js")];
                const shard = status.shards.find(({ store }) => store === "metadata");
                shard.replicas.forEach((replica) => Object.assign(replica, { state: "down", chunk_count: 0 }));
                renderRanges(status, [shard]);
                renderTotals(status);
                done(document.querySelector(".range small").textContent + document.getElementById("totals").textContent);
                """, cluster.readClusterFile().readApiKey());
        assertThat(texts).asString().startsWith("size unknown").contains("Chunks≥ ");
    }

    @Test
    void filtersHitsAndNamesAnUnknownWorkspace() {
        putSearchable("filtering", "a", DocumentWrite.ofText("sales figures").withAttributes(Map.of("team", "sales")));
        putSearchable("filtering", "b", DocumentWrite.ofText("legal figures").withAttributes(Map.of("team", "legal")));
        signInAsAdministrator();
        findElement("#filter").sendKeys(findElement("#filter").getDomAttribute("placeholder"));
        submitSearch("filtering", "legal figures");
        waitForText("#results", text -> text.contains("1 hit") && text.endsWith("sales figures"));
        submitSearch("mistyped", "figures");
        waitForText("#results", text -> text.startsWith("404"));
        findElement("#filter").sendKeys("}", Keys.ENTER);
        waitForText("#results", text -> text.startsWith("The filter is not JSON"));
    }

    @Test
    void findsATitleInKeywordMode() {
        putSearchable("titles", "a", DocumentWrite.ofText("").withTitle("Incident INC-4711"));
        putSearchable("titles", "b", DocumentWrite.ofText("quarterly figures"));
        signInAsAdministrator();
        findElement("#mode").sendKeys("keyword");
        submitSearch("titles", "inc-4711");
        waitForText("#results", text -> text.contains("1 hit") && text.contains("Incident INC-4711"));
    }

    @Test
    void findsTheRangesOfAWorkspaceAndKeepsTheResultsOfOperations() {
        putSearchable("single", "page", DocumentWrite.ofText("one page cannot be split"));
        signInAsAdministrator();
        assertThat(browser.findElements(By.cssSelector(".range"))).hasSizeGreaterThan(4);
        findElement("#range-workspace").sendKeys("single");
        waitForText(
                "#ranges",
                text -> text.chars().filter(character -> character == '#').count() == 4);

        client.getAdmin().startVerification("single");
        waitForText(".operation", text -> text.startsWith("verificationsucceeded"));
        client.getAdmin().startSplit("text", "never-written");
        waitForText(".operation", text -> text.startsWith("splitfailed"));
    }

    @Test
    void linksToOtherGatewaysWhenItsOwnStops() {
        signInAsAdministrator();
        cluster.stopNode("node-1");
        try {
            waitForText("#error", text -> text.endsWith("does not answer. Other gateways: node-2 node-3"));
            assertThat(readText("#totals")).startsWith("Nodes upunknown");
            assertThat(browser.executeScript(
                            "return [...document.querySelectorAll('#nodes .badge')].map((badge) => badge.textContent)"))
                    .isEqualTo(List.of("unreachable", "unknown", "unknown"));
            browser.executeScript("document.querySelector('#error a').click()");
            assertThat(Polling.waitUntil(
                            TIMEOUT,
                            () -> browser.getCurrentUrl()
                                    .equals(cluster.readClusterFile().gateways().get(1) + "/console")))
                    .isTrue();
            waitForText("#sign-in h2", text -> text.equals("Sign in"));
        } finally {
            cluster.startCluster();
        }
    }

    @Test
    void looksUpEachStateOfAPage() throws IOException, InterruptedException {
        DocumentWrite page = DocumentWrite.ofText("quarterly figures")
                .withReaders(List.of("group:hr", "<b>ann</b>"))
                .withAttributes(Map.of("id", 1234567890123456789L));
        long version = putSearchable("lookup", "a/live", page);
        long deletedVersion = client.deleteDocument("lookup", "removed").version();
        signInAsAdministrator();

        submitLookup("lookup", "a/live");
        waitForText("#page", text -> text.endsWith("all embedded"));
        assertThat(readText("#page"))
                .isEqualTo("StateLiveVersion" + version
                        + "Readersgroup:hr<b>ann</b>Attributes{\"id\":1234567890123456789}Chunks1 all embedded");
        submitLookup("lookup", "removed");
        waitForText("#page", text -> text.startsWith("StateDeleted") && text.endsWith("version" + deletedVersion));
        submitLookup("lookup", "mistyped");
        waitForText("#page", text -> text.equals("StateAbsentCausethe document does not exist"));
        submitLookup("mistyped", "a/live");
        waitForText("#page", text -> text.equals("StateAbsentCausethe workspace does not exist"));
        findElement("#explained-id").sendKeys("a/live");
        submitSearch("lookup", "figures");
        waitForText(".explanation", text -> text.startsWith("readers none of principals"));

        try (FakeEmbedderControl embedder =
                new FakeEmbedderControl(cluster.readClusterFile().embedder())) {
            embedder.updateConfig("{\"documents\": {\"failing_text\": \"refusedword\"}}");
            putSearchable("lookup", "refused", DocumentWrite.ofText("refusedword"));
            submitLookup("lookup", "refused");
            waitForText("#page", text -> text.endsWith("Chunks1 1 rejected"));
            client.deleteDocument("lookup", "refused");
            embedder.setDocumentRate(0);
            try {
                client.putDocument("lookup", "waiting", DocumentWrite.ofText("waits for the embedder"));
                waitForText("#health", text -> text.matches(".*Lag \\d+ s"));
                submitLookup("lookup", "waiting");
                waitForText("#page", text -> text.endsWith("Chunks1 1 pending"));
            } finally {
                embedder.setDocumentRate(null);
            }
        }
    }

    @Test
    void lookupNamesARefusedSearchAndEndsWhenTheFormChanges() {
        putSearchable("limited", "page", DocumentWrite.ofText("quarterly figures"));
        signInAsAdministrator();
        client.getAdmin().putLimits("limited", new WorkspaceLimits(0L, null, null));

        waitForLookup("limited", "page", text -> text.contains("Searchfailed 429"));
        assertThat(readText("#page")).doesNotContain("vector replica", "all embedded");

        findElement("#lookup-id").sendKeys("2");
        assertThat(readText("#page")).isEmpty();
    }

    @Test
    void lookupNamesAShardThatIsDownAndAPartitionWithoutMajority() {
        try (TemporaryCluster separate = TemporaryCluster.startCluster(
                        ClusterSpec.parseNodes("log=3,text=1,metadata=1,vector=1,gateway=1"));
                WorthwiseClient writer = separate.getCluster().createClient()) {
            LocalCluster nodes = separate.getCluster();
            writer.putDocument("w", "page", DocumentWrite.ofText("quarterly figures"));
            browser.get(nodes.readClusterFile().gateways().getFirst() + "/console");
            signIn(nodes.readClusterFile().readApiKey());
            waitForText("#health", text -> text.equals("Healthy"));

            for (String name : List.of("metadata-1", "text-1")) {
                waitForLookup("w", "page", text -> text.endsWith("all embedded"));
                nodes.killNode(name);
                waitForLookup("w", "page", text -> text.matches("(?s).*Search(partial|failed 503).*"));
                nodes.startNode(name);
            }
            List.of("log-2", "log-3").forEach(nodes::killNode);
            waitForLookup("w", "page", text -> text.startsWith("503"));
        }
    }

    @Test
    void showsWorkspacesResourcesZonesAndTheBackup() {
        String paragraphs = IntStream.range(0, 40)
                .mapToObj(index -> ("word" + index + " ").repeat(130))
                .collect(Collectors.joining("\n\n"));
        putSearchable("<i>largest</i>", "page", DocumentWrite.ofText(paragraphs));
        for (int count = 0; count < 100; count++) {
            client.searchWorkspace("busiest", SearchRequest.ofQuery("any"));
        }
        signInAsAdministrator();

        waitForText("#largest", text -> text.startsWith("WorkspaceChunks<i>largest</i>40"));
        waitForText("#busiest", text -> text.startsWith("WorkspaceSearches/sbusiest"));
        findElement("#busiest-measure").sendKeys("writes");
        waitForText("#busiest", text -> text.startsWith("WorkspaceWrites/s"));
        findElement("#largest button").click();
        waitForText("#range-note", text -> text.startsWith("Pages: 1, chunks: 40."));
        assertThat(browser.findElements(By.cssSelector("#nodes .usage")))
                .hasSize(6)
                .allMatch(usage -> usage.getText().matches("[1-9][\\d.]* [MGT]iB of [1-9][\\d.]* [MGT]iB"));
        assertThat(
                        browser.executeScript(
                                "const { scrollWidth, clientWidth } = document.getElementById('nodes'); return scrollWidth <= clientWidth"))
                .as("every column of the nodes is visible")
                .isEqualTo(true);
        waitForText("#zones", text -> text.contains("node-11 / 1no outage"));
        waitForText("#backup", text -> text.matches("StaterunningLocationfile:.*Restorable2.*Z to 2.*ZLag.*Size.*"));
        assertNoBrowserErrors();
    }

    @Test
    void namesAFailingBackupWithItsCause() throws IOException {
        signInAsAdministrator();
        try (BackupOutage _ = new BackupOutage(backupDirectory)) {
            client.putDocument("unprotected", "page", DocumentWrite.ofText("not in the backup"));
            waitForText("#health", text -> text.contains("Backup failing"));
            waitForText("#problems", text -> text.matches("(?s).*Backup failing: node node-\\d: .+"));
        }
        waitForText("#health", text -> text.equals("Healthy"));
        assertThat(findElement("#problems").isDisplayed()).isFalse();
    }

    @Test
    void showsNoRangeForAWorkspaceThatDoesNotExist() {
        signInAsAdministrator();

        findElement("#range-workspace").sendKeys("never-written");

        waitForText("#range-note", text -> text.equals("This workspace does not exist."));
        assertThat(readText("#ranges")).doesNotContain("#");
    }

    @Test
    void withdrawsTheStatusBeforeTheRequestToAHungGatewayFails() {
        signInAsAdministrator();
        cluster.pauseNode("node-1");
        try {
            waitForText("#health", text -> text.equals("No status"));
            assertThat(readText("#error")).isEmpty();
        } finally {
            cluster.resumeNode("node-1");
        }
        waitForText("#health", text -> text.equals("Healthy"));
    }

    @Test
    void explainsAControllerWithoutMajority() {
        signInAsAdministrator();
        List.of("node-2", "node-3").forEach(cluster::pauseNode);
        try {
            waitForText("#error", text -> !text.isEmpty());
            assertThat(readText("#error"))
                    .startsWith("The controller has no leader")
                    .doesNotContain("127.0.0.1", "do not need");
            waitForText("#problems", text -> text.contains("Ranges unavailable: this node reaches no majority"));
        } finally {
            List.of("node-2", "node-3").forEach(cluster::resumeNode);
        }
        waitForText("#health", text -> text.equals("Healthy"));
    }

    @Test
    void estimatesNoLatencyAboveTheSlowestSearch() {
        Object percentiles = browser.executeAsyncScript("""
                const createNode = (slowest_search_ms, ...buckets) => ({ traffic: { slowest_search_ms, searches_per_second: 1,
                  search_latency_buckets: buckets.map(([max_ms, searches_per_second]) => ({ max_ms, searches_per_second })) } });
                const status = { nodes: [createNode(567, [500, 0], [1000, 1]), createNode(9, [8, 0], [10, 1])] };
                const { estimateSearchLatency } = await import("/console/traffic.js");
                arguments[0]([0.25, 0.99].map((quantile) => Math.round(estimateSearchLatency(status, quantile))));
                """);
        assertThat(percentiles).isEqualTo(List.of(9L, 566L));
    }

    @Test
    void refreshKeepsTheSelectionAndTheFocus() {
        putSearchable("focus", "page", DocumentWrite.ofText("quarterly figures"));
        signInAsAdministrator();
        waitForText("#largest button", text -> !text.isEmpty());
        browser.executeScript("""
                window.focusedButton = document.querySelector("#largest button");
                focusedButton.focus();
                getSelection().selectAllChildren(document.querySelector("#nodes tr:last-child small"));
                """);
        String address = readText("#nodes tr:last-child small");

        // The list of workspaces is refreshed with every fifth status.
        for (int count = 0; count < 7; count++) {
            String sampleTime = readText("#lag-plot .u-series");
            waitForText("#lag-plot .u-series", text -> !text.equals(sampleTime));
        }

        assertThat(browser.executeScript(
                        "return [getSelection().toString(), document.activeElement === focusedButton]"))
                .isEqualTo(List.of(address, true));
    }

    @Test
    void servesOnlyItsOwnFiles() {
        for (String path : List.of("/index.html", "/../openapi.json", "/ConsoleFiles.class", "x")) {
            assertThat(NodeHttp.fetchUrl(consoleUrl + path).statusCode())
                    .as(path)
                    .isEqualTo(404);
        }
    }

    private static long putSearchable(String workspaceId, String documentId, DocumentWrite fields) {
        long version = client.putDocument(workspaceId, documentId, fields).version();
        client.searchWorkspace(
                workspaceId,
                SearchRequest.ofQuery("any").withMinVersion(version).withTimeout(Duration.ofMinutes(1)));
        return version;
    }

    /** Repeats the lookup until its result meets {@code condition}. */
    private static void waitForLookup(String workspaceId, String documentId, Predicate<String> condition) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> {
                    submitLookup(workspaceId, documentId);
                    waitForText("#page", text -> !text.startsWith("Looking up"));
                    return condition.test(readText("#page"));
                }))
                .as(() -> readText("#page"))
                .isTrue();
    }

    private static void signIn(String apiKey) {
        findElement("#api-key").sendKeys(apiKey, Keys.ENTER);
    }

    private static void signInAsAdministrator() {
        signIn(cluster.readClusterFile().readApiKey());
        waitForText("#health", text -> text.equals("Healthy"));
    }

    private static void submitSearch(String workspaceId, String query) {
        findElement("#workspace").clear();
        findElement("#workspace").sendKeys(workspaceId);
        findElement("#query").clear();
        findElement("#query").sendKeys(query, Keys.ENTER);
    }

    private static void submitLookup(String workspaceId, String documentId) {
        findElement("#lookup-workspace").clear();
        findElement("#lookup-workspace").sendKeys(workspaceId);
        findElement("#lookup-id").clear();
        findElement("#lookup-id").sendKeys(documentId, Keys.ENTER);
    }

    private static WebElement findElement(String selector) {
        return browser.findElement(By.cssSelector(selector));
    }

    private static String readText(String selector) {
        return ConsoleBrowser.readText(browser, selector);
    }

    private static void waitForText(String selector, Predicate<String> condition) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> condition.test(readText(selector))))
                .as(() -> selector + " has the text \"" + readText(selector) + "\"; browser log: "
                        + browser.manage().logs().get(LogType.BROWSER).getAll())
                .isTrue();
    }

    /** Script errors and violations of the Content-Security-Policy are logged as severe. */
    private static void assertNoBrowserErrors() {
        assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
                .noneMatch(entry -> entry.getLevel().equals(Level.SEVERE));
    }
}
