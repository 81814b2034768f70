package com.worthwise.testkit.history;

import com.worthwise.client.model.SearchMode;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.testkit.load.ArrivalSchedule;
import com.worthwise.testkit.workload.TextGenerator;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Open-loop traffic with the edit mix of the reference workload. A fifth of it goes to a few very hot pages, on which
 * writes overlap. It also has what the checks need: conditional writes, reads, filters, exact searches, searches for a
 * page right after its ack, and the deletion and reopening of workspaces.
 */
public final class CheckedTraffic {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(5);
    private static final Duration REOPEN_DELAY = Duration.ofMillis(300);
    private static final int MAX_IN_FLIGHT_COUNT = 4000;

    private static final int HOT_PAGE_COUNT = 4;
    private static final int MAX_PARAGRAPH_COUNT = 60;
    /** One in this many searches is repeated in keyword or hybrid mode. */
    private static final int REPETITION_INTERVAL = 4;

    private static final int USER_COUNT = 3;
    private static final int GROUP_COUNT = 4;

    private final CheckedClient client;
    private final HistoryChecker checker;
    private final EventLoop loop;
    private final Clock clock;
    private final RandomGenerator random;
    private final List<WorkspaceHistory> workspaces;
    private final Shape shape;
    private int inFlightCount;
    private long searchCount;
    private boolean running;
    private int generation;

    /**
     * @param medianParagraphCount of a new page
     * @param workspaceDeletionRate the share of writes that delete and reopen a workspace other than the first
     */
    public record Shape(
            double writesPerSecond,
            double searchesPerSecond,
            int medianParagraphCount,
            double workspaceDeletionRate,
            boolean exactSearches) {
        public Shape(
                double writesPerSecond,
                double searchesPerSecond,
                int medianParagraphCount,
                double workspaceDeletionRate) {
            this(writesPerSecond, searchesPerSecond, medianParagraphCount, workspaceDeletionRate, true);
        }

        /** For a workspace that is much larger than its tracked documents. Three in four searches are then hybrid, with 4 to 30 words. */
        public Shape withoutExactSearches() {
            return new Shape(writesPerSecond, searchesPerSecond, medianParagraphCount, workspaceDeletionRate, false);
        }
    }

    /** The first of {@code workspaces} is the busiest and has the hot pages. Call all methods on the client's loop. */
    public CheckedTraffic(
            CheckedClient client, Clock clock, RandomGenerator random, List<WorkspaceHistory> workspaces, Shape shape) {
        this.client = client;
        this.checker = client.getChecker();
        this.loop = client.getConnection().getLoop();
        this.clock = clock;
        this.random = random;
        this.workspaces = List.copyOf(workspaces);
        this.shape = shape;
    }

    public void start() {
        running = true;
        generation++;
        startArrivals(shape.writesPerSecond, this::sendWrite);
        startArrivals(shape.searchesPerSecond, () -> sendSearch(chooseDocument()));
        startArrivals(shape.searchesPerSecond / 2, () -> client.readDocument(chooseDocument()));
    }

    public void stop() {
        running = false;
        generation++;
    }

    public boolean isRunning() {
        return running;
    }

    /** Returns the number of requests without an outcome, and of workspaces that wait to be reopened. */
    public int getInFlightCount() {
        return inFlightCount;
    }

    /** Begins the put of a new page with a lognormal number of paragraphs. */
    public Write beginNewPage(WorkspaceHistory workspace) {
        int paragraphCount = Math.clamp(
                Math.round(shape.medianParagraphCount * Math.exp(random.nextGaussian())), 1, MAX_PARAGRAPH_COUNT);
        return checker.beginPut(
                workspace.addDocument(), IntStream.range(0, paragraphCount).toArray(), chooseAccess(), 0);
    }

    private void startArrivals(double rate, Supplier<CompletableFuture<?>> operation) {
        if (rate > 0) {
            sendDueRequests(generation, new ArrivalSchedule(rate, clock.getMonotonicNanos(), random), operation);
        }
    }

    private void sendDueRequests(
            int runGeneration, ArrivalSchedule schedule, Supplier<CompletableFuture<?>> operation) {
        if (runGeneration != generation) {
            return;
        }
        long nowNanos = clock.getMonotonicNanos();
        schedule.sendDueRequests(nowNanos, _ -> {
            if (inFlightCount < MAX_IN_FLIGHT_COUNT) {
                trackOperation(operation.get());
            }
        });
        loop.schedule(
                schedule.getNextNanos() <= nowNanos ? Duration.ZERO : TICK_INTERVAL,
                () -> sendDueRequests(runGeneration, schedule, operation));
    }

    private void trackOperation(CompletableFuture<?> operation) {
        inFlightCount++;
        operation.whenComplete((_, _) -> inFlightCount--);
    }

    private CompletableFuture<?> sendWrite() {
        if (workspaces.size() > 1 && random.nextDouble() < shape.workspaceDeletionRate) {
            return deleteAndReopen(workspaces.get(random.nextInt(1, workspaces.size())));
        }
        Write write = beginEdit(chooseDocument());
        DocumentHistory document = write.document;
        return client.sendWrite(write).thenAccept(status -> {
            // A search right after the ack races with the stores, which is when a stale hit is most likely.
            if (running && status == 200 && document != null && random.nextInt(write.kind.isDeletion() ? 2 : 20) == 0) {
                trackOperation(sendSearch(document));
            }
        });
    }

    private Write beginEdit(DocumentHistory document) {
        int percentile = random.nextInt(100);
        long ifVersion = random.nextInt(percentile >= 93 ? 2 : 10) == 0 ? document.getLatestVersion() : 0;
        int[] paragraphIds = document.getParagraphIds();
        if (percentile >= 93) {
            return checker.beginDelete(document, ifVersion);
        } else if (percentile >= 85) {
            return beginNewPage(document.workspace);
        } else if (percentile >= 73) {
            return checker.beginPatch(document, chooseAccess(), ifVersion);
        } else if (paragraphIds.length == 0 || (percentile >= 63 && paragraphIds.length < MAX_PARAGRAPH_COUNT)) {
            int index = random.nextInt(paragraphIds.length + 1);
            paragraphIds = Arrays.copyOf(paragraphIds, paragraphIds.length + 1);
            System.arraycopy(paragraphIds, index, paragraphIds, index + 1, paragraphIds.length - 1 - index);
            paragraphIds[index] = chooseParagraphId();
        } else if (percentile >= 3) {
            paragraphIds[random.nextInt(paragraphIds.length)] = chooseParagraphId();
        }
        return checker.beginPut(document, paragraphIds, chooseAccess(), ifVersion);
    }

    /** Repeats each step until it succeeds, so that no workspace stays deleted. */
    private CompletableFuture<?> deleteAndReopen(WorkspaceHistory workspace) {
        Write deletion = checker.beginWorkspaceDeletion(workspace);
        return client.sendWrite(deletion)
                .thenCompose(status -> Futures.createDelay(loop, REOPEN_DELAY)
                        .thenCompose(_ -> status == 200
                                ? client.reopenWorkspace(workspace, deletion.version)
                                : CompletableFuture.completedFuture(status)))
                .thenCompose(status -> status == 200 || status == 410 || status == 412
                        ? CompletableFuture.completedFuture(true)
                        : deleteAndReopen(workspace).thenApply(_ -> true));
    }

    private CompletableFuture<?> sendSearch(DocumentHistory document) {
        int chunkSelector = random.nextInt();
        Probe probe = Probe.createExactProbe(document, chunkSelector, random.nextInt(10) < 7 ? 10 : 50)
                // An exact search scans the whole workspace.
                .withExact(shape.exactSearches
                        && random.nextInt(2 + document.workspace.getDocuments().size() / 500) == 0)
                .withAccess(
                        random.nextBoolean() ? 0 : 1 + random.nextInt(USER_COUNT),
                        random.nextInt(5) == 0 ? random.nextInt(GROUP_COUNT) : null);
        if (random.nextInt(20) == 0) {
            probe = probe.withMinVersion(document.getLatestVersion());
        }
        boolean repeated = ++searchCount % REPETITION_INTERVAL == 0;
        if (!shape.exactSearches && !repeated) {
            probe = probe.withRanking(SearchMode.HYBRID, 0)
                    .withQuery(TextGenerator.selectWords(probe.query(), random.nextInt(4, 31), random));
        } else if (shape.exactSearches && repeated) {
            trackOperation(client.runSearch(probe.withRanking(
                    searchCount % (2 * REPETITION_INTERVAL) == 0 ? SearchMode.KEYWORD : SearchMode.HYBRID,
                    Math.floorMod(chunkSelector, 3))));
        }
        return client.runSearch(probe);
    }

    private DocumentHistory chooseDocument() {
        boolean hot = random.nextInt(5) == 0;
        WorkspaceHistory workspace = workspaces.get(hot ? 0 : chooseSkewedIndex(workspaces.size(), 2));
        List<DocumentHistory> documents = workspace.getDocuments();
        if (documents.isEmpty()) {
            return workspace.addDocument();
        }
        return documents.get(
                hot
                        ? random.nextInt(Math.min(HOT_PAGE_COUNT, documents.size()))
                        : chooseSkewedIndex(documents.size(), 5));
    }

    /** Exponents 2 and 5 approximate Zipf distributions of 0.5 and 0.8. */
    private int chooseSkewedIndex(int count, int exponent) {
        return (int) (count * Math.pow(random.nextDouble(), exponent));
    }

    /** A quarter of the IDs are small, so that text returns to a page and also occurs twice in it. */
    private int chooseParagraphId() {
        return random.nextInt(random.nextInt(4) == 0 ? 8 : 1 << 20);
    }

    private Access chooseAccess() {
        return new Access(random.nextInt(10) < 7 ? 0 : 1 + random.nextInt(USER_COUNT), random.nextInt(GROUP_COUNT));
    }
}
