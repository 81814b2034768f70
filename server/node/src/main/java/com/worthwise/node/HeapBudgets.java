package com.worthwise.node;

import com.worthwise.consensus.ConsensusSettings;
import com.worthwise.gateway.GatewaySettings;
import com.worthwise.log.LogSettings;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.VectorSettings;
import java.util.List;

/** Lowers the defaults of the settings that bound heap use, which together would exceed a small heap. */
final class HeapBudgets {
    /** The default of {@code setting} is at most the heap's bytes over {@code heapDivisor}, but at least {@code minValue}. */
    private record Budget(Setting<? extends Number> setting, int heapDivisor, long minValue) {}

    private static final List<Budget> BUDGETS = List.of(
            new Budget(LogSettings.FEED_CACHE_BYTES, 24, 16 << 20),
            new Budget(ConsensusSettings.MAX_RETAINED_BYTES, 12, 32 << 20),
            // A restart reads the WAL before the caches fill.
            new Budget(ConsensusSettings.WAL_CHECKPOINT_BYTES, 5, 32 << 20),
            // The minimum admits two requests of the maximum size.
            new Budget(GatewaySettings.MAX_IN_FLIGHT_BYTES, 12, 64 << 20),
            // A resident chunk takes about 1 KiB.
            new Budget(VectorSettings.MAX_RESIDENT_CHUNKS, 16 << 10, 16_384));

    private HeapBudgets() {}

    /** Returns {@code settings} with a value for each budget that is not configured. */
    static Settings applyDefaults(Settings settings, long heapBytes) {
        Settings result = settings;
        for (Budget budget : BUDGETS) {
            if (!settings.values().containsKey(budget.setting.key())) {
                long limit = Math.max(heapBytes / budget.heapDivisor, budget.minValue);
                long value = Math.min(settings.get(budget.setting).longValue(), limit);
                result = result.with(budget.setting, Long.toString(value));
            }
        }
        return result;
    }
}
