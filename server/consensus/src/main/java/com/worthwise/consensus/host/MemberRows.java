package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RepairSource;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReadRowsRequest;
import com.worthwise.consensus.message.ReadRowsResponse;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends the queries of a {@link RepairSource}. */
final class MemberRows {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private MemberRows() {}

    static CompletableFuture<RepairSource.Answers> queryMembers(
            ReplicaContext context, MembershipRecord membership, ByteString query) {
        Set<String> addresses = new LinkedHashSet<>(Memberships.listAddresses(Memberships.listMembers(membership)));
        addresses.add(context.self().getAddress());
        ReadRowsRequest request = ReadRowsRequest.newBuilder()
                .setGroupId(context.groupId())
                .setQuery(query)
                .build();
        List<CompletableFuture<Optional<ReadRowsResponse>>> calls = addresses.stream()
                .map(address -> context.getTransport()
                        .call(address, ConsensusMethods.READ_ROWS, request, TIMEOUT)
                        .handle((response, _) -> Optional.ofNullable(response)))
                .toList();
        return Futures.collectResults(calls)
                .thenApply(responses -> new RepairSource.Answers(
                        responses.stream()
                                .flatMap(Optional::stream)
                                .flatMap(response -> response.getAnswersList().stream())
                                .map(answer -> new RepairSource.Answer(answer.getRows(), answer.getAdvancing()))
                                .toList(),
                        responses.stream().allMatch(Optional::isPresent)));
    }
}
