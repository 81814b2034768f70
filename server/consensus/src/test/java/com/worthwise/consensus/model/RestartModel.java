package com.worthwise.consensus.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * One seeded run of a Raft group under the restart rule. It shares no code with the product. Replicas crash, one at a time has an old disk,
 * and messages are lost, reordered and delayed across restarts. A partition uses seals and fences on node epochs. The controller uses witnessed fences,
 * and seals that their witnesses confirm.
 *
 * <p>Timeouts are arbitrary, so a replica can fence any peer at any time. Incarnation numbers stand for nonces and generations. Each
 * fsync is immediate. Snapshots, learners, splits, reads and pre-votes are not modelled.
 */
final class RestartModel {
    private static final int REPLICA_COUNT = 5;
    private static final int PHASE_COUNT = 60;
    private static final int MAX_MESSAGE_COUNT = 120;

    private enum Role {
        DOWN,
        RECOVERING,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    private record Disk(int term, ModelLog log, ModelLog committed, int sealedEpoch, ControllerSeal seal) {}

    /** A fence, and the last incarnation of its owner. */
    private record SealedFence(Fence fence, int ownerEpoch) {}

    /** {@code witnessedFences} is indexed by the owner's ID. */
    private record ControllerSeal(SealedFence ownFence, List<SealedFence> witnessedFences) {}

    private record Fence(int fenceId, int witnessMask) {}

    private record Report(Disk disk, Fence witnessedFence, SealedFence confirmedFence) {}

    private record Message(int senderId, int receiverId, Consumer<Replica> handler) {}

    /** One incarnation. Its epoch also orders it among the incarnations of its ID. */
    private static final class Replica {
        final int id;
        final int[] epochsAtStart;
        final int[] reportedEpochs = new int[REPLICA_COUNT];
        final int[] minAcceptedEpochs = new int[REPLICA_COUNT];
        final int[] matchIndexes = new int[REPLICA_COUNT];
        final int[] issuedTokens = new int[REPLICA_COUNT];
        final int[] receivedTokens = new int[REPLICA_COUNT];
        final Fence[] witnessedFences = new Fence[REPLICA_COUNT];
        final SealedFence[] confirmableFences = new SealedFence[REPLICA_COUNT];
        /** The incarnations whose tokens this one has received last. */
        final Replica[] lastWitnesses = new Replica[REPLICA_COUNT];

        final Report[] reports = new Report[REPLICA_COUNT];
        final List<Fence> enforcedFences = new ArrayList<>();
        Fence advertisedFence;
        SealedFence sealedFence;
        ControllerSeal storedSeal;
        Role role = Role.RECOVERING;
        int term;
        int sealedEpoch;
        int voteMask;
        int confirmationMask;
        boolean voted = true;
        ModelLog log;
        ModelLog committed;

        Replica(int id, Disk disk, int[] epochsAtStart) {
            this.id = id;
            this.epochsAtStart = epochsAtStart;
            term = disk.term();
            log = disk.log();
            committed = disk.committed();
            sealedEpoch = disk.sealedEpoch();
            if (disk.seal() != null) {
                sealedFence = disk.seal().ownFence();
                disk.seal().witnessedFences().toArray(confirmableFences);
            }
        }

        Disk getDisk() {
            return new Disk(term, log, committed, sealedEpoch, storedSeal);
        }

        int getEpoch() {
            return epochsAtStart[id];
        }

        boolean isTrusted() {
            return role != Role.DOWN && role != Role.RECOVERING;
        }
    }

    /** The number of recoveries, by the number of voters that they skipped. */
    final int[] recoveryCounts = new int[REPLICA_COUNT];

    /** The number of recoveries that only a confirmed seal has allowed. */
    int sealedRecoveryCount;

    /** The number of fences that were revoked because a witness had exited. */
    int exitRevocationCount;

    private final SplittableRandom random;
    private final boolean controller;
    private final boolean membershipChanges;
    private final Weakening weakening;
    private final int usedCount;
    private final Replica[] replicas = new Replica[REPLICA_COUNT];
    private final int[] epochs = new int[REPLICA_COUNT];
    private final int[] networkSides = new int[REPLICA_COUNT];
    private final List<List<Disk>> backups = new ArrayList<>();
    private final List<Message> messages = new ArrayList<>();
    /** The network delivers these again, much later. */
    private final List<Message> fenceRequests = new ArrayList<>();

    private final Set<Integer> termsWithLeader = new HashSet<>();
    private ModelLog committed;
    private int commitTerm;
    private int recordedMembershipPosition;
    private int staleMask;
    /** The replicas that exchange fences in this phase. The others keep theirs although peers have returned. */
    private int exchangeMask;

    private int nextId = 1;
    private String violation = "";

    RestartModel(long seed, boolean controller, int voterCount, boolean membershipChanges, Weakening weakening) {
        this.random = new SplittableRandom(seed);
        this.controller = controller;
        this.membershipChanges = membershipChanges;
        this.weakening = weakening;
        this.usedCount = membershipChanges ? REPLICA_COUNT : voterCount;
        committed = ModelLog.createFirst((1 << voterCount) - 1);
        for (int id = 0; id < REPLICA_COUNT; id++) {
            Disk disk = new Disk(0, committed, committed, -1, null);
            replicas[id] = new Replica(id, disk, epochs.clone());
            replicas[id].role = Role.FOLLOWER;
            backups.add(new ArrayList<>(List.of(disk)));
        }
    }

    /** Returns the first violation of safety, or an empty string. */
    String findViolation() {
        for (int phase = 0; phase < PHASE_COUNT && violation.isEmpty(); phase++) {
            exchangeMask = random.nextInt(1 << usedCount);
            exchangeMask &= random.nextInt(1 << usedCount);
            if (random.nextInt(3) == 0 && !fenceRequests.isEmpty()) {
                messages.addAll(fenceRequests.subList(
                        Math.max(0, fenceRequests.size() - 1 - random.nextInt(20)), fenceRequests.size()));
            }
            do {
                injectFault(replicas[random.nextInt(usedCount)]);
            } while (random.nextBoolean());
            for (int step = random.nextInt(8 * usedCount); step > 0; step--) {
                runTimer(replicas[random.nextInt(usedCount)]);
                deliverMessages();
            }
        }
        return violation;
    }

    private void injectFault(Replica replica) {
        // The faults 6 and 7 would crowd out the rarer schedules of a larger group.
        int fault = random.nextInt(usedCount == 3 ? 10 : 8);
        switch (usedCount > 3 && fault >= 6 ? 8 : fault) {
            case 0, 1 -> Arrays.setAll(networkSides, _ -> random.nextInt(2));
            case 2 -> Arrays.fill(networkSides, 0);
            case 3 -> stopReplica(replica);
            case 4, 5 -> {
                stopReplica(replica);
                startReplica(replica);
            }
            case 6 -> {
                int sideMask = selectReachablePeers(replica) | (1 << replica.id);
                List<Replica> stopped = Arrays.stream(replicas)
                        .filter(other -> hasReplica(sideMask, other.id))
                        .toList();
                stopped.forEach(this::stopReplica);
                stopped.forEach(this::startReplica);
            }
            case 7 -> Arrays.setAll(networkSides, id -> id == replica.id ? 1 : 0);
            default ->
                Arrays.stream(replicas).filter(other -> other.role == Role.DOWN).forEach(this::startReplica);
        }
    }

    private void stopReplica(Replica replica) {
        if (random.nextBoolean() && (replica.isTrusted() || weakening == Weakening.SEAL_OF_RECOVERING_REPLICA)) {
            replica.sealedEpoch = replica.getEpoch();
            replica.storedSeal = new ControllerSeal(
                    replica.advertisedFence == null
                            ? null
                            : new SealedFence(replica.advertisedFence, replica.getEpoch()),
                    Arrays.asList(replica.confirmableFences.clone()));
        }
        replica.role = Role.DOWN;
        backups.get(replica.id).add(replica.getDisk());
    }

    private void startReplica(Replica stopped) {
        int id = stopped.id;
        Disk disk = stopped.getDisk();
        if (random.nextBoolean() && ((staleMask & ~(1 << id)) == 0 || weakening == Weakening.TWO_STALE_DISKS)) {
            disk = backups.get(id).get(random.nextInt(backups.get(id).size()));
            staleMask |= 1 << id;
        }
        epochs[id]++;
        replicas[id] = new Replica(id, disk, epochs.clone());
        replicas[id].reports[id] = new Report(disk, null, null);
        if (weakening == Weakening.CONTROLLER_SEAL_NOT_DELETED) {
            replicas[id].storedSeal = disk.seal();
        }
        Arrays.setAll(replicas[id].issuedTokens, _ -> nextId++);
    }

    private void deliverMessages() {
        int index = 0;
        while (index < messages.size()) {
            Message message = messages.get(index);
            if (networkSides[message.senderId()] != networkSides[message.receiverId()] || random.nextInt(4) == 0) {
                index++;
                continue;
            }
            messages.remove(index);
            if (replicas[message.receiverId()].role != Role.DOWN && random.nextInt(10) > 0) {
                message.handler().accept(replicas[message.receiverId()]);
            }
        }
        while (messages.size() > MAX_MESSAGE_COUNT) {
            messages.remove(random.nextInt(messages.size()));
        }
    }

    private void runTimer(Replica replica) {
        if (replica.role == Role.RECOVERING) {
            if (!tryRecovery(replica)) {
                broadcastMessage(replica, responder -> sendReport(responder, replica));
            }
        } else if (replica.isTrusted() && controller && hasReplica(exchangeMask, replica.id) && random.nextInt(4) > 0) {
            exchangeFences(replica);
        } else if (replica.role == Role.LEADER) {
            proposeEntry(replica);
        } else if (replica.isTrusted() && (!canReachLeader(replica) || random.nextInt(20) == 0)) {
            startCampaign(replica);
        }
    }

    private boolean canReachLeader(Replica replica) {
        return selectReplicas(id -> replicas[id].role == Role.LEADER
                        && replicas[id].term >= replica.term
                        && networkSides[id] == networkSides[replica.id])
                != 0;
    }

    private void broadcastMessage(Replica sender, Consumer<Replica> handler) {
        for (int id = 0; id < usedCount; id++) {
            if (id != sender.id) {
                messages.add(new Message(sender.id, id, handler));
            }
        }
    }

    /** Only the incarnation {@code requester} handles the response. */
    private void sendResponse(Replica sender, Replica requester, Consumer<Replica> handler) {
        messages.add(new Message(sender.id, requester.id, receiver -> {
            if (receiver.equals(requester)) {
                handler.accept(receiver);
            }
        }));
    }

    /** Returns a handler that runs {@code handler} if the receiver accepts the sender and is in the sender's present term. */
    private Consumer<Replica> createRaftHandler(Replica sender, Consumer<Replica> handler) {
        int term = sender.term;
        int[] reportedEpochs = sender.reportedEpochs.clone();
        return receiver -> {
            if (!receiver.isTrusted()
                    || sender.getEpoch() < receiver.minAcceptedEpochs[sender.id]
                    || isFenced(sender, receiver)) {
                return;
            }
            for (int id = 0; id < usedCount; id++) {
                discardResponses(receiver, id, reportedEpochs[id]);
            }
            if (term > receiver.term) {
                receiver.term = term;
                receiver.voted = false;
                receiver.role = Role.FOLLOWER;
            }
            if (term == receiver.term) {
                handler.accept(receiver);
            }
        };
    }

    private boolean isFenced(Replica sender, Replica receiver) {
        if (weakening == Weakening.FENCE_NOT_ENFORCED || weakening == Weakening.WITNESSED_FENCE_NOT_ENFORCED) {
            return false;
        }
        return controller
                ? receiver.enforcedFences.stream().anyMatch(fence -> !hasReplica(fence.witnessMask(), sender.id))
                : receiver.log.getFencedEpoch(sender.id) >= sender.getEpoch();
    }

    private static void discardResponses(Replica replica, int peerId, int minEpoch) {
        if (peerId != replica.id && minEpoch > replica.minAcceptedEpochs[peerId]) {
            replica.minAcceptedEpochs[peerId] = minEpoch;
            replica.matchIndexes[peerId] = 0;
            replica.voteMask &= ~(1 << peerId);
        }
    }

    private void startCampaign(Replica candidate) {
        if (!hasReplica(candidate.log.voterMask(), candidate.id) || (!controller && isFenced(candidate, candidate))) {
            return;
        }
        candidate.term++;
        candidate.voted = true;
        candidate.role = Role.CANDIDATE;
        candidate.voteMask = 1 << candidate.id;
        int position = candidate.log.getPosition();
        broadcastMessage(candidate, createRaftHandler(candidate, voter -> {
            if (!voter.voted && position >= voter.log.getPosition()) {
                voter.voted = true;
                sendResponse(voter, candidate, createRaftHandler(voter, _ -> countVote(candidate, voter.id)));
            }
        }));
    }

    private void countVote(Replica candidate, int voterId) {
        candidate.voteMask |= 1 << voterId;
        if (candidate.role != Role.CANDIDATE || !candidate.log.isMajority(candidate.voteMask)) {
            return;
        }
        checkSafety(termsWithLeader.add(candidate.term), "a term has two leaders");
        checkSafety(
                candidate.term < commitTerm || candidate.log.hasPrefix(committed), "a leader lacks a committed entry");
        candidate.role = Role.LEADER;
        Arrays.fill(candidate.matchIndexes, 0);
        proposeEntry(candidate);
    }

    private void proposeEntry(Replica leader) {
        int voterMask = leader.log.voterMask();
        int peerId = (leader.id + 1 + random.nextInt(usedCount - 1)) % usedCount;
        if (membershipChanges
                && random.nextInt(3) == 0
                && leader.committed.term() == leader.term
                && leader.committed.membershipPosition() == leader.log.membershipPosition()
                && Integer.bitCount(voterMask ^ (1 << peerId)) >= 3) {
            recordedMembershipPosition = Math.max(recordedMembershipPosition, leader.log.membershipPosition());
            voterMask ^= 1 << peerId;
        }
        int fencedId = !controller && !hasReplica(selectReachablePeers(leader), peerId) ? peerId : -1;
        ModelLog log = leader.log.appendEntry(leader.term, nextId++, voterMask, fencedId, epochs[peerId]);
        ModelLog leaderCommitted = leader.committed;
        replaceLog(leader, log);
        leader.matchIndexes[leader.id] = log.index();
        broadcastMessage(leader, createRaftHandler(leader, follower -> {
            if (hasReplica(log.voterMask(), follower.id)) {
                follower.role = Role.FOLLOWER;
                if (!follower.log.hasPrefix(log)) {
                    replaceLog(follower, log);
                }
                if (leaderCommitted.index() > follower.committed.index()) {
                    follower.committed = leaderCommitted;
                }
                sendResponse(
                        follower,
                        leader,
                        createRaftHandler(follower, _ -> countAcknowledgment(leader, follower.id, log)));
            }
        }));
    }

    private void countAcknowledgment(Replica leader, int followerId, ModelLog log) {
        leader.matchIndexes[followerId] = Math.max(leader.matchIndexes[followerId], log.index());
        if (leader.role == Role.LEADER
                && log.index() > leader.committed.index()
                && leader.log.isMajority(selectReplicas(id -> leader.matchIndexes[id] >= log.index()))) {
            checkSafety(log.hasPrefix(committed) || committed.hasPrefix(log), "two committed logs conflict");
            leader.committed = log;
            if (log.index() > committed.index()) {
                committed = log;
                commitTerm = leader.term;
            }
        }
    }

    private void replaceLog(Replica replica, ModelLog log) {
        replica.log = log;
        for (int id = 0; id < usedCount; id++) {
            if (replica.witnessedFences[id] != null && !leavesMajority(replica.witnessedFences[id], id, log)) {
                replica.witnessedFences[id] = null;
                replica.confirmableFences[id] = null;
            }
        }
    }

    private boolean leavesMajority(Fence fence, int ownerId, ModelLog log) {
        return log.isMajority(fence.witnessMask() | (1 << ownerId));
    }

    private void exchangeFences(Replica owner) {
        int witnessMask = random.nextInt(10) == 0
                ? random.nextInt(1 << usedCount) & ~(1 << owner.id)
                : selectReachablePeers(owner);
        int allowedMask = witnessMask | (1 << owner.id);
        if ((owner.log.voterMask() & ~allowedMask) == 0) {
            owner.advertisedFence = null;
        } else if (owner.log.isMajority(allowedMask)
                && (owner.advertisedFence == null || owner.advertisedFence.witnessMask() != witnessMask)) {
            owner.advertisedFence = null;
            if (owner.enforcedFences.stream().allMatch(other -> (other.witnessMask() & witnessMask) != 0)) {
                owner.advertisedFence = new Fence(nextId++, witnessMask);
                owner.enforcedFences.add(owner.advertisedFence);
            }
        }
        Fence fence = owner.advertisedFence;
        List<Fence> revokedFences = owner.enforcedFences.stream()
                .filter(other -> !other.equals(fence))
                .toList();
        if (weakening == Weakening.REVOCATION_WITHOUT_WITNESS
                || (weakening == Weakening.REVOCATION_FOR_RUNNING_PEER
                        && (witnessMask & selectReplicas(id -> replicas[id].isTrusted())) != 0)) {
            owner.enforcedFences.removeAll(revokedFences);
        }
        int exitedMask =
                selectReplicas(id -> owner.lastWitnesses[id] != null && owner.lastWitnesses[id].role == Role.DOWN);
        if (random.nextBoolean()
                && owner.enforcedFences.removeIf(
                        other -> revokedFences.contains(other) && (other.witnessMask() & exitedMask) != 0)) {
            exitRevocationCount++;
        }
        Disk disk = owner.getDisk();
        int[] tokens = owner.receivedTokens.clone();
        broadcastMessage(owner, witness -> {
            boolean fresh = tokens[witness.id] == witness.issuedTokens[owner.id];
            if (fence == null || !fence.equals(witness.witnessedFences[owner.id])) {
                boolean accepted = fence != null
                        && witness.isTrusted()
                        && hasReplica(fence.witnessMask(), witness.id)
                        && leavesMajority(fence, owner.id, witness.log)
                        && (fresh || weakening == Weakening.WITNESS_WITHOUT_TOKEN)
                        && ((witness.term >= disk.term()
                                        && witness.log.getPosition()
                                                >= disk.log().getPosition())
                                || weakening == Weakening.WITNESS_WITHOUT_LOG);
                witness.witnessedFences[owner.id] = accepted ? fence : null;
                witness.issuedTokens[owner.id] = nextId++;
                witness.confirmableFences[owner.id] = null;
            }
            if (fresh && witness.witnessedFences[owner.id] != null) {
                witness.confirmableFences[owner.id] = new SealedFence(fence, owner.getEpoch());
            }
            int token = witness.issuedTokens[owner.id];
            sendResponse(witness, owner, _ -> {
                owner.receivedTokens[witness.id] = token;
                owner.lastWitnesses[witness.id] = witness;
                owner.enforcedFences.removeIf(
                        other -> revokedFences.contains(other) && hasReplica(other.witnessMask(), witness.id));
            });
        });
        if (fence != null) {
            fenceRequests.addAll(messages.subList(messages.size() - usedCount + 1, messages.size()));
        }
    }

    private void sendReport(Replica responder, Replica starting) {
        responder.reportedEpochs[starting.id] = Math.max(responder.reportedEpochs[starting.id], starting.getEpoch());
        discardResponses(responder, starting.id, starting.getEpoch());
        responder.issuedTokens[starting.id] = nextId++;
        Report report = new Report(
                responder.getDisk(), responder.witnessedFences[starting.id], responder.confirmableFences[starting.id]);
        responder.confirmableFences[starting.id] = null;
        sendResponse(responder, starting, _ -> {
            starting.reports[responder.id] = report;
            if (starting.sealedFence != null && starting.sealedFence.equals(report.confirmedFence())) {
                starting.confirmationMask |= 1 << responder.id;
            }
        });
    }

    private boolean tryRecovery(Replica replica) {
        List<Report> reports =
                Arrays.stream(replica.reports).filter(Objects::nonNull).toList();
        int newestPosition = reports.stream()
                .mapToInt(report -> report.disk().committed().membershipPosition())
                .max()
                .orElseThrow();
        List<ModelLog> memberships = new ArrayList<>();
        for (Report report : reports) {
            for (ModelLog log = report.disk().log();
                    log != null && log.membershipPosition() >= newestPosition;
                    log = log.previous()) {
                if (log.getPosition() == log.membershipPosition()) {
                    memberships.add(log);
                }
            }
        }
        int silentMask = selectReplicas(id ->
                replica.reports[id] == null && memberships.stream().anyMatch(log -> hasReplica(log.voterMask(), id)));
        List<Fence> fences = reports.stream()
                .map(Report::witnessedFence)
                .filter(Objects::nonNull)
                .distinct()
                .filter(fence -> (fence.witnessMask()
                                        & selectReplicas(id -> replica.reports[id] != null
                                                && !fence.equals(replica.reports[id].witnessedFence())))
                                == 0
                        || weakening == Weakening.ONE_WITNESS_SUFFICES)
                .toList();
        if (memberships.stream().allMatch(log -> log.getPosition() < recordedMembershipPosition)
                || (silentMask != 0 && !maySkip(replica, silentMask, memberships, fences))) {
            return false;
        }
        if (weakening != Weakening.WITNESSED_FENCE_NOT_INHERITED) {
            replica.enforcedFences.addAll(fences);
            replica.advertisedFence = fences.size() == 1 ? fences.getFirst() : null;
        }
        Arrays.fill(replica.confirmableFences, null);
        replica.term =
                reports.stream().mapToInt(report -> report.disk().term()).max().orElseThrow();
        replica.log = reports.stream()
                .map(report -> report.disk().log())
                .max(Comparator.comparingInt(ModelLog::getPosition))
                .orElseThrow();
        replica.role = Role.FOLLOWER;
        staleMask &= ~(1 << replica.id);
        recoveryCounts[Integer.bitCount(silentMask)]++;
        return true;
    }

    private boolean maySkip(Replica replica, int silentMask, List<ModelLog> memberships, List<Fence> fences) {
        int reportMask = selectReplicas(id -> replica.reports[id] != null);
        boolean majorityReported = memberships.stream().allMatch(log -> log.isMajority(reportMask));
        int minVoterCount = weakening == Weakening.SKIP_ONE_OF_FOUR ? 4 : 5;
        if ((weakening == Weakening.TRUST_DISKS && majorityReported)
                || (Integer.bitCount(silentMask) <= (weakening == Weakening.SKIP_TWO_OF_FIVE ? 2 : 1)
                        && memberships.stream()
                                .allMatch(log -> (log.voterMask() & silentMask) == 0
                                        || Integer.bitCount(log.voterMask()) >= minVoterCount))) {
            return true;
        }
        if (controller) {
            if (fences.stream()
                    .anyMatch(fence ->
                            (fence.witnessMask() & ~reportMask) == 0 || weakening == Weakening.ONE_WITNESS_SUFFICES)) {
                return true;
            }
            boolean sealConfirmed = replica.sealedFence != null
                    && (replica.sealedFence.fence().witnessMask()
                                    & ~(weakening == Weakening.SEAL_WITHOUT_CONFIRMATION
                                            ? reportMask
                                            : replica.confirmationMask))
                            == 0;
            sealedRecoveryCount += sealConfirmed ? 1 : 0;
            return sealConfirmed;
        }
        int fencedMask = selectReplicas(id -> hasReportedFence(replica, id));
        return replica.sealedEpoch == replica.getEpoch() - 1
                || (silentMask & ~fencedMask) == 0
                || (weakening == Weakening.SEAL_WITHOUT_EPOCH && replica.sealedEpoch >= 0)
                || (weakening == Weakening.FENCE_OF_ONE_SKIPS_ALL && (silentMask & fencedMask) != 0);
    }

    private boolean hasReportedFence(Replica replica, int peerId) {
        int minEpoch = weakening == Weakening.FENCE_WITHOUT_EPOCH ? 0 : replica.epochsAtStart[peerId];
        return Arrays.stream(replica.reports)
                .filter(Objects::nonNull)
                .map(report -> weakening == Weakening.FENCE_UNCOMMITTED
                        ? report.disk().log()
                        : report.disk().committed())
                .anyMatch(log -> log.getFencedEpoch(peerId) >= minEpoch);
    }

    private int selectReachablePeers(Replica replica) {
        return selectReplicas(id ->
                id != replica.id && replicas[id].role != Role.DOWN && networkSides[id] == networkSides[replica.id]);
    }

    private int selectReplicas(IntPredicate filter) {
        int mask = 0;
        for (int id = 0; id < usedCount; id++) {
            mask |= filter.test(id) ? 1 << id : 0;
        }
        return mask;
    }

    private static boolean hasReplica(int mask, int id) {
        return (mask & (1 << id)) != 0;
    }

    private void checkSafety(boolean condition, String description) {
        if (!condition && violation.isEmpty()) {
            violation = description;
        }
    }
}
