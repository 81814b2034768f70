package com.worthwise.cli.terminal;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/** Progress on standard error: a redrawn bar on a terminal, otherwise a line every 10 s. Thread-safe. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 24;
    private static final int MAX_LABEL_LENGTH = 46;
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter output;
    private final boolean interactive =
            Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false);
    private final long intervalNanos =
            Duration.ofMillis(interactive ? 100 : 10_000).toNanos();
    private long lastDrawNanos = System.nanoTime();

    public ProgressBar(PrintWriter output) {
        this.output = output;
    }

    /** {@code fraction} is from 0 to 1. */
    public synchronized void updateProgress(double fraction, String label) {
        if (System.nanoTime() - lastDrawNanos < intervalNanos) {
            return;
        }
        lastDrawNanos = System.nanoTime();
        int percentage = Math.clamp((long) (fraction * 100), 0, 100);
        int filledWidth = percentage * WIDTH / 100;
        String bar = String.format(
                Locale.ROOT, "[%s%s] %3d%% ", "#".repeat(filledWidth), ".".repeat(WIDTH - filledWidth), percentage);
        String text = TerminalText.escapeLine(label);
        // A line that wraps cannot be erased.
        output.print(
                interactive
                        ? ERASE_LINE + bar + text.substring(0, Math.min(text.length(), MAX_LABEL_LENGTH))
                        : bar + text + "\n");
        output.flush();
    }

    /** Prints a line above the bar. */
    public synchronized void printLine(String line) {
        output.println((interactive ? ERASE_LINE : "") + TerminalText.escapeLine(line));
    }

    @Override
    public synchronized void close() {
        output.print(interactive ? ERASE_LINE : "");
        output.flush();
    }
}
