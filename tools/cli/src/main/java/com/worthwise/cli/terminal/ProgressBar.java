package com.worthwise.cli.terminal;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Progress on standard error: a redrawn bar on a terminal, otherwise a line every 10 s. A label that the bar truncates can end
 * with the cause of a wait, so it is also printed as a line, at most every 10 s. Thread-safe.
 */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 24;
    private static final int MAX_LABEL_LENGTH = 46;
    private static final long REDRAW_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long LINE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter output;
    private final boolean interactive;
    private final LongSupplier nanoClock;
    private long lastDrawNanos;
    private long lastLineNanos;
    private String printedLabel = "";

    public ProgressBar(PrintWriter output) {
        this(
                output,
                Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false),
                System::nanoTime);
    }

    ProgressBar(PrintWriter output, boolean interactive, LongSupplier nanoClock) {
        this.output = output;
        this.interactive = interactive;
        this.nanoClock = nanoClock;
        lastDrawNanos = nanoClock.getAsLong();
        lastLineNanos = lastDrawNanos;
    }

    /** {@code fraction} is from 0 to 1. */
    public synchronized void updateProgress(double fraction, String label) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - lastDrawNanos < (interactive ? REDRAW_INTERVAL_NANOS : LINE_INTERVAL_NANOS)) {
            return;
        }
        lastDrawNanos = nowNanos;
        int percentage = Math.clamp((long) (fraction * 100), 0, 100);
        int filledWidth = percentage * WIDTH / 100;
        String bar = String.format(
                Locale.ROOT, "[%s%s] %3d%% ", "#".repeat(filledWidth), ".".repeat(WIDTH - filledWidth), percentage);
        String text = TerminalText.escapeLine(label);
        if (interactive
                && text.length() > MAX_LABEL_LENGTH
                && !label.equals(printedLabel)
                && nowNanos - lastLineNanos >= LINE_INTERVAL_NANOS) {
            lastLineNanos = nowNanos;
            printedLabel = label;
            printLine(label);
        }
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
