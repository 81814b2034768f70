package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.replica.ReplicaLog;
import com.worthwise.consensus.state.ReplicaState;
import com.worthwise.consensus.wal.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rewrites the log of a replica that continues without the other voters. The replica must take no part in Raft. */
final class ForcedRecovery {
    /** Puts a forced recovery after every term that the unreachable voters may have used. */
    private static final int TERM_INCREMENT = 10_000;

    private ForcedRecovery() {}

    /**
     * Durably commits the log, followed by the recovery command, the intact commands after a gap in a damaged WAL, and a membership of
     * this replica alone.
     *
     * @param skipsEntries moves the commands that {@code state} has not applied behind the recovery command. The snapshot that skips
     *     the originals is stored last: after an earlier crash, the replica waits again, and the next recovery ignores their copies.
     */
    static void makeSoleVoter(
            ReplicaContext context, ReplicaState state, int highestKnownTerm, RecoveryStep step, boolean skipsEntries) {
        Collection<ByteString> repeatedCommands =
                skipsEntries ? state.listUnappliedCommands(context.getContent()).values() : List.of();
        long requiredSnapshotIndex = skipsEntries ? context.getContent().getLastIndex() : 0;
        ReplicaLog log = context.log();
        List<Entry> salvagedEntries = log.listSalvagedEntries();
        int term = highestKnownTerm + TERM_INCREMENT;
        // A repaired state can be unflushed, and the other replicas delete theirs once they learn of the new
        // membership.
        state.database.flush();
        log.storeTerm(term, context.self().getReplicaId());
        SnapshotManifest snapshot = createSnapshotOverState(context, state);
        long coveredIndex = snapshot == null ? context.getContent().getLastIndex() : snapshot.getStateIndex();
        List<Entry> entries = new ArrayList<>();
        Supplier<Entry.Builder> nextEntry =
                () -> Entry.newBuilder().setTerm(term).setIndex(coveredIndex + entries.size() + 1);
        ObjLongConsumer<ByteString> addCommand = (command, snapshotIndex) -> {
            if (!command.isEmpty()) {
                entries.add(nextEntry
                        .get()
                        .setCommand(command)
                        .setRequiredSnapshotIndex(snapshotIndex)
                        .build());
            }
        };
        addCommand.accept(step.getRecoveryCommand(), requiredSnapshotIndex);
        repeatedCommands.forEach(
                command -> addCommand.accept(state.machine.createSalvagedCommand(command), requiredSnapshotIndex));
        for (Entry entry : salvagedEntries) {
            if (entry.getIndex() > coveredIndex && entry.hasCommand()) {
                addCommand.accept(state.machine.createSalvagedCommand(entry.getCommand()), 0);
            }
        }
        Entry.Builder membership = nextEntry.get();
        entries.add(membership
                .setMembership(MembershipRecord.newBuilder()
                        .setPosition(Positions.createPosition(term, membership.getIndex()))
                        .addVoters(context.self()))
                .build());
        if (!salvagedEntries.isEmpty()) {
            // The first record of the new term outdates the originals, and a crash can follow it before their copies.
            log.storeContinuation(snapshot, entries);
        }
        if (snapshot != null) {
            log.installSnapshot(snapshot);
        }
        entries.forEach(log::appendEntry);
        log.storeCommitIndex(membership.getIndex());
        log.syncNow();
        if (skipsEntries) {
            log.storeSnapshot(
                    context.getContent().createManifest(requiredSnapshotIndex, state.machine.getAppliedIndex()));
            log.syncNow();
        }
    }

    /**
     * Returns true if a forced recovery has removed the sender of {@code envelope}. Such replicas can be a majority of their own
     * membership. If a response told them the forced term, they would elect a leader in a later one.
     */
    static boolean isFromFormerMember(RaftEnvelope envelope, LogContent content) {
        // An envelope that only announces a nonce or a fence has no term.
        return envelope.getTerm() > 0
                && content.getTerm() - envelope.getTerm() > TERM_INCREMENT / 2
                && !Memberships.isMember(content.getLatestMembership(), envelope.getSender());
    }

    /** Without other voters, nothing can supply the entries that the state has and the log has lost. */
    static void extendLogOverState(ReplicaContext context, ReplicaState state) {
        SnapshotManifest snapshot = createSnapshotOverState(context, state);
        if (snapshot != null) {
            state.database.flush();
            context.log().installSnapshot(snapshot);
        }
    }

    /** Returns null if the log reaches the applied index of {@code state}. */
    private static @Nullable SnapshotManifest createSnapshotOverState(ReplicaContext context, ReplicaState state) {
        LogContent content = context.getContent();
        long stateIndex = state.machine.getAppliedIndex();
        if (stateIndex <= content.getLastIndex()) {
            return null;
        }
        return SnapshotManifest.newBuilder()
                .setPosition(Positions.createPosition(content.getTerm(), stateIndex))
                .setMembership(content.getLatestMembership())
                .setStateIndex(stateIndex)
                .addAllFences(content.listFencesAt(content.getLastIndex()))
                .build();
    }
}
