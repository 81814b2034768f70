package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sign codes of a set of vectors, searched by a flat scan while the set is small and as an inverted file when it
 * is large. Searches may run concurrently with each other, with {@link #planMaintenance} and with a plan's tasks only.
 *
 * <p>A new entry goes to an unclustered list, which every search scans, and maintenance moves it to clusters. So the
 * index is searchable at every stage of its construction, and follows the data without retraining.
 */
public final class CodeIndex {
    /** Only this fraction of the clusters, the nearest, have their secondary lists scanned. The others add no recall. */
    private static final int SECONDARY_PROBE_DIVISOR = 25;

    private static final int PREFETCH_COUNT = 16;
    private static final int LOCATION_BYTES = 10;

    private final VectorCodec codec;
    private final int clusteringThreshold;
    private final PostingLists lists;
    private final @Nullable Centering centering;
    private final IntArrayList freeEntryIds = new IntArrayList();
    private int entryCount;

    /** Null until the index first reaches the clustering threshold, which most never do. */
    private @Nullable Clustering clustering;

    /**
     * Creates an empty index that clusters its entries once it has {@code clusteringThreshold} of them.
     *
     * @param sampleCodes full codes of typical entries, or none. If they share a large component, the index removes it.
     */
    public CodeIndex(VectorCodec codec, int clusteringThreshold, List<byte[]> sampleCodes) {
        centering = Centering.detectCommonDirection(codec, sampleCodes);
        this.codec = codec;
        this.clusteringThreshold = clusteringThreshold;
        lists = new PostingLists(codec.getWordsPerPlane());
    }

    /** Returns the approximate heap bytes of one entry, unused capacity and its share of a centroid included. */
    public static int estimateEntryBytes(VectorCodec codec, boolean clustered) {
        int postingBytes = (codec.getWordsPerPlane() * Long.BYTES + Integer.BYTES) * 9 / 8;
        return LOCATION_BYTES + postingBytes + (clustered ? postingBytes * Clustering.SECONDARY_PERCENT / 100 : 0);
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Returns true if the index has reached the clustering threshold at some time. */
    public boolean isClustered() {
        return clustering != null;
    }

    /** Returns the number of entries that every search scans. */
    public int getUnclusteredCount() {
        return lists.getUnclusteredCount();
    }

    /** Adds the full code at {@code offset} and returns its entry ID. IDs are dense, and reused after removal. */
    public int addEntry(byte[] code, int offset) {
        int entryId = freeEntryIds.isEmpty() ? entryCount : freeEntryIds.popInt();
        lists.addEntry(
                entryId,
                centering == null
                        ? codec.readSignCode(code, offset)
                        : centering.centerEntry(entryId, codec.readPlanes(code, offset)));
        if (++entryCount >= clusteringThreshold && clustering == null) {
            clustering = new Clustering(codec, lists);
        }
        return entryId;
    }

    public void removeEntry(int entryId) {
        if (clustering != null) {
            clustering.recordRemoval(entryId);
        }
        lists.removeEntry(entryId);
        freeEntryIds.add(entryId);
        entryCount--;
    }

    /** Returns true if {@link #planMaintenance} has work to do. */
    public boolean needsMaintenance() {
        return clustering != null && clustering.hasWork(entryCount >= clusteringThreshold);
    }

    /**
     * Copies some entries into a plan. The caller runs its tasks and passes it to {@link #applyMaintenance} before it
     * creates the next one, or else discards this index.
     */
    public MaintenancePlan planMaintenance() {
        return clustering == null
                ? new MaintenancePlan(new CentroidRouter(codec))
                : clustering.createPlan(entryCount >= clusteringThreshold);
    }

    /** Applies the parts of {@code plan} that changes since its creation have left valid. */
    public void applyMaintenance(MaintenancePlan plan) {
        if (clustering != null) {
            clustering.applyPlan(plan);
        }
    }

    /** Returns the entries that pass {@code filter} and may be among the {@code resultCount} nearest to {@code query}. */
    public Shortlist findCandidates(QueryVector query, int resultCount, EntryFilter filter) {
        int sampleCount = clustering == null ? resultCount : StopRule.computeSampleCount(resultCount);
        Centering.CenteredQuery centered = centering == null ? null : centering.centerQuery(query);
        CoarseQuery coarseQuery = centered == null ? query.getCoarseQuery() : centered.getResidual();
        CandidateCollector collector =
                new CandidateCollector(centered == null ? coarseQuery : centered, resultCount, sampleCount, filter);
        // The clusters come first: unclustered entries in the sample would hide that it has not converged.
        boolean allListsScanned = clustering == null
                || lists.getClusteredCount() == 0
                || probeClusters(
                        new ProbeOrder(coarseQuery, clustering.getCentroids(), lists.getClusterIdCount()),
                        collector,
                        sampleCount);
        lists.getUnclusteredLists().forEach(collector::scanList);
        return collector.createShortlist(allListsScanned);
    }

    private boolean readsSecondaryList(int rank) {
        return rank <= lists.getClusterIdCount() / SECONDARY_PROBE_DIVISOR;
    }

    /** A scan of a list begins with dependent cache misses. Here those of several lists overlap. */
    private void prefetchLists(ProbeOrder order, int startRank, CandidateCollector collector) {
        for (int rank = startRank; rank < Math.min(startRank + PREFETCH_COUNT, lists.getClusterIdCount()); rank++) {
            collector.prefetchList(lists.getPrimaryList(order.getClusterId(rank)));
            if (readsSecondaryList(rank)) {
                collector.prefetchList(lists.getSecondaryList(order.getClusterId(rank)));
            }
        }
    }

    /** Returns true if it probed all clusters. */
    private boolean probeClusters(ProbeOrder order, CandidateCollector collector, int sampleCount) {
        StopRule stopRule = new StopRule();
        int checkedProbeCount = order.getMinProbeCount() / 2;
        double probedEntryCount = 0;
        for (int rank = 0; rank < lists.getClusterIdCount(); rank++) {
            if (rank == checkedProbeCount) {
                long[] sample = collector.collectSample();
                if (stopRule.checkConvergence(sample, probedEntryCount / lists.getClusteredCount())
                        && sample.length == sampleCount) {
                    return false;
                }
                checkedProbeCount = StopRule.computeNextProbeCount(rank);
            }
            if (rank % PREFETCH_COUNT == 0) {
                prefetchLists(order, rank, collector);
            }
            CodeList list = lists.getPrimaryList(order.getClusterId(rank));
            collector.scanList(list);
            if (readsSecondaryList(rank)) {
                collector.scanList(lists.getSecondaryList(order.getClusterId(rank)));
            }
            probedEntryCount += list.getSize();
        }
        return true;
    }
}
