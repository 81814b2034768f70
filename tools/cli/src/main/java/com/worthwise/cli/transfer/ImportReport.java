package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.ProgressBar;
import com.worthwise.cli.terminal.TerminalText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the outcomes of an import, and shows its progress and each failure. Thread-safe. */
final class ImportReport {
    /**
     * @param importedCount the applied and the unchanged records
     * @param failedCount the records that the cluster refused, and those that could not be read
     * @param skippedCount the hidden files, and those of other types
     * @param version the highest one acknowledged, or 0
     * @param replaced the IDs of the stored pages that files have changed, by field name or {@code deletion}
     */
    record Summary(
            long importedCount,
            long appliedCount,
            long unchangedCount,
            long refusedCount,
            long failedCount,
            long skippedCount,
            long hiddenCount,
            long version,
            Map<String, List<String>> replaced) {}

    private static final int MAX_PRINTED_ID_COUNT = 20;

    private final ProgressBar progress;
    private final long totalInputSize;
    private final Map<String, Long> versionsByWorkspaceId = new HashMap<>();
    private final SkippedFiles otherFiles = new SkippedFiles();
    private final SkippedFiles hiddenFiles = new SkippedFiles();
    private final Map<String, List<String>> replacedIdsByField = new TreeMap<>();
    private boolean hasKeptReaders;
    private long importedInputSize;
    private long importedCount;
    private long unchangedCount;
    private long refusedCount;
    private long failedCount;
    private long highestVersion;

    private static final class SkippedFiles {
        long count;
        String firstPath = "";

        void addFile(String path) {
            if (count++ == 0) {
                firstPath = path;
            }
        }

        String formatLine(String noun, String qualifier) {
            return count == 0
                    ? ""
                    : "\nSkipped " + TerminalText.formatCount(count, noun) + qualifier + ", such as " + firstPath + ".";
        }
    }

    ImportReport(ProgressBar progress, long totalInputSize) {
        this.progress = progress;
        this.totalInputSize = totalInputSize;
    }

    synchronized void recordSuccess(ImportRecord record, long version, boolean unchanged) {
        importedCount++;
        unchangedCount += unchanged ? 1 : 0;
        importedInputSize += record.inputSize();
        highestVersion = Math.max(highestVersion, version);
        if (record instanceof ImportRecord.OfDocument) {
            versionsByWorkspaceId.merge(record.workspaceId(), version, Math::max);
        } else if (record instanceof ImportRecord.OfWorkspace workspace && workspace.deleted()) {
            versionsByWorkspaceId.remove(record.workspaceId());
        }
        showProgress("");
    }

    synchronized void recordReplacement(String documentId, List<String> fieldNames) {
        fieldNames.forEach(name ->
                replacedIdsByField.computeIfAbsent(name, _ -> new ArrayList<>()).add(documentId));
    }

    synchronized void recordKeptReaders() {
        hasKeptReaders = true;
    }

    synchronized void recordRefusal(ImportRecord record, String reason) {
        refusedCount++;
        recordFailure(record.location(), reason);
    }

    synchronized void recordFailure(String location, String reason) {
        failedCount++;
        progress.printLine(reason.startsWith(location + ": ") ? reason : location + ": " + reason);
    }

    synchronized void printNotice(ImportRecord record, String notice) {
        progress.printLine(record.location() + ": " + notice);
    }

    synchronized void recordSkip(String path, boolean hidden) {
        (hidden ? hiddenFiles : otherFiles).addFile(path);
    }

    synchronized void showProgress(String suffix) {
        progress.updateProgress(
                totalInputSize == 0 ? 0 : (double) importedInputSize / totalInputSize,
                importedCount + " documents" + suffix);
    }

    synchronized boolean hasImportedDocument(String workspaceId) {
        return versionsByWorkspaceId.containsKey(workspaceId);
    }

    /** Returns the highest version of the imported documents in each workspace. */
    synchronized Map<String, Long> getVersionsByWorkspaceId() {
        return Map.copyOf(versionsByWorkspaceId);
    }

    synchronized Summary getSummary() {
        Map<String, List<String>> replaced = new TreeMap<>(replacedIdsByField);
        replaced.replaceAll((_, ids) -> ids.stream().sorted().toList());
        return new Summary(
                importedCount,
                importedCount - unchangedCount,
                unchangedCount,
                refusedCount,
                failedCount,
                otherFiles.count + hiddenFiles.count,
                hiddenFiles.count,
                highestVersion,
                replaced);
    }

    synchronized String formatSummary() {
        return "Imported " + TerminalText.formatCount(importedCount, "document")
                + (versionsByWorkspaceId.size() == 1 ? ", up to version " + highestVersion : "")
                + ": " + (importedCount - unchangedCount) + " applied, " + unchangedCount + " unchanged, "
                + refusedCount + " refused."
                + (failedCount == 0 ? "" : " " + failedCount + " failed in all.")
                + getSummary().replaced().entrySet().stream()
                        .map(entry -> formatReplacements(entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining())
                + (hasKeptReaders ? "\nStored pages kept their readers. With --overwrite, --reader replaces them." : "")
                + otherFiles.formatLine("file", " other than .md and .txt")
                + hiddenFiles.formatLine("hidden file", "");
    }

    private static String formatReplacements(String fieldName, List<String> ids) {
        return (fieldName.equals("deletion") ? "\nUndid the " : "\nReplaced the ") + fieldName + " of "
                + TerminalText.formatCount(ids.size(), "page") + ": "
                + ids.stream().limit(MAX_PRINTED_ID_COUNT).collect(Collectors.joining(", "))
                + (ids.size() > MAX_PRINTED_ID_COUNT ? " and others, which --json lists." : "");
    }
}
