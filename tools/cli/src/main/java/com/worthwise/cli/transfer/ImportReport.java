package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.ProgressBar;
import com.worthwise.cli.terminal.TerminalText;

/** Counts the outcomes of an import, and shows its progress and each failure. Thread-safe. */
final class ImportReport {
    /** {@code version} is the highest one acknowledged, or 0. */
    record Summary(long importedCount, long failedCount, long skippedCount, long version) {}

    private final ProgressBar progress;
    private final long totalInputSize;
    private long importedInputSize;
    private long importedCount;
    private long failedCount;
    private long skippedCount;
    private long highestVersion;
    private String firstSkippedPath = "";

    ImportReport(ProgressBar progress, long totalInputSize) {
        this.progress = progress;
        this.totalInputSize = totalInputSize;
    }

    synchronized void recordSuccess(ImportRecord record, long version) {
        importedCount++;
        importedInputSize += record.inputSize();
        highestVersion = Math.max(highestVersion, version);
        showProgress("");
    }

    synchronized void recordFailure(String location, String reason) {
        failedCount++;
        progress.printLine(reason.startsWith(location + ": ") ? reason : location + ": " + reason);
    }

    synchronized void recordSkip(String path) {
        if (skippedCount++ == 0) {
            firstSkippedPath = path;
        }
    }

    synchronized void showProgress(String suffix) {
        progress.updateProgress(
                totalInputSize == 0 ? 0 : (double) importedInputSize / totalInputSize,
                importedCount + " documents" + suffix);
    }

    synchronized Summary getSummary() {
        return new Summary(importedCount, failedCount, skippedCount, highestVersion);
    }

    synchronized String formatSummary() {
        return "Imported " + TerminalText.formatCount(importedCount, "document")
                + (importedCount == 0 ? "" : ", up to version " + highestVersion) + "."
                + (failedCount == 0 ? "" : " " + failedCount + " failed.")
                + (skippedCount == 0
                        ? ""
                        : "\nSkipped " + TerminalText.formatCount(skippedCount, "file")
                                + " other than .md and .txt, such as " + firstSkippedPath + ".");
    }
}
