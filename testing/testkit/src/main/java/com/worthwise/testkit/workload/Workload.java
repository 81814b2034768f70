package com.worthwise.testkit.workload;

import com.worthwise.client.model.SearchMode;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates one worker's edits and searches on a loaded corpus, and checks their results. Thread-safe.
 *
 * <p>For each {@link #createEdit}, call {@link #completeEdit} with the outcome and then {@link #releasePage}. Until
 * then no other edit goes to that page, as with an editor that saves one revision at a time. Send a search right after
 * {@link #createSearch}, and pass its response to {@link #checkSearch}.
 */
public final class Workload {
    private static final List<EditKind> EDIT_KINDS = List.of(EditKind.values());
    private static final int MAX_PAGE_DRAWS = 64;
    private static final int DRAWS_PER_WORKSPACE = 4;

    private final PageStates pages;
    private final CorpusShape shape;
    private final TrafficShape traffic;
    private final Worker worker;
    private final long retentionNanos;
    private final Consumer<Violation> violationListener;
    private final WorkspaceSampler workspaces;
    private final WeightedSampler editKinds;
    private final WeightedSampler topKs;
    private final ResponseChecker checker;
    private final LongAdder redrawnEditCount = new LongAdder();

    /**
     * @param dimensions the dimensions of the system's fake embedder
     * @param requestTimeout the longest time from {@link #createSearch} to {@link #checkSearch}
     */
    public Workload(
            PageStates pages,
            TrafficShape traffic,
            Worker worker,
            int dimensions,
            Duration requestTimeout,
            Consumer<Violation> violationListener) {
        this.pages = pages;
        this.shape = pages.getCorpus().getShape();
        this.traffic = traffic;
        this.worker = worker;
        this.retentionNanos = 2 * requestTimeout.toNanos();
        this.violationListener = violationListener;
        this.workspaces = new WorkspaceSampler(pages.getCorpus(), traffic, worker::ownsWorkspace);
        this.editKinds = new WeightedSampler(traffic.editWeights());
        this.topKs = new WeightedSampler(traffic.topKWeights());
        this.checker = new ResponseChecker(pages, dimensions, violationListener);
        CorpusShape.requireRange("principalCount", traffic.principalCount(), 1, shape.userCount());
    }

    /** Returns this worker's share of the traffic of all workers. If it is 0, the worker cannot create requests. */
    public double getTrafficShare() {
        return workspaces.getTrafficShare();
    }

    public TrafficShape getTrafficShape() {
        return traffic;
    }

    /** Returns how many edits went to another page because the one drawn first was reserved or deleted. */
    public long getRedrawnEditCount() {
        return redrawnEditCount.sum();
    }

    public Edit createEdit(RandomGenerator random) {
        EditKind kind = EDIT_KINDS.get(editKinds.drawIndex(random));
        PageHistory history = kind == EditKind.CREATE ? null : reserveLivePage(random);
        Edit edit;
        if (history == null) {
            history = pages.reserveFreeSlot();
            if (history == null) {
                history = pages.reserveNewSlot(workspaces.drawWorkspace(random));
            }
            edit = createPut(EditKind.CREATE, history.createSuccessor(shape), null);
        } else {
            edit = editPage(kind, history, random);
        }
        history.beginWrite(edit);
        return edit;
    }

    /** Returns null if no live page is free. */
    public @Nullable TypingSession startTypingSession(RandomGenerator random) {
        PageHistory history = reserveLivePage(random);
        return history == null ? null : new TypingSession(history, random);
    }

    public void completeEdit(Edit edit, WriteOutcome outcome) {
        PageId id = edit.page().getId();
        long nowNanos = pages.getClock().getMonotonicNanos();
        Promise violation = pages.openHistory(id.workspace(), id.slot())
                .completeWrite(edit, outcome, nowNanos, nowNanos - retentionNanos);
        if (outcome instanceof WriteOutcome.Acked(long version)) {
            int newCount = edit.kind() == EditKind.DELETE ? 0 : edit.getChunkCount();
            int oldCount = edit.previous() == null ? 0 : edit.previous().getChunkCount();
            pages.recordAck(id.workspace(), version, newCount - oldCount);
        }
        if (violation != null) {
            violationListener.accept(new Violation(
                    violation,
                    "workspaceId=" + edit.page().getWorkspaceId() + " documentId="
                            + edit.page().getDocumentId() + " edit=" + edit.kind() + " outcome=" + outcome));
        }
    }

    public void releasePage(Edit edit) {
        PageId id = edit.page().getId();
        pages.releaseSlot(pages.openHistory(id.workspace(), id.slot()));
    }

    public Search createSearch(RandomGenerator random) {
        return createSearch(workspaces.drawWorkspace(random), QueryFamily.PASSAGE, random);
    }

    /** Returns the searches that an assistant sends at once for one question. */
    public List<Search> createBurst(RandomGenerator random) {
        int workspace = workspaces.drawWorkspace(random);
        return Stream.generate(() -> createSearch(workspace, QueryFamily.PASSAGE, random))
                .limit(TrafficShape.BURST_SIZE)
                .toList();
    }

    /** Returns {@code count} searches in workspaces of {@code sizeClass}, or none if this worker has no traffic there. */
    public List<Search> createSearches(SizeClass sizeClass, int count, RandomGenerator random) {
        return createSearches(sizeClass, QueryFamily.PASSAGE, count, random);
    }

    /** Returns the families whose recall is measured in {@code sizeClass}. Only a large workspace's keyword search skips postings. */
    public List<QueryFamily> listQueryFamilies(SizeClass sizeClass) {
        return sizeClass == SizeClass.ABOVE_100000 && traffic.searchMode() != SearchMode.VECTOR
                ? List.of(QueryFamily.values())
                : List.of(QueryFamily.PASSAGE);
    }

    public List<Search> createSearches(SizeClass sizeClass, QueryFamily family, int count, RandomGenerator random) {
        Corpus corpus = pages.getCorpus();
        WorkspaceSampler sampler = new WorkspaceSampler(
                corpus,
                traffic,
                workspace -> worker.ownsWorkspace(workspace) && corpus.getSizeClass(workspace) == sizeClass);
        List<Search> searches = new ArrayList<>();
        while (searches.size() < count && sampler.getTrafficShare() > 0) {
            searches.add(createSearch(sampler.drawWorkspace(random), family, random));
        }
        return searches;
    }

    /** Returns the text of a chunk that the PUT {@code edit} added, or null if there is none or the page is uncertain. */
    public @Nullable String findNewChunk(Edit edit) {
        byte[] text = edit.text();
        PageId id = edit.page().getId();
        if (text == null || pages.readHistory(id.workspace(), id.slot()).isUncertain()) {
            return null;
        }
        Set<ChunkHash> oldHashes = edit.previous() == null
                ? Set.of()
                : Chunker.splitText(edit.previous().createText()).collectHashes();
        ChunkList chunks = Chunker.splitText(text);
        for (int i = 0; i < chunks.getChunkCount(); i++) {
            if (!oldHashes.contains(chunks.getHash(i))) {
                return new String(text, chunks.getStartByte(i), chunks.getLengthBytes(i), StandardCharsets.UTF_8);
            }
        }
        return null;
    }

    /** Returns a search for {@code query} by a reader of {@code page}. */
    public Search createSearchAsReader(Page page, String query, int topK, boolean exact) {
        PageFilter filter = shape.filterShape() == FilterShape.REFERENCE
                ? null
                : PageFilter.ofPrincipals(Objects.requireNonNullElse(page.listReaders(), PageFilter.EVERYONE));
        return new Search(
                pages, page.getId().workspace(), query, SearchMode.VECTOR, topK, page.getReaders(), filter, exact);
    }

    public void checkSearch(Search search, SearchResult result) {
        checker.checkResponse(search, result);
    }

    private Search createSearch(int workspace, QueryFamily family, RandomGenerator random) {
        Page page = drawPage(workspace, random);
        String query = switch (family) {
            case PASSAGE ->
                page.createQuery(random.nextInt(traffic.minQueryWords(), traffic.maxQueryWords() + 1), random);
            case WORD_PAIR -> page.createQuery(2, random);
            case UNRELATED_WORDS ->
                page.createQuery(1, random) + " " + drawPage(workspace, random).createQuery(1, random);
        };
        PageFilter filter = shape.filterShape() == FilterShape.REFERENCE ? null : page.createFilter(random);
        UserRange users = random.nextDouble() < traffic.principalShare()
                ? new UserRange(random.nextInt(shape.userCount()), traffic.principalCount(), shape.userCount())
                : null;
        return new Search(
                pages,
                workspace,
                query,
                traffic.searchMode(),
                traffic.topKs().get(topKs.drawIndex(random)),
                users,
                filter,
                false);
    }

    private Page drawPage(int workspace, RandomGenerator random) {
        return pages.readHistory(workspace, drawSlot(workspace, random))
                .getLatest()
                .page();
    }

    private int drawSlot(int workspace, RandomGenerator random) {
        return WeightedSampler.drawZipfIndex(random, pages.getSlotCount(workspace), traffic.pageSkew());
    }

    private @Nullable PageHistory reserveLivePage(RandomGenerator random) {
        int workspace = 0;
        for (int draw = 0; draw < MAX_PAGE_DRAWS; draw++) {
            if (draw % DRAWS_PER_WORKSPACE == 0) {
                workspace = workspaces.drawWorkspace(random);
            }
            PageHistory history = pages.openHistory(workspace, drawSlot(workspace, random));
            if (history.tryReserve(true)) {
                return history;
            }
            if (draw == 0) {
                redrawnEditCount.increment();
            }
        }
        return null;
    }

    private static Edit editPage(EditKind kind, PageHistory history, RandomGenerator random) {
        Page page = history.getLatest().page();
        if (kind == EditKind.DELETE) {
            return new Edit(kind, page, null, page);
        }
        if (kind == EditKind.PATCH && !history.isUncertain()) {
            return new Edit(kind, page.changeHeader(), null, page);
        }
        if (kind == EditKind.INSERT_PARAGRAPH && page.canInsertParagraph()) {
            return createPut(kind, page.insertParagraph(random), page);
        }
        return kind.changesOneParagraph()
                ? createPut(EditKind.CHANGE_WORDS, page.changeWords(random.nextInt(page.getParagraphCount())), page)
                : createPut(EditKind.SAVE_UNCHANGED, page, page);
    }

    /** Returns the PUT that loads {@code page}. */
    public static Edit createLoad(Page page) {
        return createPut(EditKind.CREATE, page, null);
    }

    static Edit createPut(EditKind kind, Page page, @Nullable Page previous) {
        byte[] text = page.createText();
        page.cacheChunkCount(text);
        return new Edit(kind, page, text, previous);
    }
}
