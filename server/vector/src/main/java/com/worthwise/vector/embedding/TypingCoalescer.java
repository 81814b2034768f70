package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.rows.ChunkChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds back a chunk that someone is still typing, so that the next save cancels it before it is embedded. It belongs to the
 * replica's loop, except for {@link #releaseThroughVersion}.
 *
 * <p>The first three saves of a chunk pass at once, and so does any save after a pause. Each one that passes starts an interval. Further
 * revisions within that interval are held, and the first one after it passes and starts the next. So during continuous typing each embedded revision has a whole pause between two
 * saves in which it is searchable. A timer alone could release each revision just before the save that cancels it.
 * If a save does cancel the revision that passed, it passes in its place.
 * Intervals are measured in log time, so that a follower holds the same chunks as its owner, and does not pull them.
 */
final class TypingCoalescer {
    /** A change with more new chunks is a paste or an import. */
    private static final int MAX_ADDED_CHUNK_COUNT = 4;

    private static final int MAX_REVISION_COUNT = 16_384;

    /** A held chunk that no save replaces is released after this share of the interval. */
    private static final double HOLD_SHARE = 0.4;

    /** Fewer saves in quick succession are usually corrections, which holding would only delay. */
    private static final int UNHELD_SAVE_COUNT = 3;

    private static final long MIN_TIMER_DELAY_MILLIS = 50;

    private record ChunkKey(ByteString documentKey, ChunkHash hash) {}

    /** A recently added chunk, which ends a series of {@code saveCount} saves without a pause. Both times are log times. */
    private record Revision(long saveMillis, int saveCount, long intervalEndMillis, boolean held) {}

    private final EventLoop loop;
    private final Clock clock;
    private final long intervalMillis;
    private final long holdMillis;
    private final Consumer<List<PendingChunk>> router;
    private final SequencedMap<ChunkKey, Revision> revisions = new LinkedHashMap<>();

    /** The monotonic time at which each held chunk is released, in ascending order. */
    private final SequencedMap<PendingChunk, Long> releaseTimes = new LinkedHashMap<>();

    /** True while a timer is scheduled, which it is whenever a chunk is held. */
    private volatile boolean timerScheduled;

    /** {@code router} receives the released chunks. An {@code interval} of 0 holds none. */
    TypingCoalescer(EventLoop loop, Clock clock, Duration interval, Consumer<List<PendingChunk>> router) {
        this.loop = loop;
        this.clock = clock;
        this.router = router;
        intervalMillis = interval.toMillis();
        holdMillis = (long) (HOLD_SHARE * (double) intervalMillis);
    }

    /** Call it before the added {@code chunks} become pending. */
    void recordChange(ByteString documentKey, ChunkChanges chunks, long logTimeMillis) {
        if (intervalMillis == 0 || chunks.addedHashes().size() > MAX_ADDED_CHUNK_COUNT) {
            return;
        }
        while (!revisions.isEmpty()
                && (revisions.size() > MAX_REVISION_COUNT
                        || revisions.firstEntry().getValue().saveMillis() + holdMillis <= logTimeMillis)) {
            revisions.pollFirstEntry();
        }
        int saveCount = 1;
        long intervalEndMillis = Long.MAX_VALUE;
        for (ChunkHash hash : chunks.removedHashes()) {
            Revision replaced = revisions.remove(new ChunkKey(documentKey, hash));
            if (replaced != null) {
                saveCount = Math.max(saveCount, Math.min(replaced.saveCount(), UNHELD_SAVE_COUNT) + 1);
                intervalEndMillis = Math.min(intervalEndMillis, replaced.intervalEndMillis());
            }
        }
        boolean held = saveCount > UNHELD_SAVE_COUNT && intervalEndMillis > logTimeMillis;
        Revision revision =
                new Revision(logTimeMillis, saveCount, held ? intervalEndMillis : logTimeMillis + intervalMillis, held);
        for (ChunkHash hash : chunks.addedHashes()) {
            revisions.put(new ChunkKey(documentKey, hash), revision);
        }
    }

    /** Holds those of the new resident {@code chunks} that are being typed, and returns the others. */
    List<PendingChunk> holdChunks(List<PendingChunk> chunks) {
        List<PendingChunk> passedChunks = new ArrayList<>(chunks.size());
        for (PendingChunk chunk : chunks) {
            ChunkKey key = new ChunkKey(chunk.getDocument().getKey(), chunk.getHash());
            Revision revision = revisions.get(key);
            if (revision == null || !revision.held() || !chunk.isPending() || predatesInterval(chunk, revision)) {
                passedChunks.add(chunk);
                continue;
            }
            // A chunk that is evicted and becomes resident again is not held twice.
            revisions.put(
                    key,
                    new Revision(revision.saveMillis(), revision.saveCount(), revision.intervalEndMillis(), false));
            if (chunk.getText() != null) {
                // This releases the feed's buffer.
                chunk.getText().decompressText();
            }
            releaseTimes.put(chunk, clock.getMonotonicMillis() + holdMillis);
        }
        if (!timerScheduled && !releaseTimes.isEmpty()) {
            timerScheduled = true;
            scheduleRelease();
        }
        return passedChunks;
    }

    /** Returns true if the save that started the interval was cancelled before it had a vector, so that {@code chunk} inherited its age. */
    private boolean predatesInterval(PendingChunk chunk, Revision revision) {
        return chunk.getAge().logTimeMillis() <= revision.intervalEndMillis() - intervalMillis;
    }

    void removeChunk(PendingChunk chunk) {
        releaseTimes.remove(chunk);
    }

    /** Releases {@code chunk} if it is held, because a peer has asked for its vector. */
    void releaseChunk(PendingChunk chunk) {
        if (releaseTimes.remove(chunk) != null) {
            // The caller may be in the middle of a commit.
            loop.execute(() -> router.accept(List.of(chunk)));
        }
    }

    /** Releases the chunks that keep the workspace's freshness below {@code version}. Thread-safe. */
    void releaseThroughVersion(ByteString workspaceKey, long version) {
        if (timerScheduled) {
            loop.execute(() -> releaseChunks(entry -> entry.getKey().getAge().version() <= version
                    && entry.getKey().getWorkspaceKey().equals(workspaceKey)));
        }
    }

    private void releaseChunks(Predicate<Map.Entry<PendingChunk, Long>> isDue) {
        List<PendingChunk> chunks = new ArrayList<>();
        releaseTimes.entrySet().removeIf(entry -> isDue.test(entry) && chunks.add(entry.getKey()));
        if (!chunks.isEmpty()) {
            router.accept(chunks);
        }
    }

    private void scheduleRelease() {
        long delayMillis = Objects.requireNonNull(releaseTimes.firstEntry()).getValue() - clock.getMonotonicMillis();
        loop.schedule(Duration.ofMillis(Math.max(delayMillis, MIN_TIMER_DELAY_MILLIS)), () -> {
            long nowMillis = clock.getMonotonicMillis();
            releaseChunks(entry -> entry.getValue() <= nowMillis);
            timerScheduled = !releaseTimes.isEmpty();
            if (timerScheduled) {
                scheduleRelease();
            }
        });
    }
}
