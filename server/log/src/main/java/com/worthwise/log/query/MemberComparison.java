package com.worthwise.log.query;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.protocol.message.VerifyPartitionRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Compares the versions that the members of a partition have for one page of keys. Every member has applied the request's
 * {@code min_version}, so they must agree on each key unless one of them has a later change of it.
 */
public final class MemberComparison {
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(15);
    private static final int SCAN_BYTES = 1 << 20;
    private static final int MAX_EXAMPLE_COUNT = 10;

    private MemberComparison() {}

    /** {@code executor} compares the pages. */
    public static CompletableFuture<VerifyReplicaResponse> compareMembers(
            Transport transport, Executor executor, VerifyPartitionRequest request) {
        ScanDocumentsRequest scan = ScanDocumentsRequest.newBuilder()
                .setPartitionId(request.getPartitionId())
                .setRange(request.getRange())
                .setMinVersion(request.getMinVersion())
                .setMaxBytes(SCAN_BYTES)
                .build();
        return Futures.collectResults(request.getMemberAddressesList().stream()
                        .map(address -> transport.call(address, LogMethods.SCAN_DOCUMENTS, scan, SCAN_TIMEOUT))
                        .toList())
                .thenApplyAsync(pages -> comparePages(request, pages), executor);
    }

    /** {@code pages} has the response of each member. Only the keys that all of them have scanned are compared. */
    public static VerifyReplicaResponse comparePages(
            VerifyPartitionRequest request, List<ScanDocumentsResponse> pages) {
        VerifyReplicaResponse.Builder response = VerifyReplicaResponse.newBuilder();
        pages.stream()
                .filter(ScanDocumentsResponse::hasNextKey)
                .map(ScanDocumentsResponse::getNextKey)
                .min(Keys::compareKeys)
                .ifPresent(response::setNextKey);
        KeyRange range = response.hasNextKey()
                ? KeyRanges.createRange(request.getRange().getStartKey(), response.getNextKey())
                : request.getRange();
        Map<ByteString, long[]> versionsByKey = new TreeMap<>(Keys::compareKeys);
        for (int index = 0; index < pages.size(); index++) {
            for (Change change : pages.get(index).getChangesList()) {
                versionsByKey.computeIfAbsent(change.getKey(), _ -> new long[pages.size()])[index] =
                        change.getVersion();
            }
        }
        versionsByKey.forEach((key, versions) -> {
            long version = findHighestVersion(versions);
            long[] deletedVersions = versionsByKey.get(Keys.getWorkspaceKey(key));
            boolean isHidden = deletedVersions != null && findHighestVersion(deletedVersions) > version;
            if (KeyRanges.containsKey(range, key) && version <= request.getMinVersion() && !isHidden) {
                recordDifferences(request, key, versions, response);
            }
        });
        return response.build();
    }

    private static long findHighestVersion(long[] versions) {
        return Arrays.stream(versions).max().orElseThrow();
    }

    private static void recordDifferences(
            VerifyPartitionRequest request, ByteString key, long[] versions, VerifyReplicaResponse.Builder response) {
        long expectedVersion = findHighestVersion(versions);
        VerificationCounts.Builder counts = response.getCountsBuilder();
        for (int index = 0; index < versions.length; index++) {
            if (versions[index] == expectedVersion) {
                continue;
            }
            if (versions[index] == 0) {
                counts.setMissingCount(counts.getMissingCount() + 1);
            } else {
                counts.setMismatchedCount(counts.getMismatchedCount() + 1);
            }
            if (response.getExamplesCount() < MAX_EXAMPLE_COUNT) {
                response.addExamples("log partition " + request.getPartitionId() + " at "
                        + request.getMemberAddresses(index) + ": key=" + KeyRanges.formatKey(key) + " has version="
                        + versions[index] + ", but a peer has " + expectedVersion);
            }
        }
    }
}
