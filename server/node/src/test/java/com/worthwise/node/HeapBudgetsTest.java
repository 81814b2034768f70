package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.ConsensusSettings;
import com.worthwise.gateway.GatewaySettings;
import com.worthwise.log.LogSettings;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.VectorSettings;
import org.junit.jupiter.api.Test;

class HeapBudgetsTest {
    private static final long SMALL_HEAP_BYTES = 640L << 20;

    @Test
    void fitsTheBuffersIntoAThirdOfASmallHeap() {
        Settings settings = HeapBudgets.applyDefaults(Settings.DEFAULTS, SMALL_HEAP_BYTES);
        assertThat(sumBufferBytes(settings)).isLessThan(SMALL_HEAP_BYTES / 3);
        assertThat(settings.get(ConsensusSettings.WAL_CHECKPOINT_BYTES)).isLessThan(SMALL_HEAP_BYTES / 3);
        assertThat(settings.get(GatewaySettings.MAX_IN_FLIGHT_BYTES)).isGreaterThan(HttpHandler.MAX_BODY_BYTES);
    }

    @Test
    void keepsTheDeclaredDefaultsInALargeHeap() {
        assertThat(sumBufferBytes(HeapBudgets.applyDefaults(Settings.DEFAULTS, 8L << 30)))
                .isEqualTo(sumBufferBytes(Settings.DEFAULTS));
    }

    @Test
    void keepsAConfiguredValue() {
        Settings configured = Settings.DEFAULTS.with(LogSettings.FEED_CACHE_BYTES, "128MiB");
        assertThat(HeapBudgets.applyDefaults(configured, SMALL_HEAP_BYTES).get(LogSettings.FEED_CACHE_BYTES))
                .isEqualTo(128 << 20);
    }

    private static long sumBufferBytes(Settings settings) {
        return settings.get(LogSettings.FEED_CACHE_BYTES)
                + settings.get(ConsensusSettings.MAX_RETAINED_BYTES)
                + settings.get(GatewaySettings.MAX_IN_FLIGHT_BYTES)
                + 1024L * settings.get(VectorSettings.MAX_RESIDENT_CHUNKS);
    }
}
