package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PartitionDescription;
import com.worthwise.log.message.SurvivingPartitions;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.RandomIds;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.stream.Stream;

/** Builds the command of a forced recovery, from what the surviving partitions report about themselves. */
final class RecoveryCommands {
    private RecoveryCommands() {}

    /** Returns a serialized {@link PartitionDescription}. */
    static ByteString describePartition(PartitionDescriptor partition, List<Replica> members) {
        ByteString endKey = partition.getRange().getEndKey();
        long epoch = partition.getEpoch();
        for (PartitionLocation child : partition.getChildrenList()) {
            // A split raises the parent's epoch by 1, and the child starts 1 above that.
            epoch = Math.min(epoch, child.getEpoch() - 2);
            ByteString childEndKey = child.getRange().getEndKey();
            if (childEndKey.isEmpty() || (!endKey.isEmpty() && Keys.compareKeys(childEndKey, endKey) > 0)) {
                endKey = childEndKey;
            }
        }
        PartitionDescription.Builder description = PartitionDescription.newBuilder();
        description
                .getCurrentBuilder()
                .setPartitionId(partition.getPartitionId())
                .setEpoch(partition.getEpoch())
                .setRange(partition.getRange());
        description
                .getBeforeSplitsBuilder()
                .setPartitionId(partition.getPartitionId())
                .setEpoch(epoch)
                .setRange(partition.getRange().toBuilder().setEndKey(endKey))
                .addAllMemberAddresses(members.stream().map(Replica::getAddress).toList());
        return description.build().toByteString();
    }

    /** Merges the consecutive versions of one leadership. An entry of format versions 1 to 3 can assign any later version. */
    static SurvivorHistory describeHistory(
            AppliedState applied, List<Replica> members, List<ByteString> unappliedCommands) {
        SurvivorHistory.Builder history = SurvivorHistory.newBuilder().setAppliedVersion(applied.getAppliedVersion());
        history.getLocationBuilder()
                .setPartitionId(applied.partition().getPartitionId())
                .setEpoch(applied.partition().getEpoch())
                .setRange(applied.partition().getRange())
                .addAllMemberAddresses(members.stream().map(Replica::getAddress).toList());
        SurvivorHistory.Writes.Builder last = null;
        for (ByteString bytes : unappliedCommands) {
            LogCommand command = LogTables.parseMessage(LogCommand.parser(), bytes);
            long afterVersion = command.getOutcomes().getPreviousVersion();
            long lastVersion = command.getOperationsCount() > 0
                    ? Long.MAX_VALUE
                    : command.getOutcomes().getLastVersion();
            if (lastVersion <= afterVersion) {
                continue;
            }
            if (last == null
                    || last.getLastVersion() != afterVersion
                    || last.getWriterId() != command.getWriterId()
                    || !last.getRange().equals(command.getOutcomes().getRange())) {
                last = history.addUnappliedWritesBuilder()
                        .setAfterVersion(afterVersion)
                        .setWriterId(command.getWriterId())
                        .setRange(command.getOutcomes().getRange());
            }
            last.setLastVersion(lastVersion);
        }
        return history.build();
    }

    /**
     * @param partition the descriptor of the recovering replica
     * @param descriptions results of {@link #describePartition}
     * @param recoveredDescriptions the cached locations of the partitions whose epoch counts a forced recovery
     * @throws RpcException REJECTED if a surviving partition has replaced this one
     */
    static ByteString createCommand(
            NodeEnvironment environment,
            PartitionDescriptor partition,
            List<ByteString> descriptions,
            List<ByteString> recoveredDescriptions) {
        KeyRange range = partition.getRange();
        List<PartitionDescription> surviving =
                descriptions.stream().map(RecoveryCommands::parseDescription).toList();
        List<PartitionLocation> currentLocations =
                surviving.stream().map(PartitionDescription::getCurrent).toList();
        List<PartitionLocation> knownLocations = Stream.concat(
                        currentLocations.stream(), parseLocations(recoveredDescriptions).stream())
                .toList();
        for (PartitionLocation owner : currentLocations) {
            // With a higher recovery count it would take its keys back, and hide the writes that their owner has
            // acknowledged.
            if (isSupersededBy(partition, owner)) {
                throw new RpcException(
                        RpcStatus.REJECTED,
                        "partition " + partition.getPartitionId() + " has already been replaced by partition "
                                + owner.getPartitionId());
            }
        }
        SurvivingPartitions.Builder survivors = SurvivingPartitions.newBuilder()
                .setSourcePartitionId(partition.getPartitionId())
                .setHighestKnownEpoch(knownLocations.stream()
                        .filter(location -> KeyRanges.isOverlapping(range, location.getRange()))
                        .mapToLong(PartitionLocation::getEpoch)
                        .reduce(0, Math::max));
        surviving.stream()
                .map(PartitionDescription::getBeforeSplits)
                .filter(location ->
                        KeyRanges.containsKey(range, location.getRange().getStartKey()))
                .forEach(survivors::addLocations);
        return createCommand(environment, survivors).toByteString();
    }

    static LogCommand createCommand(NodeEnvironment environment, SurvivingPartitions.Builder survivors) {
        return LogCommand.newBuilder()
                .setSkipVersions(true)
                .setSurvivors(survivors
                        .setFirstUnusedId(RandomIds.drawId(environment.createRandom()))
                        .setOwnAddress(environment.getAddress()))
                .build();
    }

    static PartitionDescription parseDescription(ByteString description) {
        return LogTables.parseMessage(PartitionDescription.parser(), description);
    }

    private static boolean isSupersededBy(PartitionDescriptor partition, PartitionLocation owner) {
        return owner.getPartitionId() != partition.getPartitionId()
                && KeyRanges.containsKey(owner.getRange(), partition.getRange().getStartKey())
                && PartitionEpochs.hasLaterRecovery(owner.getEpoch(), partition.getEpoch());
    }

    private static List<PartitionLocation> parseLocations(List<ByteString> descriptions) {
        return descriptions.stream()
                .map(description -> LogTables.parseMessage(PartitionLocation.parser(), description))
                .toList();
    }
}
