package com.worthwise.backup.operation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.SurvivorHistory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurvivorComparisonTest {
    private static final int WRITER_ID = 7;

    private final SurvivorHistory.Builder survivor =
            SurvivorHistory.newBuilder().setAppliedVersion(10);

    @ParameterizedTest
    @CsvSource({"9,false", "10,false", "11,true"})
    void comparesTheAppliedVersion(long chainVersion, boolean expected) {
        assertThat(isNewer(chainVersion)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"12,false", "15,false", "16,true"})
    void keepsUncommittedWritesThatCanHaveBeenAcknowledged(long chainVersion, boolean expected) {
        addWrites(10, 15, WRITER_ID);
        assertThat(isNewer(chainVersion)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"10,8,false", "12,8,true", "15,8,true", "12,0,false"})
    void discardsTheWritesOfADeposedLeader(long chainVersion, int writerId, boolean expected) {
        addWrites(10, 15, writerId);
        assertThat(isNewer(chainVersion)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"14,false", "15,true"})
    void prefersTheChainToALogWithAGapOnlyIfItHasTheLastWrite(long chainVersion, boolean expected) {
        addWrites(12, 15, WRITER_ID);
        assertThat(isNewer(chainVersion)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"11,a:1,false", "12,a:1,true", "14,a:1,true", "15,a:1,false", "14,'',false"})
    void extendsAChainThatCoversTheGapOfASoleMember(long chainVersion, String soleMemberAddress, boolean expected) {
        addWrites(12, 15, WRITER_ID);
        survivor.setSoleMemberAddress(soleMemberAddress);
        assertThat(SurvivorComparison.needsExtension(createChains(chainVersion), survivor.build()))
                .isEqualTo(expected);
    }

    @Test
    void needsEveryChainOfAMissedSplit() {
        assertThat(isNewer(10, 20)).isTrue();
        assertThat(isNewer(9, 20)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"2000,true", "1000,false"})
    void discardsUncommittedWritesIfTheIdlePartWasExportedAfterTheSplit(long idleCompleteMillis, boolean expected) {
        addWrites(10, 11, WRITER_ID);
        ObjectChain idle = ObjectChain.newBuilder()
                .setVersion(10)
                .setCompleteMillis(idleCompleteMillis)
                .build();
        ObjectChain written =
                ObjectChain.newBuilder().setVersion(60).setCompleteMillis(2000).build();
        assertThat(SurvivorComparison.isNewer(List.of(idle, written), survivor.build()))
                .isEqualTo(expected);
    }

    @Test
    void ignoresAChainFromBeforeTheLastForcedRecovery() {
        survivor.getLocationBuilder().setEpoch(PartitionEpochs.FORCED_RECOVERY_INCREMENT);
        assertThat(isNewer(20)).isFalse();
    }

    private void addWrites(long afterVersion, long lastVersion, int writerId) {
        survivor.addUnappliedWritesBuilder()
                .setAfterVersion(afterVersion)
                .setLastVersion(lastVersion)
                .setWriterId(writerId);
    }

    private boolean isNewer(long... chainVersions) {
        return SurvivorComparison.isNewer(createChains(chainVersions), survivor.build());
    }

    private static List<ObjectChain> createChains(long... chainVersions) {
        return LongStream.of(chainVersions)
                .mapToObj(version -> ObjectChain.newBuilder()
                        .setVersion(version)
                        .setVersionWriterId(WRITER_ID)
                        .build())
                .toList();
    }
}
