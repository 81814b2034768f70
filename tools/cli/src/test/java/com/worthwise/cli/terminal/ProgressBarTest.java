package com.worthwise.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    @Test
    void printsATruncatedLabelOnceOnATerminal() {
        String label =
                "waiting: cannot verify metadata shard 12 on node b.example.com:7400: node b.example.com:7400 is down";
        StringWriter output = new StringWriter();
        AtomicLong nowNanos = new AtomicLong();
        try (ProgressBar bar = new ProgressBar(new PrintWriter(output), true, nowNanos::get)) {
            for (int second = 0; second < 60; second++) {
                nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
                bar.updateProgress(0.5, label);
            }
        }
        assertThat(output.toString()).containsOnlyOnce(label);
    }
}
