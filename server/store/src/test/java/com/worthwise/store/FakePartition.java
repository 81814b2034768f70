package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.LostVersions;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.TextDeltas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one log partition as a list of all its changes, from which it answers at any applied version. */
final class FakePartition {
    private final List<Change> history = new ArrayList<>();
    private final Map<ByteString, Change> latestChanges = new TreeMap<>(Keys::compareKeys);
    private PartitionDescriptor descriptor;

    FakePartition(PartitionDescriptor descriptor) {
        this.descriptor = descriptor;
    }

    PartitionDescriptor getDescriptor() {
        return descriptor;
    }

    /** Applies {@code change} to the descriptor and raises its epoch. */
    void changeDescriptor(Consumer<PartitionDescriptor.Builder> change) {
        PartitionDescriptor.Builder next = descriptor.toBuilder().setEpoch(descriptor.getEpoch() + 1);
        change.accept(next);
        descriptor = next.build();
    }

    FakePartition createChild(PartitionDescriptor childDescriptor) {
        FakePartition child = new FakePartition(childDescriptor);
        child.history.addAll(history);
        child.latestChanges.putAll(latestChanges);
        return child;
    }

    /** Discards the changes above {@code version}, and skips their versions, as a forced recovery does. */
    void forceRecovery(long version) {
        long nextVersion = getVersion() + 10;
        history.subList((int) version, history.size()).clear();
        latestChanges.clear();
        history.forEach(change -> recordChange(latestChanges, change));
        while (getVersion() < nextVersion) {
            appendChange(
                    Change.newBuilder()
                            .setKind(Change.Kind.WORKSPACE_DELETION)
                            .setKey(Keys.createWorkspaceKey("unused")),
                    0);
        }
        changeDescriptor(next -> next.addLostVersions(
                LostVersions.newBuilder().setAfterVersion(version).setBeforeVersion(nextVersion)));
    }

    long getVersion() {
        return history.size();
    }

    long appendChange(Change.Builder change, long logTimeMillis) {
        Change replaced = findDocument(change.getKey());
        PreviousDocument.Builder previous = change.clearPrevious().getPreviousBuilder();
        if (replaced != null) {
            previous.setVersion(replaced.getVersion())
                    .setChunkCount(ChunkList.countChunks(replaced.getHeader().getChunkList()))
                    .setTextVersion(replaced.getTextVersion())
                    .setBaseVersion(replaced.getTextVersion())
                    .setBaseBytes(TextDeltas.getBaseBytes(replaced));
        } else {
            previous.setTombstoneVersion(latestChanges
                    .getOrDefault(change.getKey(), Change.getDefaultInstance())
                    .getVersion());
        }
        Change stamped = change.setVersion(getVersion() + 1)
                .setLogTimeMillis(logTimeMillis)
                .build();
        history.add(stamped);
        recordChange(latestChanges, stamped);
        return stamped.getVersion();
    }

    @Nullable
    Change findDocument(ByteString key) {
        Change change = latestChanges.get(key);
        return change != null && change.getKind() == Change.Kind.DOCUMENT ? change : null;
    }

    FetchChangesResponse readChanges(FetchChangesRequest request, long appliedVersion) {
        Map<ByteString, Change> state = new TreeMap<>(Keys::compareKeys);
        history.subList(0, (int) appliedVersion).forEach(change -> recordChange(state, change));
        FetchChangesResponse.Builder response = FetchChangesResponse.newBuilder()
                .setAfterVersion(request.getAfterVersion())
                .setRange(request.getRange())
                .setSourceAppliedVersion(appliedVersion);
        long throughVersion = request.getAfterVersion();
        for (long byteCount = 0;
                throughVersion < appliedVersion && byteCount < request.getMaxBytes();
                throughVersion++) {
            Change change = history.get((int) throughVersion);
            if (isInRange(change, request.getRange()) && change.equals(state.get(change.getKey()))) {
                boolean omitsText = change.getTextVersion()
                        <= (request.getOmitUnchangedText() ? request.getAfterVersion() : request.getCompleteVersion());
                response.addChanges(
                        request.getIncludeText() && !omitsText
                                ? change
                                : change.toBuilder().clearPageText().build());
                byteCount += change.getSerializedSize();
            }
        }
        if (descriptor.getEpoch() > request.getKnownEpoch()) {
            response.setPartition(descriptor);
        }
        return response.setThroughVersion(throughVersion)
                .setThroughLogTimeMillis(
                        throughVersion == 0
                                ? 0
                                : history.get((int) throughVersion - 1).getLogTimeMillis())
                .setMayHaveSkipped(throughVersion < appliedVersion)
                .build();
    }

    ScanDocumentsResponse scanDocuments(ScanDocumentsRequest request) {
        ScanDocumentsResponse.Builder response = ScanDocumentsResponse.newBuilder();
        long byteCount = 0;
        for (Change change : latestChanges.values()) {
            if (isInRange(change, request.getRange())) {
                if (byteCount >= request.getMaxBytes()) {
                    return response.setNextKey(change.getKey()).build();
                }
                response.addChanges(change);
                byteCount += change.getKind() == Change.Kind.WORKSPACE_DELETION ? 0 : change.getSerializedSize();
            }
        }
        return response.build();
    }

    private static boolean isInRange(Change change, KeyRange range) {
        return KeyRanges.isOverlapping(range, Keys.getPrefixRange(change.getKey()));
    }

    private static void recordChange(Map<ByteString, Change> state, Change change) {
        if (change.getKind() == Change.Kind.WORKSPACE_DELETION) {
            state.keySet().removeIf(key -> key.startsWith(change.getKey()));
        }
        state.put(change.getKey(), change);
    }
}
