package com.worthwise.system.cli;

import java.io.IOException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs short forms of the scenarios that fail nodes. A separate class can run in another JVM than {@link ScenarioTest}. */
@Timeout(1200)
final class FaultScenarioTest {
    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "pause-and-replay --scale 0.1 --write-rate 50 --nodes log+gateway=3,text+metadata+vector=2",
                "random-faults --duration 40s --write-rate 50 --nodes all=4"
            })
    void hasNoViolation(String arguments) throws IOException {
        ScenarioTest.checkScenario(arguments);
    }
}
