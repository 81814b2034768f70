package com.worthwise.backup.continuous;

import com.worthwise.protocol.message.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the replica that an {@link ExportStream} reads. Only the last source has the journal of the chain, and another one must
 * scan its documents. So a source stays through a failure of the bucket, and a former embedding owner for as long as it keeps up.
 */
final class ExportSource {
    private long replicaId;
    private boolean wasOwner;
    private boolean isOwner;
    private boolean lagging;
    private ExportStream.@Nullable Round lastRound;
    private ExportStream.@Nullable Round previousRound;

    /** The first round after the last one without a manifest. A failure up to it can be that of the bucket. */
    private long bucketRecoveryRoundNumber;

    /** The round that started the last export of the current source if that has failed, and otherwise 0. */
    private long failedRoundNumber;

    /** Call it once in each round. {@code sources} starts with the owner. */
    Replica selectSource(ExportStream.Round round, List<Replica> sources) {
        if (lastRound != null && !round.followsManifestsSince(lastRound)) {
            bucketRecoveryRoundNumber = round.number();
        }
        int lastIndex = sources.stream().map(Replica::getReplicaId).toList().indexOf(replicaId);
        int index = lastIndex < 0 || lagging
                ? 0
                : (lastIndex + (failedRoundNumber > bucketRecoveryRoundNumber ? 1 : 0)) % sources.size();
        isOwner = index == 0;
        wasOwner = isOwner || (wasOwner && index == lastIndex);
        replicaId = sources.get(index).getReplicaId();
        lagging = false;
        failedRoundNumber = 0;
        previousRound = lastRound;
        lastRound = round;
        return sources.get(index);
    }

    void recordFailure(ExportStream.Round round, Replica source) {
        failedRoundNumber = source.getReplicaId() == replicaId ? round.number() : failedRoundNumber;
    }

    /**
     * Returns the last round whose embedded vectors are all in a chain of {@code version} that {@code round} has requested, or null.
     * A former owner can lack a vector, but not of a document up to that version.
     */
    ExportStream.@Nullable Round findCompleteRound(ExportStream.Round round, long version) {
        if (isOwner || !wasOwner || version >= round.appliedVersion()) {
            return round;
        }
        ExportStream.Round earlier = previousRound;
        lagging = earlier == null || version < earlier.appliedVersion();
        return lagging ? null : earlier;
    }
}
