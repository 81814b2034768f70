package com.worthwise.testkit.workload;

import com.worthwise.runtime.Clock;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What a client knows about every page of a loaded corpus. An unedited page takes no memory. Thread-safe. */
public final class PageStates {
    private final Corpus corpus;
    private final Clock clock;
    private final Map<Long, PageHistory> historiesBySlotKey = new ConcurrentHashMap<>();
    private final Queue<PageHistory> freeSlots = new ArrayDeque<>();
    private final AtomicIntegerArray slotCounts;
    private final AtomicLongArray ackedVersions;
    private final LongAdder chunkCountChange = new LongAdder();

    public PageStates(Corpus corpus, Clock clock) {
        this.corpus = corpus;
        this.clock = clock;
        this.slotCounts = new AtomicIntegerArray(corpus.getWorkspaceCount());
        this.ackedVersions = new AtomicLongArray(corpus.getWorkspaceCount());
        for (int workspace = 0; workspace < corpus.getWorkspaceCount(); workspace++) {
            slotCounts.set(workspace, corpus.getPageCount(workspace));
        }
    }

    public static PageStates readFrom(DataInput input, Corpus corpus, Clock clock) throws IOException {
        PageStates pages = new PageStates(corpus, clock);
        pages.chunkCountChange.add(input.readLong());
        for (int i = input.readInt(); i > 0; i--) {
            PageHistory history = PageHistory.readFrom(input, corpus.getShape());
            PageHistory.Revision latest = history.getLatest();
            PageId id = latest.page().getId();
            pages.historiesBySlotKey.put(PageId.computeSlotKey(id.workspace(), id.slot()), history);
            pages.slotCounts.accumulateAndGet(id.workspace(), id.slot() + 1, Math::max);
            pages.recordAck(id.workspace(), latest.version(), 0);
            pages.releaseSlot(history);
        }
        return pages;
    }

    /** Writes the latest state of each edited page. No edit may be in flight. */
    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(chunkCountChange.sum());
        output.writeInt(historiesBySlotKey.size());
        for (PageHistory history : historiesBySlotKey.values()) {
            history.writeTo(output);
        }
    }

    public Corpus getCorpus() {
        return corpus;
    }

    /** Returns the number of live chunks that acked edits added, less those that they removed. */
    public long getChunkCountChange() {
        return chunkCountChange.sum();
    }

    Clock getClock() {
        return clock;
    }

    int getSlotCount(int workspace) {
        return slotCounts.get(workspace);
    }

    long getAckedVersion(int workspace) {
        return ackedVersions.get(workspace);
    }

    void recordAck(int workspace, long version, int addedChunkCount) {
        ackedVersions.accumulateAndGet(workspace, version, Math::max);
        chunkCountChange.add(addedChunkCount);
    }

    /** Returns the slot's history, which is a temporary object if the slot was never edited. */
    PageHistory readHistory(int workspace, int slot) {
        PageHistory history = historiesBySlotKey.get(PageId.computeSlotKey(workspace, slot));
        return history != null ? history : createHistory(workspace, slot);
    }

    /** Returns the slot's history, and retains it. */
    PageHistory openHistory(int workspace, int slot) {
        return historiesBySlotKey.computeIfAbsent(
                PageId.computeSlotKey(workspace, slot), _ -> createHistory(workspace, slot));
    }

    /** Reserves the slot that has been free longest, or returns null if none is free. */
    @Nullable
    PageHistory reserveFreeSlot() {
        synchronized (freeSlots) {
            PageHistory history = freeSlots.poll();
            return history != null && history.tryReserve(false) ? history : null;
        }
    }

    PageHistory reserveNewSlot(int workspace) {
        PageHistory history = openHistory(workspace, slotCounts.getAndIncrement(workspace));
        history.tryReserve(false);
        return history;
    }

    void releaseSlot(PageHistory history) {
        boolean isFree = !history.getLatest().isLive();
        history.cancelReservation();
        if (isFree) {
            synchronized (freeSlots) {
                freeSlots.add(history);
            }
        }
    }

    private PageHistory createHistory(int workspace, int slot) {
        Page page = Page.createInitial(corpus.getShape(), new PageId(workspace, slot, 0));
        return new PageHistory(page, slot < corpus.getPageCount(workspace));
    }
}
