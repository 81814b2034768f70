package com.worthwise.log.evaluation;

/**
 * The rules in which releases differ. Only an entry of an earlier release or cluster version has other values than {@link #CURRENT}.
 *
 * @param ordersFields false if one source version orders the whole document, and workspaces have no creation time
 * @param tracksLostSources false if any source version replaces a lost row, and a restore compares every field that a tombstone retains
 * @param countsRestrictions false if a change leaves the workspace's number of restricted documents unknown
 * @param refusesAmbiguousReopening false if the acknowledged version of a deletion always reopens the workspace
 * @param lowersSources false if an overwriting restore of equal content keeps higher source versions
 * @param recordsOverwrites false if rows omit the fields of cluster version 5: overwriting restores, the source version of a
 *     restriction, and that a workspace was deleted without a write
 */
public record RuleSet(
        boolean ordersFields,
        boolean tracksLostSources,
        boolean countsRestrictions,
        boolean refusesAmbiguousReopening,
        boolean lowersSources,
        boolean recordsOverwrites) {
    public static final RuleSet CURRENT = new RuleSet(true, true, true, true, true, true);
    public static final RuleSet CLUSTER_VERSION_4 = new RuleSet(true, true, true, true, true, false);
}
