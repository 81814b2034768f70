package com.worthwise.consensus.microraft;

import static com.worthwise.consensus.microraft.MicroRaftModels.FACTORY;

import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.wal.Positions;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;

/** Converts between MicroRaft's messages and the term and body of a {@link RaftEnvelope}. */
final class MicroRaftMessages {
    private MicroRaftMessages() {}

    /**
     * Leaves out the entries of an append request. A snapshot becomes an append request after the snapshot's position, so
     * MicroRaft never installs one: a follower that lacks that position copies state first.
     *
     * @param firstIndex the first entry that the sender's log retains
     */
    static RaftEnvelope.Builder toEnvelope(RaftMessage message, long firstIndex) {
        RaftEnvelope.Builder envelope = RaftEnvelope.newBuilder().setTerm(message.getTerm());
        return switch (message) {
            case AppendEntriesRequest request ->
                envelope.setAppendRequest(RaftEnvelope.AppendRequest.newBuilder()
                        .setPrevious(
                                Positions.createPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
                        .setCommitIndex(request.getCommitIndex())
                        .setFlowSequence(request.getFlowControlSequenceNumber()));
            case InstallSnapshotRequest request ->
                envelope.setAppendRequest(startAtSnapshot(
                        RaftEnvelope.AppendRequest.newBuilder().setFlowSequence(request.getFlowControlSequenceNumber()),
                        Positions.createPosition(request.getSnapshotTerm(), request.getSnapshotIndex()),
                        firstIndex));
            case AppendEntriesSuccessResponse response ->
                envelope.setAppendSuccess(RaftEnvelope.AppendSuccess.newBuilder()
                        .setLastIndex(response.getLastLogIndex())
                        .setFlowSequence(response.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse response ->
                envelope.setAppendFailure(RaftEnvelope.AppendFailure.newBuilder()
                        .setRejectedNextIndex(response.getExpectedNextIndex())
                        .setFlowSequence(response.getFlowControlSequenceNumber()));
            case PreVoteRequest request ->
                envelope.setPreVoteRequest(
                        Positions.createPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response -> envelope.setPreVoteGranted(response.isGranted());
            case VoteRequest request ->
                envelope.setVoteRequest(RaftEnvelope.VoteRequest.newBuilder()
                        .setLast(Positions.createPosition(request.getLastLogTerm(), request.getLastLogIndex()))
                        .setSticky(request.isSticky()));
            case VoteResponse response -> envelope.setVoteGranted(response.isGranted());
            default -> throw new IllegalArgumentException("unexpected Raft message: " + message.getClass());
        };
    }

    /** Makes {@code request} follow {@code snapshot}, for a log that retains the entries from {@code firstIndex}. */
    static RaftEnvelope.AppendRequest.Builder startAtSnapshot(
            RaftEnvelope.AppendRequest.Builder request, LogPosition snapshot, long firstIndex) {
        return request.setPrevious(snapshot)
                .setCommitIndex(snapshot.getIndex())
                .setLowestPreviousIndex(Math.min(firstIndex, snapshot.getIndex()));
    }

    static RaftMessage toMessage(RaftEnvelope envelope) {
        Long groupId = envelope.getGroupId();
        RaftEndpoint sender = MicroRaftModels.toEndpoint(envelope.getSender());
        int term = envelope.getTerm();
        return switch (envelope.getBodyCase()) {
            case APPEND_REQUEST -> {
                RaftEnvelope.AppendRequest request = envelope.getAppendRequest();
                yield FACTORY.createAppendEntriesRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogTerm(request.getPrevious().getTerm())
                        .setPreviousLogIndex(request.getPrevious().getIndex())
                        .setCommitIndex(request.getCommitIndex())
                        .setLogEntries(MicroRaftModels.toLogEntries(request.getEntriesList()))
                        .setFlowControlSequenceNumber(request.getFlowSequence())
                        .build();
            }
            case APPEND_SUCCESS ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getAppendSuccess().getLastIndex())
                        .setFlowControlSequenceNumber(
                                envelope.getAppendSuccess().getFlowSequence())
                        .build();
            case APPEND_FAILURE ->
                FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(envelope.getAppendFailure().getRejectedNextIndex())
                        .setFlowControlSequenceNumber(
                                envelope.getAppendFailure().getFlowSequence())
                        .build();
            case PRE_VOTE_REQUEST ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(envelope.getPreVoteRequest().getTerm())
                        .setLastLogIndex(envelope.getPreVoteRequest().getIndex())
                        .build();
            case PRE_VOTE_GRANTED ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getPreVoteGranted())
                        .build();
            case VOTE_REQUEST ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(envelope.getVoteRequest().getLast().getTerm())
                        .setLastLogIndex(envelope.getVoteRequest().getLast().getIndex())
                        .setSticky(envelope.getVoteRequest().getSticky())
                        .build();
            case VOTE_GRANTED ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getVoteGranted())
                        .build();
            case TRIGGER_ELECTION ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(envelope.getTriggerElection().getTerm())
                        .setLastLogIndex(envelope.getTriggerElection().getIndex())
                        .build();
            case FENCED_EPOCH, BODY_NOT_SET ->
                throw new IllegalArgumentException("envelope has no Raft message: group=" + groupId);
        };
    }
}
