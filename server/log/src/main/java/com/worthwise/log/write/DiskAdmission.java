package com.worthwise.log.write;

import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.message.DiskStatus;
import com.worthwise.protocol.message.WriteOperation;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which operations of one entry the disks of a partition's voters can take.
 *
 * @param admitsPuts false if the partition would lose its majority with the voters that are below {@code log.min_free_disk_bytes}
 * @param admitsDocumentWrites false if the partition would lose its majority with the voters whose disks are nearly full
 */
record DiskAdmission(boolean admitsPuts, boolean admitsDocumentWrites) {
    static DiskAdmission assessDisks(RaftGroup group, long minFreeBytes) {
        return new DiskAdmission(
                keepsMajority(group, diskStatus -> diskStatus.getFreeBytes() >= minFreeBytes),
                keepsMajority(group, diskStatus -> !diskStatus.getNearlyFull()));
    }

    /** A voter that has reported no disk status yet is a reason to refuse only beside one that {@code hasSpace} rejects. */
    private static boolean keepsMajority(RaftGroup group, Predicate<DiskStatus> hasSpace) {
        List<DiskStatus> diskStatuses = group.listVoterDiskStatuses();
        long usableCount = diskStatuses.stream().filter(hasSpace).count();
        return usableCount == diskStatuses.size()
                || 2 * usableCount > group.getMembership().voters().size();
    }

    boolean admitsOperation(WriteOperation operation) {
        return operation.hasDeleteWorkspace() || (admitsDocumentWrites && (admitsPuts || !operation.hasPut()));
    }
}
