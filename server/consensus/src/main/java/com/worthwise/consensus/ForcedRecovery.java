package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Positions;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.replica.ReplicaLog;
import java.util.Collection;
import java.util.List;

/** Rewrites the log of a replica that continues without the other voters. The replica must take no part in Raft. */
final class ForcedRecovery {
    /** Puts a forced recovery after every term that the unreachable voters may have used. */
    private static final int TERM_INCREMENT = 10_000;

    private ForcedRecovery() {}

    /**
     * Durably commits the whole log, followed by the recovery command, the intact commands after a gap in a damaged WAL, and a
     * membership of this replica alone.
     *
     * @param repeatedCommands commands of the log that the caller skips there. They are salvaged before those after the gap.
     * @param requiredSnapshotIndex the index of the snapshot with which the caller skips them, or 0 if it stores none
     */
    static void makeSoleVoter(
            ReplicaContext context,
            ReplicaState state,
            int highestKnownTerm,
            RecoveryStep step,
            Collection<ByteString> repeatedCommands,
            long requiredSnapshotIndex) {
        ReplicaLog log = context.log();
        List<Entry> salvagedEntries = log.listSalvagedEntries();
        int term = highestKnownTerm + TERM_INCREMENT;
        // A repaired state can be unflushed, and the other replicas delete theirs once they learn of the new
        // membership.
        state.database.flush();
        log.storeTerm(term, context.self().getReplicaId());
        extendLogOverState(context, state);
        long coveredIndex = context.getContent().getLastIndex();
        appendCommand(
                context,
                term,
                state.machine.createForcedRecoveryCommand(
                        step.getStateDescriptionsList(), step.getRecoveredDescriptionsList()),
                requiredSnapshotIndex);
        repeatedCommands.forEach(command ->
                appendCommand(context, term, state.machine.createSalvagedCommand(command), requiredSnapshotIndex));
        for (Entry entry : salvagedEntries) {
            if (entry.getIndex() > coveredIndex && entry.hasCommand()) {
                appendCommand(context, term, state.machine.createSalvagedCommand(entry.getCommand()), 0);
            }
        }
        long index = context.getContent().getLastIndex() + 1;
        log.appendEntry(Entry.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setMembership(MembershipRecord.newBuilder()
                        .setPosition(Positions.createPosition(term, index))
                        .addVoters(context.self()))
                .build());
        log.storeCommitIndex(index);
        log.syncNow();
    }

    private static void appendCommand(
            ReplicaContext context, int term, ByteString command, long requiredSnapshotIndex) {
        if (!command.isEmpty()) {
            context.log()
                    .appendEntry(Entry.newBuilder()
                            .setTerm(term)
                            .setIndex(context.getContent().getLastIndex() + 1)
                            .setCommand(command)
                            .setRequiredSnapshotIndex(requiredSnapshotIndex)
                            .build());
        }
    }

    /** Without other voters, nothing can supply the entries that the state has and the log has lost. */
    static void extendLogOverState(ReplicaContext context, ReplicaState state) {
        LogContent content = context.getContent();
        long stateIndex = state.machine.getAppliedIndex();
        if (stateIndex > content.getLastIndex()) {
            state.database.flush();
            context.log()
                    .installSnapshot(SnapshotManifest.newBuilder()
                            .setPosition(Positions.createPosition(content.getTerm(), stateIndex))
                            .setMembership(content.getLatestMembership())
                            .setStateIndex(stateIndex)
                            .addAllFences(content.listFencesAt(content.getLastIndex()))
                            .build());
        }
    }
}
