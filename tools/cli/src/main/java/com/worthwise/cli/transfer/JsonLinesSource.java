package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.JsonObjects;
import com.worthwise.cli.terminal.TextInput;
import com.worthwise.cli.transfer.ImportRecord.Origin;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WorkspaceDeletion;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A JSON Lines file of documents, tombstones and workspace states. The path {@code -} is standard input. */
final class JsonLinesSource implements ImportSource {
    private static final int MAX_LINE_LENGTH = 32 << 20;
    private static final int MAX_WORKSPACE_LINE_LENGTH = 4096;
    private static final Pattern DOCUMENT_ID_FIELD = Pattern.compile("\"document_id\"\\s*:");
    private static final List<String> FIELD_NAMES = List.of(
            "document_id",
            "text",
            "title",
            "readers",
            "attributes",
            "source_version",
            "workspace_id",
            "deleted",
            "field_sources");
    private static final Set<String> WORKSPACE_LINE_FIELD_NAMES =
            Set.of("workspace_id", "deleted", "reopened", "deleted_version", "deleted_time_ms");

    private final Path file;
    private final Charset encoding;
    private final @Nullable String workspaceId;
    private final UnappliedReaders unappliedReaders = new UnappliedReaders();
    private final boolean acceptsPartialInput;
    private final ExportMarkers markers = new ExportMarkers();
    private boolean hasSeenWorkspaceId;
    /** The input is a pipe that does not fit the temporary directory. */
    private boolean isSinglePass;

    /**
     * The input has documents that no export printed. A line with only {@code workspace_id} and {@code deleted} can then be a delete
     * that lacks its document ID, although {@code e4d6857} exported a deleted workspace in that form.
     */
    private boolean hasAmbiguousDeletion;

    /** With a null {@code workspaceId}, each line names its workspace. */
    JsonLinesSource(Path file, Charset encoding, @Nullable String workspaceId, boolean acceptsPartialInput) {
        this.acceptsPartialInput = acceptsPartialInput;
        this.workspaceId = workspaceId;
        this.file = file;
        this.encoding = encoding;
    }

    @Override
    public long measureInput() throws IOException {
        return isStandardInput() ? 0 : Files.size(file);
    }

    @Override
    public void readRecords(Consumer<ImportRecord> uploader, ImportReport report) throws IOException {
        if (!isStandardInput() && Files.isRegularFile(file)) {
            readLines(
                    findCancelledLines(() -> Files.newInputStream(file)), Files.newInputStream(file), uploader, report);
            return;
        }
        try (InputStream pipe = isStandardInput() ? System.in : Files.newInputStream(file);
                PipeSpool spool = new PipeSpool(pipe)) {
            spool.copyPipe();
            isSinglePass = !spool.isCopyComplete();
            if (isSinglePass) {
                checkPrefix(spool.openPrefix());
            }
            readLines(findCancelledLines(spool::openCopy), spool.openWholeInput(), uploader, report);
        }
    }

    /** Closes {@code input}. */
    private void readLines(
            CancelledLines cancelledLines, InputStream input, Consumer<ImportRecord> uploader, ImportReport report)
            throws IOException {
        try (input) {
            LineReader lines = new LineReader(TextInput.openReader(input, encoding), MAX_LINE_LENGTH + 1);
            boolean firstRecord = true;
            long lineNumber = 0;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                lineNumber++;
                String location = getInputName() + ":" + lineNumber;
                if (line.isBlank() || RecordFiles.isBlankLine(line)) {
                    continue;
                }
                if (firstRecord && line.strip().matches("(?s)\\{|\\[\\s*(\\{.*)?")) {
                    report.recordFailure(
                            location,
                            "expected one JSON object on each line; convert the file with: jq -c '"
                                    + (line.contains("[") ? ".[]" : ".") + "'");
                    return;
                }
                if (firstRecord && line.indexOf(0) >= 0) {
                    report.recordFailure(
                            location,
                            "the file is not text: expected JSON Lines or a zip archive; unpack it, or give --encoding UTF-16LE");
                    return;
                }
                firstRecord = false;
                markers.countLine();
                long recordLineNumber = lineNumber;
                try {
                    readLine(location, line, record -> {
                        if (!cancelledLines.isCancelled(record.workspaceId(), recordLineNumber)) {
                            uploader.accept(record);
                        }
                    });
                } catch (IllegalArgumentException e) {
                    report.recordFailure(location, String.valueOf(e.getMessage()));
                }
            }
            if (!acceptsPartialInput) {
                markers.findOmission()
                        .ifPresent(omission -> report.recordFailure(
                                getInputName(),
                                "the input is incomplete: " + omission + "; give --partial if that is intended"));
            }
        }
    }

    private CancelledLines findCancelledLines(IOSupplier<InputStream> opener) throws IOException {
        CancelledLines cancelledLines = new CancelledLines();
        boolean hasBareDeletion = false;
        try (InputStream input = opener.get()) {
            LineReader lines = new LineReader(TextInput.openReader(input, encoding), MAX_WORKSPACE_LINE_LENGTH);
            long lineNumber = 0;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                lineNumber++;
                if (line.contains("\"deleted\"")
                        && !DOCUMENT_ID_FIELD.matcher(line).find()
                        && tryParseLine(line) instanceof ImportRecord.OfWorkspace record) {
                    cancelledLines.addWorkspaceLine(record, lineNumber);
                    hasBareDeletion |= isBareDeletion(decodeLine(line));
                }
            }
        }
        hasSeenWorkspaceId = false;
        if (hasBareDeletion && hasUnexportedDocument(opener.get())) {
            hasAmbiguousDeletion = true;
            return findCancelledLines(opener);
        }
        return cancelledLines;
    }

    /** Closes {@code input}. */
    private boolean hasUnexportedDocument(InputStream input) throws IOException {
        try (input) {
            LineReader lines = new LineReader(TextInput.openReader(input, encoding), MAX_LINE_LENGTH + 1);
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (DOCUMENT_ID_FIELD.matcher(line).find() && !ExportMarkers.hasExportLayout(line)) {
                    return true;
                }
            }
            return false;
        }
    }

    private static boolean isBareDeletion(Map<String, Object> object) {
        return object.keySet().equals(Set.of("workspace_id", "deleted")) && Boolean.TRUE.equals(object.get("deleted"));
    }

    /** Refuses a backup before its first write. Closes {@code prefix}. */
    private void checkPrefix(InputStream prefix) throws IOException {
        try (prefix) {
            LineReader lines = new LineReader(TextInput.openReader(prefix, encoding), MAX_LINE_LENGTH + 1);
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                try {
                    if (!line.isBlank()) {
                        refuseSinglePassBackup(decodeLine(line));
                    }
                } catch (IllegalArgumentException _) {
                    // readLines reports an invalid line, and reads a truncated one whole.
                }
            }
        }
    }

    /** Every line of a backup has {@code workspace_id}, and a line that has not been read yet could cancel it. */
    private void refuseSinglePassBackup(Map<String, Object> object) {
        if (isSinglePass && object.containsKey("workspace_id")) {
            throw new CommandException("lines with \"workspace_id\" were not imported: a later line could cancel them,"
                    + " and TMPDIR is not writable or has less free space than twice the input;"
                    + " set TMPDIR, or import from a file, not a pipe");
        }
    }

    /** Returns null for an invalid line, which the second pass reports. */
    private @Nullable ImportRecord tryParseLine(String line) {
        try {
            return parseRecord("", line, decodeLine(line));
        } catch (IllegalArgumentException | CommandException _) {
            return null;
        }
    }

    private String getInputName() {
        return isStandardInput() ? "(standard input)" : file.toString();
    }

    private boolean isStandardInput() {
        return file.toString().equals("-");
    }

    private Map<String, Object> decodeLine(String line) {
        if (line.length() > MAX_LINE_LENGTH) {
            throw new IllegalArgumentException("the line exceeds the limit of 32 MiB");
        }
        if (TextInput.findMalformedIndex(line) >= 0) {
            throw new IllegalArgumentException("the line is " + TextInput.describeMalformedText(encoding));
        }
        // Concatenated files can have a byte order mark at the start of any line.
        return JsonObjects.parseObject("the line", line.charAt(0) == 0xFEFF ? line.substring(1) : line);
    }

    private void readLine(String location, String line, Consumer<ImportRecord> uploader) {
        Map<String, Object> object;
        try {
            object = decodeLine(line);
        } catch (IllegalArgumentException e) {
            recordUndecodableLine(location, line, uploader);
            throw e;
        }
        if (markers.tryAddMarker(object)) {
            return;
        }
        refuseSinglePassBackup(object);
        ImportRecord record;
        try {
            record = parseRecord(location, line, object);
        } catch (IllegalArgumentException e) {
            if (object.containsKey("readers") && object.containsKey("document_id")) {
                unappliedReaders.addFailedLine(
                        formatId(object.get("workspace_id") != null ? object.get("workspace_id") : workspaceId),
                        formatId(object.get("document_id")),
                        location,
                        tryParseSourceVersion(object));
                submitReaders(location, line, object, uploader);
            }
            throw e;
        }
        if (record instanceof ImportRecord.OfDocument document) {
            unappliedReaders.checkRecord(document);
            unappliedReaders.recordAcceptedLine(document);
        }
        uploader.accept(record);
    }

    private void recordUndecodableLine(String location, String line, Consumer<ImportRecord> uploader) {
        // A truncated line can have had readers in its missing part.
        boolean isTruncated =
                line.length() > MAX_LINE_LENGTH || !line.stripTrailing().endsWith("}");
        if (!isTruncated && !line.contains("\"readers\"") && !line.contains("'readers'")) {
            return;
        }
        Map<String, List<Object>> fields = UndecodableLines.findFields(line);
        List<Object> targetIds =
                workspaceId != null ? List.of(workspaceId) : fields.getOrDefault("workspace_id", List.of());
        for (Object documentId : fields.getOrDefault("document_id", List.of())) {
            targetIds.forEach(targetId ->
                    unappliedReaders.addFailedLine(formatId(targetId), formatId(documentId), location, null));
        }
        if (fields.values().stream().allMatch(values -> values.size() == 1)) {
            Map<String, Object> object = new HashMap<>();
            fields.forEach((name, values) -> object.put(name, values.getFirst()));
            submitReaders(location, line, object, uploader);
        }
    }

    /** Passes on the readers of an invalid line, which restrict the stored page. */
    private void submitReaders(
            String location, String line, Map<String, Object> object, Consumer<ImportRecord> uploader) {
        Object readers = object.get("readers");
        Object documentId = object.get("document_id");
        Object targetId = object.getOrDefault("workspace_id", workspaceId);
        if (readers == null
                || documentId == null
                || targetId == null
                || (workspaceId != null && !workspaceId.equals(formatId(targetId)))) {
            return;
        }
        List<String> validReaders = (readers instanceof List<?> list ? list.stream() : Stream.of(readers))
                .filter(String.class::isInstance)
                .map(String.class::cast)
                .toList();
        DocumentWrite fields = new DocumentWrite(null, null, validReaders, null, tryParseSourceVersion(object));
        uploader.accept(new ImportRecord.OfDocument(
                location,
                line.length() + 1L,
                formatId(targetId),
                DocumentRecord.ofFields(formatId(documentId), fields),
                List.of(),
                markers.isExported(line) ? Origin.INVALID_EXPORT : Origin.INVALID_LINE));
    }

    private ImportRecord parseRecord(String location, String line, Map<String, Object> object) {
        if (hasAmbiguousDeletion && isBareDeletion(object)) {
            throw new IllegalArgumentException(
                    "field \"document_id\" is missing; a line that deletes the whole workspace needs \"deleted_version\", which may be 0");
        }
        boolean workspaceLine = object.containsKey("workspace_id")
                && object.containsKey("deleted")
                && WORKSPACE_LINE_FIELD_NAMES.containsAll(object.keySet());
        for (String name : object.keySet()) {
            if (!workspaceLine && !FIELD_NAMES.contains(name)) {
                throw new IllegalArgumentException(
                        "unknown field \"" + name + "\": expected " + String.join(", ", FIELD_NAMES));
            }
        }
        String targetId = selectWorkspace(location, object);
        boolean deleted = parseFlag(object, "deleted");
        if (workspaceLine) {
            return new ImportRecord.OfWorkspace(
                    location,
                    line.length() + 1L,
                    targetId,
                    deleted,
                    parseFlag(object, "reopened"),
                    new WorkspaceDeletion(
                            Objects.requireNonNullElse(parseVersion(object, "deleted_version"), 0L),
                            Objects.requireNonNullElse(parseVersion(object, "deleted_time_ms"), 0L)));
        }
        DocumentRecord document = new DocumentRecord(
                null,
                requireId(object, "document_id"),
                deleted,
                deleted ? findString(object, "text") : requireString(object, "text"),
                findString(object, "title"),
                parseReaders(object),
                findObject(object, "attributes"),
                parseVersion(object, "source_version"),
                parseFieldSources(object));
        return new ImportRecord.OfDocument(
                location,
                line.length() + 1L,
                targetId,
                document,
                List.of(),
                markers.isExported(line) ? Origin.EXPORT : Origin.LINE);
    }

    /** A line never moves to another workspace, because that would show one tenant's documents to another. */
    private String selectWorkspace(String location, Map<String, Object> object) {
        if (!object.containsKey("workspace_id")) {
            if (workspaceId == null && !hasSeenWorkspaceId) {
                throw new CommandException(location + ": field \"workspace_id\" is missing; give --workspace ID");
            }
            return workspaceId != null ? workspaceId : requireString(object, "workspace_id");
        }
        hasSeenWorkspaceId = true;
        String lineId = requireId(object, "workspace_id");
        if (workspaceId != null && !workspaceId.equals(lineId)) {
            throw new IllegalArgumentException(
                    "workspace_id \"" + lineId + "\" differs from --workspace \"" + workspaceId + "\"");
        }
        return lineId;
    }

    private static boolean parseFlag(Map<String, Object> object, String name) {
        if (object.getOrDefault(name, false) instanceof Boolean flag) {
            return flag;
        }
        throw new IllegalArgumentException("field \"" + name + "\" must be true or false");
    }

    private static String requireId(Map<String, Object> object, String name) {
        Object id = object.get(name);
        return id instanceof Integer || id instanceof Long ? id.toString() : requireString(object, name);
    }

    /** Returns the ID that an invalid line means. Data frames write an integer column that has gaps as 7.0. */
    private static String formatId(@Nullable Object id) {
        return id instanceof Number ? id.toString().replaceFirst("\\.0+$", "") : String.valueOf(id);
    }

    private static @Nullable String findString(Map<String, Object> object, String name) {
        return object.get(name) == null ? null : requireString(object, name);
    }

    private static @Nullable Map<String, String> parseFieldSources(Map<String, Object> object) {
        Map<String, Object> fields = findObject(object, "field_sources");
        return fields == null
                ? null
                : fields.keySet().stream().collect(Collectors.toMap(name -> name, name -> requireString(fields, name)));
    }

    private static String requireString(Map<String, Object> object, String name) {
        if (object.get(name) instanceof String value) {
            return value;
        }
        throw new IllegalArgumentException(
                "field \"" + name + "\" " + (object.containsKey(name) ? "must be a string" : "is missing"));
    }

    /** Null is refused: it could mean "nobody", while omitted readers default to everybody. */
    private static @Nullable List<String> parseReaders(Map<String, Object> object) {
        if (!object.containsKey("readers")) {
            return null;
        }
        if (object.get("readers") instanceof List<?> readers && readers.stream().allMatch(String.class::isInstance)) {
            return readers.stream().map(String.class::cast).toList();
        }
        throw new IllegalArgumentException("field \"readers\" must be a list of strings");
    }

    @SuppressWarnings("unchecked") // The keys of a JSON object are strings.
    private static @Nullable Map<String, Object> findObject(Map<String, Object> object, String name) {
        return switch (object.get(name)) {
            case null -> null;
            case Map<?, ?> fields -> (Map<String, Object>) fields;
            default -> throw new IllegalArgumentException("field \"" + name + "\" must be an object");
        };
    }

    private static @Nullable Long tryParseSourceVersion(Map<String, Object> object) {
        try {
            return parseVersion(object, "source_version");
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private static @Nullable Long parseVersion(Map<String, Object> object, String name) {
        Object value = object.get(name);
        if (value == null) {
            return null;
        }
        // Data frames write an integer column that has gaps as 7.0.
        if (value instanceof Number number && value.toString().matches("\\d{1,16}(\\.0+)?")) {
            return number.longValue();
        }
        throw new IllegalArgumentException("field \"" + name + "\" must be an integer from 0 to 2^53 - 1");
    }
}
