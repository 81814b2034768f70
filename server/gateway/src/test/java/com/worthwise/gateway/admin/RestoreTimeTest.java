package com.worthwise.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTimeTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-09T16:30:00.5+0900",
                "2027-01-09T16:30:00,500000000+09:00",
                "2027-01-09 16:30:00.5+09",
                "2027-01-09 04:00:00.5-0330"
            })
    void readsCommonNotationsOfAnOffsetTime(String text) {
        assertThat(BackupApi.parseTime(text))
                .isEqualTo(Instant.parse("2027-01-09T07:30:00.500Z").toEpochMilli());
    }
}
