package com.worthwise.routing.tenant;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.UsageMeasure;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageSketchTest {
    @Test
    void keepsTheHeaviestOfEachMeasureAmongAMillionWorkspaces() {
        UsageSketch sketch = new UsageSketch();
        for (int index = 0; index < 1_000_000; index++) {
            sketch.addAmount("workspace" + index, UsageMeasure.WRITES, 1);
            if (index % 200 == 0) {
                sketch.addAmount("writer", UsageMeasure.WRITES, 1);
            }
            if (index % 100_000 == 0) {
                sketch.addAmount("reader", UsageMeasure.SEARCHES, 1);
            }
        }
        Map<String, Double> writes = new HashMap<>();
        Map<String, Double> searches = new HashMap<>();
        sketch.collectValues(UsageMeasure.WRITES, 1, writes);
        sketch.collectValues(UsageMeasure.SEARCHES, 1, searches);

        assertThat(writes).hasSizeLessThanOrEqualTo(UsageSketch.CAPACITY).containsEntry("writer", 5000.0);
        assertThat(searches).isEqualTo(Map.of("reader", 10.0));
    }
}
