package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class InterruptedImportTest {
    @Test
    void followerKeepsUpWithTheOwnerAfterEachStall() {
        VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);
        cluster.embedder.serviceTime = () -> Duration.ofMillis(150);
        cluster.importDocuments("import", 2000, 8);

        for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
            cluster.runFor(2000);
            cluster.embedder.stallCalls();
            cluster.runFor(5000);
            cluster.embedder.releaseCalls();
            cluster.runFor(4000);

            assertThat(cluster.getReplica(2).getMeter("chunks.pulled"))
                    .isGreaterThan(cluster.embedder.embeddedTexts.size() - 200);
        }
    }
}
