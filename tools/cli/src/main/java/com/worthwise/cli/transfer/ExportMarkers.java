package com.worthwise.cli.transfer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.worthwise.cli.terminal.TerminalText;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The first and last line of an export, which show an import where exports are and whether they are complete. Not thread-safe. */
final class ExportMarkers {
    static final Map<String, Object> START_LINE = Map.of("export", "start");

    /** Earlier releases printed no markers, and a filter can remove them. Their lines have exactly this layout. */
    private static final Pattern EXPORTED_RECORD =
            Pattern.compile(("\uFEFF?\\{(\"workspace_id\":STRING,)?\"document_id\":STRING,"
                            + "(\"text\":STRING,\"title\":STRING,\"readers\":\\[(STRING,?)*+],\"attributes\":\\{"
                            + "|\"deleted\":true,(\"title\":STRING,)?\"readers\":\\[)")
                    .replace("STRING", UndecodableLines.JSON_STRING));

    private long startCount;
    private long endCount;
    private long lineCount;
    private long expectedLineCount;
    private long damagedCount;

    /** {@code lineCount} excludes the markers. {@code damagedCount} documents were left out. */
    record EndLine(
            String export,
            long lineCount,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long damagedCount) {
        EndLine(long lineCount, long damagedCount) {
            this("end", lineCount, damagedCount);
        }
    }

    /** Call this for every line that is not blank. */
    void countLine() {
        lineCount++;
    }

    /** Returns false if {@code object} is no marker. */
    boolean tryAddMarker(Map<String, Object> object) {
        if (object.equals(START_LINE)) {
            startCount++;
            return true;
        }
        if ("end".equals(object.get("export")) && object.get("line_count") instanceof Number count) {
            endCount++;
            expectedLineCount += count.longValue();
            damagedCount += object.get("damaged_count") instanceof Number damaged ? damaged.longValue() : 0;
            return true;
        }
        return false;
    }

    /** {@code line} is the latest one that was counted. */
    boolean isExported(String line) {
        return startCount > endCount || hasExportLayout(line);
    }

    static boolean hasExportLayout(String line) {
        return EXPORTED_RECORD.matcher(line).lookingAt();
    }

    /** Returns what the input lacks, after its last line. */
    Optional<String> findOmission() {
        long recordCount = lineCount - startCount - endCount;
        if (lineCount == 0) {
            return Optional.of("it is empty, like the file of an export that failed at its start");
        }
        if (startCount > endCount) {
            return Optional.of("it lacks the last line of an export, so that failed or the file was truncated");
        }
        if (recordCount < expectedLineCount) {
            return Optional.of("it has " + recordCount + " of the export's " + expectedLineCount + " lines");
        }
        return damagedCount == 0
                ? Optional.empty()
                : Optional.of("the export left out " + TerminalText.formatCount(damagedCount, "damaged document"));
    }
}
