package com.worthwise.store.postings;

import com.worthwise.extent.BlockWindow;
import com.worthwise.extent.Segment;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** A reader whose payload is the digest of a chunk's terms, for verification. */
final class DigestReader extends PageReader {
    private static final int MAX_SHARED_RUN_COUNT = 64;

    private final SharedDigests sharedDigests;
    private @Nullable RunLocation digestedRun;
    private long[] digests = {};

    /** The digests of recent long runs, which a verification passes in many steps, each with a new reader. Thread-safe. */
    static final class SharedDigests {
        private final SequencedMap<RunLocation.Key, SoftReference<long[]>> digestsByRun = new LinkedHashMap<>();

        /** Returns an empty array if they are absent. */
        private synchronized long[] findDigests(RunLocation.Key key) {
            SoftReference<long[]> reference = digestsByRun.get(key);
            return Objects.requireNonNullElse(reference == null ? null : reference.get(), new long[0]);
        }

        private synchronized void putDigests(RunLocation.Key key, long[] digests) {
            digestsByRun.putLast(key, new SoftReference<>(digests));
            if (digestsByRun.size() > MAX_SHARED_RUN_COUNT) {
                digestsByRun.pollFirstEntry();
            }
        }
    }

    DigestReader(Segment segment, SharedDigests sharedDigests) {
        super(segment);
        this.sharedDigests = sharedDigests;
    }

    @Override
    void enterPage(RunLocation location, PageExtent enteredPage, BlockWindow blocks) {
        if (location.equals(digestedRun)) {
            return;
        }
        digestedRun = location;
        boolean shared = location.lastPage.getRunPieceCount() > 1;
        // A new pass starts at the first page, and must read the run again.
        digests = shared && enteredPage.getPageIndex() > 0 ? sharedDigests.findDigests(location.getKey()) : new long[0];
        if (digests.length == 0) {
            SequentialRun run = SequentialRun.openRun(location, blocks);
            digests = run.run().computeDigests(run.input());
            if (shared) {
                sharedDigests.putDigests(location.getKey(), digests);
            }
        }
    }

    @Override
    long getPayload(int ordinal) {
        return digests[ordinal];
    }
}
