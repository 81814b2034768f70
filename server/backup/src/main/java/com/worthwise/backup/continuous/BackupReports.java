package com.worthwise.backup.continuous;

import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.job.BackupPeers;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.BackupProgress;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.ObjectChain;
import java.util.List;
import java.util.OptionalLong;

/** Converts manifests to progress, and progress to reports. */
public final class BackupReports {
    private BackupReports() {}

    /** Returns the report of a leader without {@code backup.url}. The backup is failing if another log node has one. */
    public static BackupReport describeUnconfiguredLeader(BackupPeers peers) {
        BackupProgress progress = peers.getProgress();
        return progress.getUrl().isEmpty()
                ? BackupReport.getDefaultInstance()
                : createReport(peers, progress, BackupReport.State.FAILING, peers.describeDisagreement());
    }

    static BackupReport createReport(
            BackupPeers peers, BackupProgress progress, BackupReport.State state, String detail) {
        long nowMillis = peers.getWallClockMillis();
        return BackupReport.newBuilder()
                .setState(state)
                .setUrl(progress.getUrl())
                .setDetail(detail)
                .setOldestTimeMillis(progress.getOldestTimeMillis())
                .setNewestTimeMillis(progress.getNewestTimeMillis())
                .setLagMillis(Math.abs(nowMillis - progress.getCompleteMillis()))
                .setVectorLagMillis(Math.abs(nowMillis - progress.getVectorCompleteMillis()))
                .setSizeBytes(progress.getSizeBytes())
                .build();
    }

    /** The lag continues from earlier times if {@code manifest} is absent, or {@code foreign}. */
    static void recordManifest(BackupProgress.Builder progress, BackupManifest manifest, boolean foreign) {
        progress.setOldestTimeMillis(manifest.getOldestTimeMillis())
                .setNewestTimeMillis(manifest.getTimeMillis())
                .setSizeBytes(
                        Chains.sumBytes(manifest.getPartitionsList()) + Chains.sumBytes(manifest.getVectorsList()));
        if (!foreign) {
            progress.setSequence(manifest.getSequence());
            findCompleteMillis(manifest.getPartitionsList()).ifPresent(progress::setCompleteMillis);
            findCompleteMillis(manifest.getVectorsList()).ifPresent(progress::setVectorCompleteMillis);
        }
    }

    private static OptionalLong findCompleteMillis(List<ObjectChain> chains) {
        return Chains.coversAllKeys(chains)
                ? chains.stream().mapToLong(ObjectChain::getCompleteMillis).min()
                : OptionalLong.empty();
    }
}
