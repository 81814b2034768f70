package com.worthwise.testkit.bench;

import java.util.Collections;
import java.util.Map;

/**
 * The faults that someone else injects into one machine during a run.
 *
 * @param gatewayUrl the gateway of that machine, or an empty string
 * @param startMillisByName counted from the end of the warm-up. A fault must not begin earlier
 */
public record ExternalFaults(String gatewayUrl, Map<String, Long> startMillisByName) {
    static final ExternalFaults NONE = new ExternalFaults("", Map.of());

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
