package com.worthwise.testkit.bench;

import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violation;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Measures the time from an edit's ack to the first search response that holds its new chunk, by searching for that
 * chunk's text repeatedly. The page must get no other edit meanwhile, except the later saves of a typing session, whose
 * revision of the chunk counts too.
 */
final class FreshnessProbe {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final long MIN_INTERVAL_NANOS = 20_000_000;
    private static final int INTERVAL_DIVISOR = 8;
    private static final int TOP_K = 10;

    private final SystemUnderTest system;
    private final Workload workload;
    private final RunRecorder recorder;
    private final Edit edit;
    private final long version;
    private final String chunkText;
    private final long ackNanos;
    private final boolean isTyping;

    FreshnessProbe(RunContext context, Edit edit, long version, String chunkText, long ackNanos, boolean isTyping) {
        this.system = context.system();
        this.workload = context.workload();
        this.recorder = context.recorder();
        this.edit = edit;
        this.version = version;
        this.chunkText = chunkText;
        this.ackNanos = ackNanos;
        this.isTyping = isTyping;
    }

    /** Returns the nanoseconds since the ack, which exceed {@link #TIMEOUT} if the chunk was not found. */
    CompletableFuture<Long> measureDelay() {
        return searchForChunk(false);
    }

    private CompletableFuture<Long> searchForChunk(boolean exact) {
        Search search = workload.createSearchAsReader(edit.page(), chunkText, TOP_K, exact);
        recorder.addToCounter(RunRecorder.PROBE_SEARCHES, 1);
        return system.sendSearch(search)
                .handle((result, failure) -> handleResult(search, failure == null ? result : null))
                .thenCompose(Function.identity());
    }

    private CompletableFuture<Long> handleResult(Search search, @Nullable SearchResult result) {
        long elapsedNanos = System.nanoTime() - ackNanos;
        if (result != null) {
            workload.checkSearch(search, result);
        }
        if ((result != null && containsChunk(result)) || elapsedNanos > TIMEOUT.toNanos()) {
            return CompletableFuture.completedFuture(elapsedNanos);
        }
        if (result != null && !isTyping && claimsVersion(result)) {
            // An approximate index may miss the chunk, which recall accounts for. An exact search may not.
            if (!search.isExact()) {
                return searchForChunk(true);
            }
            recorder.recordViolation(new Violation(
                    Promise.FRESHNESS_IS_TRUTHFUL,
                    "an exact search in workspaceId=" + search.getWorkspaceId() + " lacks the new chunk of documentId="
                            + edit.page().getDocumentId() + " version=" + version + " despite "
                            + result.freshness()));
            return CompletableFuture.completedFuture(elapsedNanos);
        }
        Executor delayed = CompletableFuture.delayedExecutor(
                Math.max(MIN_INTERVAL_NANOS, elapsedNanos / INTERVAL_DIVISOR), TimeUnit.NANOSECONDS, Runnable::run);
        return CompletableFuture.completedFuture(false).thenComposeAsync(this::searchForChunk, delayed);
    }

    private boolean claimsVersion(SearchResult result) {
        return !result.partial()
                && result.freshness() != null
                && result.freshness().searchableVersion() >= version;
    }

    private boolean containsChunk(SearchResult result) {
        String documentId = edit.page().getDocumentId();
        byte[] text = chunkText.getBytes(StandardCharsets.UTF_8);
        return result.hits().stream()
                .anyMatch(hit -> hit.documentId().equals(documentId)
                        && (Arrays.equals(hit.text(), text) || (isTyping && isFromLaterSave(hit))));
    }

    /** An unchanged chunk is also returned at a later version, so the text must be one that this save did not have. */
    private boolean isFromLaterSave(SearchResult.Hit hit) {
        return hit.version() > version
                && !new String(edit.page().createText(), StandardCharsets.UTF_8)
                        .contains(new String(hit.text(), StandardCharsets.UTF_8));
    }
}
