package com.worthwise.log.write;

import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.message.DiskStatus;
import com.worthwise.protocol.message.WriteOperation;
import java.util.List;

/**
 * Which operations of one entry the disks of a partition's voters can take.
 *
 * @param admitsPuts false if any voter is below {@code log.min_free_disk_bytes}
 * @param admitsDocumentWrites false if the partition would lose its majority with the voters whose disks are nearly full
 */
record DiskAdmission(boolean admitsPuts, boolean admitsDocumentWrites) {
    static DiskAdmission assessDisks(RaftGroup group, long minFreeBytes) {
        List<DiskStatus> diskStatuses = group.listVoterDiskStatuses();
        long usableCount = diskStatuses.stream()
                .filter(diskStatus -> !diskStatus.getNearlyFull())
                .count();
        return new DiskAdmission(
                diskStatuses.stream().allMatch(diskStatus -> diskStatus.getFreeBytes() >= minFreeBytes),
                usableCount == diskStatuses.size()
                        || 2 * usableCount > group.getMembership().voters().size());
    }

    boolean admitsOperation(WriteOperation operation) {
        return operation.hasDeleteWorkspace() || (admitsDocumentWrites && (admitsPuts || !operation.hasPut()));
    }
}
