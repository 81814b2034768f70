package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.DiskStatus;
import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A replica's role and when it last heard from its peers. Thread-safe, so that keepalives are sent and received while
 * the replica's event loop is busy.
 */
public final class PeerContacts {
    /**
     * @param leaderAddress empty if no leader is known
     * @param membership the latest, committed or not
     */
    public record Role(int term, boolean leader, String leaderAddress, MembershipRecord membership) {}

    /** A leader waits longer than its followers, because stepping down helps nobody while they still follow it. */
    private static final int QUORUM_TIMEOUT_FACTOR = 3;

    /** After this long without progress on the event loop, keepalives stop and another replica takes over. */
    private static final long MAX_LOOP_STALL_MILLIS = 5000;

    /** A follower's keepalives do not count for the quorum once append requests were repeated for this long without any reply. */
    private static final long MAX_UNANSWERED_MILLIS = MAX_LOOP_STALL_MILLIS;

    /** When the first and the latest append request were sent since a follower's last Raft message. */
    private record UnansweredRequests(long firstMillis, long latestMillis) {}

    private final ReplicaContext context;
    private final long timeoutMillis;
    private final AtomicLong leaderContactMillis = new AtomicLong();
    private final Map<String, Long> followerContactMillis = new ConcurrentHashMap<>();
    private final Map<String, Long> followerCommitIndexes = new ConcurrentHashMap<>();
    private final Map<String, DiskStatus> diskStatusesByAddress = new ConcurrentHashMap<>();
    private final Map<String, UnansweredRequests> unansweredByAddress = new ConcurrentHashMap<>();
    private volatile @Nullable Role role;
    private volatile long replicatedIndex;
    private volatile long loopProgressMillis;
    private volatile long lastMessageMillis = Long.MIN_VALUE;

    public PeerContacts(ReplicaContext context) {
        this.context = context;
        this.timeoutMillis = context.host().leaderTimeoutMillis;
    }

    /** Returns null while the replica takes no part in Raft. */
    public @Nullable Role getRole() {
        return role;
    }

    public void publishRole(@Nullable Role newRole) {
        Role previous = role;
        if (newRole != null
                && newRole.leader()
                && (previous == null || previous.term() != newRole.term() || !previous.leader())) {
            followerContactMillis.clear();
            followerCommitIndexes.clear();
            unansweredByAddress.clear();
            newRole.membership().getVotersList().forEach(voter -> recordFollowerContact(voter.getAddress()));
        }
        role = newRole;
    }

    /** Returns the index through which, by the leader's last word, no member needs entries any more. */
    public long getReplicatedIndex() {
        return replicatedIndex;
    }

    public void setReplicatedIndex(long index) {
        replicatedIndex = index;
    }

    public void recordLoopProgress() {
        loopProgressMillis = context.getNowMillis();
    }

    public boolean isLoopStalled() {
        return context.getNowMillis() - loopProgressMillis > MAX_LOOP_STALL_MILLIS;
    }

    public void recordKeepalive(String senderAddress, Keepalive.Group keepalive) {
        Role current = role;
        if (current == null || current.term() != keepalive.getTerm()) {
            return;
        }
        if (!keepalive.getFromLeader()) {
            recordFollowerContact(senderAddress);
            followerCommitIndexes.put(senderAddress, keepalive.getCommitIndex());
        } else if (senderAddress.equals(current.leaderAddress())) {
            leaderContactMillis.accumulateAndGet(context.getNowMillis() + keepalive.getGraceMillis(), Math::max);
            replicatedIndex = keepalive.getReplicatedIndex();
        }
    }

    /** Returns false if {@code address} has reported no disk status. */
    public boolean isDiskNearlyFull(String address) {
        return diskStatusesByAddress
                .getOrDefault(address, DiskStatus.getDefaultInstance())
                .getNearlyFull();
    }

    public boolean isImpaired(String address) {
        return diskStatusesByAddress
                .getOrDefault(address, DiskStatus.getDefaultInstance())
                .getImpaired();
    }

    /** Returns true if this replica leads on an impaired node, and the other voters have a majority that is not impaired. */
    public boolean shouldResign() {
        Role current = role;
        return current != null
                && current.leader()
                && context.host().isImpaired()
                && Memberships.isMajority(
                        current.membership(),
                        address -> !address.equals(context.self().getAddress())
                                && !isImpaired(address)
                                && isFollowerHeardWithin(address, QUORUM_TIMEOUT_FACTOR * timeoutMillis));
    }

    public void recordDiskStatus(String address, DiskStatus diskStatus) {
        diskStatusesByAddress.put(address, diskStatus);
    }

    /** At the leader: returns the disk space of each voter that it hears from, itself included. */
    public List<DiskStatus> listVoterDiskStatuses() {
        List<DiskStatus> diskStatuses =
                new ArrayList<>(List.of(context.host().wal.getDiskStatus()));
        Role current = role;
        for (Member voter :
                current == null ? List.<Member>of() : current.membership().getVotersList()) {
            DiskStatus diskStatus = diskStatusesByAddress.get(voter.getAddress());
            if (diskStatus != null && isFollowerHeardWithin(voter.getAddress(), MAX_LOOP_STALL_MILLIS)) {
                diskStatuses.add(diskStatus);
            }
        }
        return diskStatuses;
    }

    public void recordMessage(String senderAddress) {
        lastMessageMillis = context.getNowMillis();
        unansweredByAddress.remove(senderAddress);
    }

    /** Records an append request that the follower at {@code address} must answer. */
    public void recordAppendRequest(String address) {
        long nowMillis = context.getNowMillis();
        // A follower that is down, or whose disk is blocked, has a reason not to answer.
        boolean excused = !isFollowerResponsive(address) || isImpaired(address);
        unansweredByAddress.compute(
                address,
                (_, earlier) -> new UnansweredRequests(
                        earlier == null || excused ? nowMillis : earlier.firstMillis(), nowMillis));
    }

    /** Returns true if the keepalives of {@code address} pass, while the Raft messages to or from it are lost. */
    private boolean areMessagesLost(String address) {
        UnansweredRequests requests = unansweredByAddress.get(address);
        return requests != null && requests.latestMillis() - requests.firstMillis() >= MAX_UNANSWERED_MILLIS;
    }

    /** Returns when any peer last sent a Raft message, such as a request for a vote. */
    public long getLastMessageMillis() {
        return lastMessageMillis;
    }

    public void recordLeaderContact() {
        leaderContactMillis.set(context.getNowMillis());
    }

    public void recordFollowerContact(String address) {
        followerContactMillis.put(address, context.getNowMillis());
    }

    public long getLeaderSilenceMillis() {
        return context.getNowMillis() - leaderContactMillis.get();
    }

    public boolean isFollowerResponsive(String address) {
        return isFollowerHeardWithin(address, timeoutMillis);
    }

    /** Returns true if recent keepalives of {@code address} follow this leader, with at least {@code commitIndex}. */
    public boolean hasFollowerCommitted(String address, long commitIndex) {
        return isFollowerResponsive(address) && followerCommitIndexes.getOrDefault(address, 0L) >= commitIndex;
    }

    /** Returns true if a follower has not heard from its leader, or a leader from a majority, for too long. */
    public boolean isTimeoutElapsed() {
        Role current = role;
        if (current == null) {
            return false;
        }
        if (!current.leader()) {
            return getLeaderSilenceMillis() >= timeoutMillis;
        }
        int heardCount = 0;
        for (Member voter : current.membership().getVotersList()) {
            if (voter.equals(context.self())
                    || (isFollowerHeardWithin(voter.getAddress(), QUORUM_TIMEOUT_FACTOR * timeoutMillis)
                            && !areMessagesLost(voter.getAddress()))) {
                heardCount++;
            }
        }
        return heardCount <= current.membership().getVotersCount() / 2;
    }

    public boolean isFollowerHeardSince(String address, long sinceMillis) {
        Long contactMillis = followerContactMillis.get(address);
        return contactMillis != null && contactMillis >= sinceMillis;
    }

    public boolean isFollowerHeardWithin(String address, long intervalMillis) {
        return isFollowerHeardSince(address, context.getNowMillis() - intervalMillis + 1);
    }
}
