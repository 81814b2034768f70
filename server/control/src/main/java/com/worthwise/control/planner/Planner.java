package com.worthwise.control.planner;

import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Role;
import java.util.List;

/** Decides the next steps. Rules that run earlier in a round get the nodes' copy capacity first. */
public final class Planner {
    /** {@code visitCount} is the number of shards and nodes that the round examined, a measure of its work. */
    public record Plan(List<Step> steps, List<Optimization> optimizations, long storedBytes, long visitCount) {}

    /** Steps of a plan that only save CPU time, for the node at {@code address}. The caller may omit them together. */
    public record Optimization(String address, List<Step> steps, long copiedBytes) {}

    private Planner() {}

    /** Returns at most one step for each target, and none for the targets of the running steps. */
    public static Plan planSteps(ClusterView view, PlannerLimits limits) {
        PlanningRound round = new PlanningRound(view, limits);
        GroupRules.planGroups(round);
        ShardRules.planShards(round);
        SplitRules.planPendingSplits(round);
        BackfillRules.planSplits(round);
        for (Role store : ShardTables.STORE_ROLES) {
            NodePool pool = round.getPool(store);
            SplitRules.startSplits(round, pool, new ShardSplitPolicy(round, pool)::proposeSplit);
        }
        SplitRules.startSplits(round, round.getPool(Role.LOG), set -> PartitionSplitPolicy.proposeSplit(round, set));
        // In the order in which the roles of a placement group follow each other.
        for (Role role : List.of(Role.LOG, Role.VECTOR, Role.TEXT, Role.METADATA)) {
            NodePool pool = round.getPool(role);
            new BalanceRules(round, pool).planMoves();
            SpreadRules.planSplits(round, pool);
        }
        // Last, so that omitting them does not invalidate another step.
        round.getPools().forEach(pool -> new ExchangeRules(round, pool).planOptimizations());
        long storedBytes = round.getPools().stream()
                .flatMap(pool -> pool.getLoads().stream())
                .mapToLong(load -> load.sizeBytes)
                .sum();
        return new Plan(round.steps, round.optimizations, storedBytes, round.getVisitCount());
    }
}
