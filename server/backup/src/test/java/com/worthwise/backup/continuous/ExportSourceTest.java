package com.worthwise.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.Replica;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The partition's version in round N is 100 N. */
class ExportSourceTest {
    private static final Replica FIRST = Replica.newBuilder().setReplicaId(1).build();
    private static final Replica SECOND = Replica.newBuilder().setReplicaId(2).build();

    private final ExportSource source = new ExportSource();

    @Test
    void formerOwnerStaysUntilItLagsByARound() {
        assertThat(source.selectSource(createRound(1, 1), List.of(FIRST, SECOND)))
                .isEqualTo(FIRST);
        assertThat(source.findCompleteRound(createRound(1, 1), 0)).isEqualTo(createRound(1, 1));

        assertThat(source.selectSource(createRound(2, 2), List.of(SECOND, FIRST)))
                .isEqualTo(FIRST);
        assertThat(source.findCompleteRound(createRound(2, 2), 200)).isEqualTo(createRound(2, 2));
        assertThat(source.selectSource(createRound(3, 3), List.of(SECOND, FIRST)))
                .isEqualTo(FIRST);
        assertThat(source.findCompleteRound(createRound(3, 3), 299)).isEqualTo(createRound(2, 2));
        assertThat(source.selectSource(createRound(4, 4), List.of(SECOND, FIRST)))
                .isEqualTo(FIRST);
        assertThat(source.findCompleteRound(createRound(4, 4), 299)).isNull();

        assertThat(source.selectSource(createRound(5, 5), List.of(SECOND, FIRST)))
                .isEqualTo(SECOND);
    }

    @Test
    void failureChangesTheSourceOnlyWhileManifestsAreWritten() {
        source.selectSource(createRound(1, 1), List.of(FIRST, SECOND));
        source.recordFailure(createRound(1, 1), FIRST);
        assertThat(source.selectSource(createRound(2, 1), List.of(FIRST, SECOND)))
                .isEqualTo(FIRST);
        source.recordFailure(createRound(2, 1), FIRST);
        assertThat(source.selectSource(createRound(3, 2), List.of(FIRST, SECOND)))
                .isEqualTo(FIRST);
        source.recordFailure(createRound(3, 2), FIRST);

        assertThat(source.selectSource(createRound(4, 3), List.of(FIRST, SECOND)))
                .isEqualTo(SECOND);
        assertThat(source.findCompleteRound(createRound(4, 3), 0)).isEqualTo(createRound(4, 3));
        assertThat(source.selectSource(createRound(5, 4), List.of(FIRST, SECOND)))
                .isEqualTo(SECOND);
    }

    private static ExportStream.Round createRound(long number, long sequence) {
        return new ExportStream.Round(number, sequence, 10_000 * number, 1, 0, 100 * number);
    }
}
