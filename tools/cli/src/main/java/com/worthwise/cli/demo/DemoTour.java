package com.worthwise.cli.demo;

import com.worthwise.cli.admin.OperationCommand;
import com.worthwise.cli.document.SearchCommand;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.WriteResult;
import com.worthwise.launcher.FakeEmbedderControl;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** The steps of the demo. Each throws if the cluster does not behave as the step says. */
final class DemoTour {
    static final String WORKSPACE_ID = "acme";

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final List<String> PAGE_IDS = List.of("roadmap.md", "handbook.md", "incident.md", "acquisition.md");
    private static final String LAUNCH_QUERY = "when does the mobile app launch";
    private static final String ACQUISITION_QUERY = "offer price for Larkspur Labs";
    private static final String OLD_DATE = "3 March";
    private static final String NEW_DATE = "9 April";

    private final WorthwiseClient client;
    private final FakeEmbedderControl embedder;
    private final PrintWriter output;

    DemoTour(WorthwiseClient client, FakeEmbedderControl embedder, PrintWriter output) {
        this.client = client;
        this.embedder = embedder;
        this.output = output;
    }

    void runTour() throws IOException, InterruptedException {
        loadPages();
        editPage();
        deletePage();
        output.printf("%n5. Compare every replica of the text, metadata and vector stores with the log%n");
        Operation verification =
                client.getAdmin().waitForOperation(client.getAdmin().startVerification(null), TIMEOUT);
        printDetail(OperationCommand.formatOperation(verification));
        requireClaim(
                verification.isSucceeded()
                        && verification.result() != null
                        && verification.result().countDifferences() == 0,
                "the stores agree with the log");
    }

    private void loadPages() throws IOException {
        output.printf("%n1. Save %d pages and search them%n", PAGE_IDS.size());
        long version = 0;
        for (String pageId : PAGE_IDS) {
            version = savePage(pageId, readSamplePage(pageId)).version();
        }
        requireClaim(containsText(showSearch(LAUNCH_QUERY, version), OLD_DATE), "the page is found");
    }

    private void editPage() throws IOException, InterruptedException {
        output.printf("%n2. Stall the embedder, and change the launch from %s to %s%n", OLD_DATE, NEW_DATE);
        long initialInputCount = embedder.getDocumentInputCount();
        embedder.setDocumentRate(0);
        WriteResult edit = savePage("roadmap.md", readSamplePage("roadmap.md").replace(OLD_DATE, NEW_DATE));
        requireClaim(!containsText(showSearch(LAUNCH_QUERY, 0), OLD_DATE), "the old text is gone");
        printDetail("The old text is gone at once. The response says how far behind it is.");

        output.printf("%n3. Resume the embedder%n");
        embedder.setDocumentRate(null);
        requireClaim(containsText(showSearch(LAUNCH_QUERY, edit.version()), NEW_DATE), "the new text is found");
        long embeddedCount = embedder.getDocumentInputCount() - initialInputCount;
        printDetail("The edit embedded " + embeddedCount + " of the page's " + edit.chunkCount() + " chunks.");
    }

    private void deletePage() {
        output.printf("%n4. Delete a page%n");
        requireClaim(containsText(showSearch(ACQUISITION_QUERY, 0), "Larkspur"), "the page is found");
        printDetail("Deleted acquisition.md at version "
                + client.deleteDocument(WORKSPACE_ID, "acquisition.md").version() + ".");
        requireClaim(!containsText(showSearch(ACQUISITION_QUERY, 0), "Larkspur"), "the deleted page is gone");
        printDetail("The very next search no longer returns it.");
    }

    private WriteResult savePage(String pageId, String text) {
        String title = text.substring("# ".length(), text.indexOf('\n'));
        WriteResult result = client.putDocument(
                WORKSPACE_ID, pageId, DocumentWrite.ofText(text).withTitle(title));
        printDetail("Saved " + pageId + " at version " + result.version() + " ("
                + TerminalText.formatCount(result.chunkCount(), "chunk") + ").");
        return result;
    }

    /** Prints the best hit and returns all of them, so that a claim of absence covers the whole workspace. */
    private SearchResponse showSearch(String query, long minVersion) {
        SearchRequest request = SearchRequest.ofQuery(query).withTopK(100).withTimeout(TIMEOUT);
        SearchResponse response =
                client.searchWorkspace(WORKSPACE_ID, minVersion == 0 ? request : request.withMinVersion(minVersion));
        SearchResponse best = new SearchResponse(
                response.hits().stream().limit(1).toList(), response.freshness(), response.partial());
        printDetail("> " + query + "\n"
                + SearchCommand.formatResponse(query, best).indent(2).stripTrailing());
        return response;
    }

    private void printDetail(String text) {
        output.println(text.indent(3).stripTrailing());
    }

    private static boolean containsText(SearchResponse response, String text) {
        return response.hits().stream().anyMatch(hit -> hit.text().contains(text));
    }

    private static void requireClaim(boolean holds, String claim) {
        if (!holds) {
            throw new CommandException("the demo expected that " + claim);
        }
    }

    private static String readSamplePage(String pageId) throws IOException {
        try (InputStream input = Objects.requireNonNull(DemoTour.class.getResourceAsStream(pageId))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
