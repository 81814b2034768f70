package com.worthwise.gateway.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.AttributeJson;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FieldSource;
import com.worthwise.protocol.message.ListRecordsResponse;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.ReaderLimit;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.text.DocumentText;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes a record, which is all that a backup holds of a document, and collects its fields beyond those of a put.
 *
 * <p>{@code field_sources} has {@code "VERSION:DIGEST"} or {@code "none"} for each field whose source differs from the
 * one that a single put or delete of the record would give it. {@code "lost"} marks a row whose sources damage has destroyed.
 * The suffix {@code ":unversioned"} stands for {@link FieldSource#getUnversioned}. {@link ReaderLimitsJson} has one more entry.
 */
final class RecordJson {
    /** In the order of {@link Restore#getSourcesList}. */
    private static final List<String> FIELD_NAMES = List.of("text", "title", "readers", "attributes");

    private static final int READERS_INDEX = FIELD_NAMES.indexOf("readers");
    private static final String NO_SOURCE = "none";
    private static final String LOST_SOURCE = "lost";
    private static final String UNVERSIONED_SUFFIX = ":unversioned";
    private static final Pattern SOURCE = Pattern.compile("(\\d{1,16}):(|[0-9a-f]{32})(" + UNVERSIONED_SUFFIX + ")?");

    private final Map<String, FieldSource> sourcesByField = new HashMap<>();
    private List<ReaderLimit> readerLimits = List.of();
    private boolean deleted;
    private boolean sourcesLost;
    private boolean overwrite;
    private boolean keepChanges;
    private boolean keepAttributes;
    private @Nullable Long ifUnchangedSince;

    static void writeRecord(JsonGenerator json, ListRecordsResponse.Record record) throws IOException {
        Change document = record.getDocument();
        DocumentHeader header = document.getHeader();
        StringList readers = record.hasReaders() ? record.getReaders() : null;
        byte[] text = document.getKind() == Change.Kind.DOCUMENT
                ? DocumentText.fromChange(document).readText()
                : null;
        json.writeStringField("document_id", Keys.getDocumentId(document.getKey()));
        if (text == null) {
            json.writeBooleanField("deleted", true);
        } else {
            JsonOutput.writeTextField(json, "text", UnsafeByteOperations.unsafeWrap(text));
        }
        if (text != null || !header.getTitle().isEmpty()) {
            JsonOutput.writeTextField(json, "title", header.getTitleBytes());
        }
        JsonOutput.writeStringsField(json, "readers", readers == null ? List.of("*") : readers.getValuesList());
        if (text != null || header.getAttributesCount() > 0) {
            AttributeJson.writeAttributesField(json, header.getAttributesList());
        }
        Map<String, String> fieldSources = new LinkedHashMap<>();
        if (record.getSourcesLost()) {
            fieldSources.put(FIELD_NAMES.getFirst(), LOST_SOURCE);
        } else if (record.getSourcesCount() > 0) {
            long sourceVersion = record.getSourcesList().stream()
                    .mapToLong(FieldSource::getSourceVersion)
                    .max()
                    .orElseThrow();
            json.writeNumberField("source_version", sourceVersion);
            boolean hasNoReadersSource =
                    text != null && !record.getSources(READERS_INDEX).hasSourceVersion();
            List<FieldSource> defaults = listDefaultSources(sourceVersion, text, header, readers, hasNoReadersSource);
            for (int index = 0; index < defaults.size(); index++) {
                if (!defaults.get(index).equals(record.getSources(index))) {
                    fieldSources.put(FIELD_NAMES.get(index), formatSource(record.getSources(index)));
                }
            }
        }
        if (record.getReaderLimitsCount() > 0) {
            fieldSources.put(ReaderLimitsJson.FIELD_NAME, ReaderLimitsJson.formatLimits(record.getReaderLimitsList()));
        }
        if (!fieldSources.isEmpty()) {
            json.writeObjectFieldStart("field_sources");
            for (Map.Entry<String, String> entry : fieldSources.entrySet()) {
                json.writeStringField(entry.getKey(), entry.getValue());
            }
            json.writeEndObject();
        }
    }

    void readField(JsonInput input, String name) throws IOException {
        switch (name) {
            case "deleted" -> deleted = input.readBoolean(name);
            case "overwrite" -> overwrite = input.readBoolean(name);
            case "keep_changes" -> keepChanges = input.readBoolean(name);
            case "keep_attributes" -> keepAttributes = input.readBoolean(name);
            case WriteApi.IF_UNCHANGED_SINCE -> ifUnchangedSince = input.readInteger(name, 0, JsonInput.MAX_VERSION);
            default -> input.readObject(name, this::readSource);
        }
    }

    boolean isDeleted() {
        return deleted;
    }

    Restore.Builder createRestore(
            @Nullable Long sourceVersion, byte @Nullable [] text, DocumentHeader header, @Nullable StringList readers) {
        if (overwrite && (keepChanges || keepAttributes)) {
            throw ApiException.ofInvalidRequest("overwrite excludes keep_changes and keep_attributes");
        }
        if (keepAttributes && (deleted || sourceVersion != null || header.getAttributesCount() > 0)) {
            throw ApiException.ofInvalidRequest("keep_attributes excludes deleted, source_version and attributes");
        }
        Restore.Builder restore = Restore.newBuilder()
                .setOverwrite(overwrite)
                .setReplacesSources(overwrite)
                .setKeepChanges(keepChanges)
                .setKeepAttributes(keepAttributes)
                .setSourcesLost(sourcesLost)
                .addAllReaderLimits(readerLimits);
        if (ifUnchangedSince != null) {
            restore.setIfUnchangedSince(ifUnchangedSince);
        }
        if (deleted) {
            PutDocument.Builder tombstone = PutDocument.newBuilder().setHeader(header);
            restore.setTombstone(readers == null ? tombstone : tombstone.setReaders(readers));
        }
        if (sourceVersion != null) {
            boolean hasNoReadersSource =
                    Objects.equals(sourcesByField.get("readers"), FieldSource.getDefaultInstance());
            restore.addAllSources(listDefaultSources(sourceVersion, text, header, readers, hasNoReadersSource));
        }
        sourcesByField.forEach((name, source) -> {
            if (source.getSourceVersion()
                    > JsonInput.requireField(sourceVersion, "with field_sources, source_version")) {
                throw ApiException.ofInvalidRequest(name + " in field_sources exceeds source_version");
            }
            restore.setSources(FIELD_NAMES.indexOf(name), source);
        });
        return restore;
    }

    private void readSource(JsonInput input, String name) throws IOException {
        if (name.equals(ReaderLimitsJson.FIELD_NAME)) {
            readerLimits = ReaderLimitsJson.readLimits(input);
            return;
        }
        if (!FIELD_NAMES.contains(name)) {
            throw JsonInput.createUnknownFieldError(name);
        }
        String value = input.readString(name + " in field_sources");
        if (value.equals(LOST_SOURCE)) {
            sourcesLost = true;
            return;
        }
        Matcher matcher = SOURCE.matcher(value);
        FieldSource.Builder source = FieldSource.newBuilder();
        if (matcher.matches()) {
            source.setSourceVersion(Long.parseLong(matcher.group(1)))
                    .setOperationDigest(ByteString.fromHex(matcher.group(2)))
                    .setUnversioned(matcher.group(3) != null);
        } else if (!value.equals(NO_SOURCE)) {
            throw ApiException.ofInvalidRequest(name + " in field_sources must be a value from an export, but is "
                    + ApiException.quoteInput(value));
        }
        sourcesByField.put(name, source.build());
    }

    private static String formatSource(FieldSource source) {
        return source.hasSourceVersion()
                ? source.getSourceVersion() + ":"
                        + HexFormat.of().formatHex(source.getOperationDigest().toByteArray())
                        + (source.getUnversioned() ? UNVERSIONED_SUFFIX : "")
                : NO_SOURCE;
    }

    /** {@code text} is null for a tombstone, whose default readers count as not set. */
    private static List<FieldSource> listDefaultSources(
            long sourceVersion,
            byte @Nullable [] text,
            DocumentHeader header,
            @Nullable StringList readers,
            boolean hasNoReadersSource) {
        FieldSource source = FieldSource.newBuilder()
                .setSourceVersion(sourceVersion)
                .setOperationDigest(OperationFields.computeDigest(
                        OperationFields.normalizeContent(text, header),
                        text == null || hasNoReadersSource ? null : readers))
                .build();
        boolean setsReaders =
                readers != null && (text != null || !readers.getValuesList().equals(List.of("*")));
        return List.of(source, source, setsReaders ? source : FieldSource.getDefaultInstance(), source);
    }
}
