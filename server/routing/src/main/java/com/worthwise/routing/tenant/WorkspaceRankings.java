package com.worthwise.routing.tenant;

import com.worthwise.protocol.message.WorkspaceRanking;
import com.worthwise.protocol.message.WorkspaceValue;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Builds and combines {@link WorkspaceRanking}s. */
public final class WorkspaceRankings {
    private WorkspaceRankings() {}

    /** Returns the {@code limit} highest values. Equal ones are in the order of their IDs. */
    public static WorkspaceRanking rankValues(Map<String, Double> valuesById, int limit) {
        return WorkspaceRanking.newBuilder()
                .addAllWorkspaces(valuesById.entrySet().stream()
                        .sorted(Map.Entry.<String, Double>comparingByValue()
                                .reversed()
                                .thenComparing(Map.Entry.comparingByKey()))
                        .limit(limit)
                        .map(entry -> createValue(entry.getKey(), entry.getValue()))
                        .toList())
                .build();
    }

    /** Returns the {@code limit} highest values, after {@code combiner} has combined those of each workspace. */
    public static WorkspaceRanking mergeRankings(
            Collection<WorkspaceRanking> rankings, BinaryOperator<Double> combiner, int limit) {
        Map<String, Double> valuesById = new HashMap<>();
        rankings.forEach(ranking -> ranking.getWorkspacesList()
                .forEach(entry -> valuesById.merge(entry.getWorkspaceId(), entry.getValue(), combiner)));
        return rankValues(valuesById, limit);
    }

    public static WorkspaceValue createValue(String workspaceId, double value) {
        return WorkspaceValue.newBuilder()
                .setWorkspaceId(workspaceId)
                .setValue(value)
                .build();
    }
}
