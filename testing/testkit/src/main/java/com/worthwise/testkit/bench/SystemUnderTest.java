package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.WriteOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The driver of a system that the benchmark measures. Thread-safe. Only the methods that return a future never block. */
public interface SystemUnderTest extends AutoCloseable {
    /**
     * Writes new pages in bulk and returns their outcomes in order. The caller resends those that are not acked, so a
     * failure that no retry can fix is a {@link BenchmarkException}.
     */
    List<WriteOutcome> loadPages(List<Edit> pages);

    boolean containsPage(Page page);

    /** Returns whether every acked write to the workspace is searchable. */
    boolean isSearchable(String workspaceId);

    /** Sends one request for {@code edit}. The future completes normally, within the request timeout. */
    CompletableFuture<WriteOutcome> sendEdit(Edit edit);

    /** The future completes within the request timeout. A failure is a {@link SearchFailedException}. */
    CompletableFuture<SearchResult> sendSearch(Search search);

    /** Like {@link #sendEdit(Edit)}. A system with gateways passes the URL of each attempt to {@code onGateway}. */
    default CompletableFuture<WriteOutcome> sendTracedEdit(Edit edit, Consumer<String> onGateway) {
        return sendEdit(edit);
    }

    default CompletableFuture<SearchResult> sendTracedSearch(Search search, Consumer<String> onGateway) {
        return sendSearch(search);
    }

    ResourceUsage readUsage();

    /** Like {@link #readUsage}, but later results do not grow by what a process that is unreachable now has used so far. */
    default ResourceUsage readBaselineUsage() {
        return readUsage();
    }

    @Override
    void close();
}
