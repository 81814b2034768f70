package com.worthwise.testkit.bench;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The faults that someone else injects into one machine or zone during a run.
 *
 * @param gatewayUrls the gateways that the faults hit, whose requests are reported separately
 * @param startMillisByName counted from the end of the warm-up. A fault must not begin earlier
 */
public record ExternalFaults(List<String> gatewayUrls, Map<String, Long> startMillisByName) {
    static final ExternalFaults NONE = new ExternalFaults(List.of(), Map.of());

    void requireWithin(long durationMillis) {
        startMillisByName.forEach((name, startMillis) -> {
            if (startMillis < 0
                    || startMillis >= durationMillis
                    || Collections.frequency(startMillisByName.values(), startMillis) > 1) {
                throw new IllegalArgumentException("--external-faults " + name + "=" + startMillis
                        + "ms must differ from the other times, and be below --duration=" + durationMillis + "ms");
            }
        });
    }
}
