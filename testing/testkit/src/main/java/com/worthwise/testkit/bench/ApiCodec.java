package com.worthwise.testkit.bench;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.PageFilter;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.SearchResult.Freshness;
import com.worthwise.testkit.workload.SearchResult.Hit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Streaming JSON for the requests and responses that the load generator handles at a high rate. */
final class ApiCodec {
    private static final JsonFactory JSON = Json.MAPPER.getFactory();
    private static final int HEADER_BYTES = 256;

    private interface FieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    private ApiCodec() {}

    /** Returns the body of a PUT or a PATCH. */
    static byte[] encodeEdit(Edit edit) {
        return encodeObject(estimateSize(edit), json -> writeEditFields(json, edit));
    }

    static byte[] encodeBatch(List<Edit> puts) {
        return encodeObject(puts.stream().mapToInt(ApiCodec::estimateSize).sum(), json -> {
            json.writeArrayFieldStart("operations");
            for (Edit put : puts) {
                json.writeStartObject();
                json.writeStringField("op", "put");
                json.writeStringField("workspace_id", put.page().getWorkspaceId());
                json.writeStringField("document_id", put.page().getDocumentId());
                writeEditFields(json, put);
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    static byte[] encodeSearch(Search search) {
        return encodeObject(HEADER_BYTES + search.getQuery().length(), json -> {
            json.writeStringField("query", search.getQuery());
            json.writeNumberField("top_k", search.getTopK());
            writeStrings(json, "principals", search.listPrincipals());
            PageFilter.Range range = search.getAttributeRange();
            if (range != null) {
                json.writeObjectFieldStart("filter");
                json.writeFieldName(PageFilter.ATTRIBUTE_NAME);
                json.writeObject(
                        range.min() == range.max() ? range.min() : Map.of("gte", range.min(), "lte", range.max()));
                json.writeEndObject();
            }
            if (search.getMode() != SearchMode.VECTOR) {
                json.writeObjectField("mode", search.getMode());
            }
            if (search.isExact()) {
                json.writeBooleanField("exact", true);
            }
        });
    }

    /** A field that is absent gets a value that the response checks reject. */
    static SearchResult decodeSearchResult(byte[] body) throws IOException {
        List<Hit> hits = new ArrayList<>();
        boolean partial = true;
        Freshness freshness = new Freshness(-1, -1, -1);
        try (JsonParser json = JSON.createParser(body)) {
            json.nextToken();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                json.nextToken();
                switch (field) {
                    case "hits" -> {
                        while (json.nextToken() == JsonToken.START_OBJECT) {
                            hits.add(readHit(json));
                        }
                    }
                    case "freshness" -> {
                        JsonNode values = json.readValueAsTree();
                        freshness = new Freshness(
                                values.path("committed_version").asLong(-1),
                                values.path("searchable_version").asLong(-1),
                                values.path("lag_ms").asLong(-1));
                    }
                    case "partial" -> partial = json.getBooleanValue();
                    default -> json.skipChildren();
                }
            }
        }
        return new SearchResult(hits, partial, freshness);
    }

    private static Hit readHit(JsonParser json) throws IOException {
        String documentId = "";
        String title = "";
        String text = "";
        long version = 0;
        int startByte = -1;
        double score = Double.NaN;
        for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
            json.nextToken();
            switch (field) {
                case "document_id" -> documentId = json.getText();
                case "title" -> title = json.getText();
                case "text" -> text = json.getText();
                case "version" -> version = json.getLongValue();
                case "start_byte" -> startByte = json.getIntValue();
                case "score" -> score = json.getDoubleValue();
                default -> json.skipChildren();
            }
        }
        return new Hit(documentId, version, title, startByte, text.getBytes(StandardCharsets.UTF_8), score);
    }

    private static void writeEditFields(JsonGenerator json, Edit edit) throws IOException {
        json.writeStringField("title", edit.page().getTitle());
        writeStrings(json, "readers", edit.page().listReaders());
        Long attributeValue = edit.page().getAttributeValue();
        if (attributeValue != null) {
            json.writeObjectField("attributes", Map.of(PageFilter.ATTRIBUTE_NAME, attributeValue));
        }
        byte[] text = edit.text();
        if (text != null) {
            json.writeFieldName("text");
            json.writeUTF8String(text, 0, text.length);
        }
    }

    private static void writeStrings(JsonGenerator json, String field, @Nullable List<String> values)
            throws IOException {
        if (values != null) {
            json.writeFieldName(field);
            json.writeArray(values.toArray(String[]::new), 0, values.size());
        }
    }

    private static int estimateSize(Edit edit) {
        byte[] text = edit.text();
        return HEADER_BYTES + (text == null ? 0 : text.length + text.length / 64);
    }

    private static byte[] encodeObject(int estimatedSize, FieldWriter writer) {
        ByteArrayBuilder body = new ByteArrayBuilder(estimatedSize);
        try (JsonGenerator json = JSON.createGenerator(body)) {
            json.writeStartObject();
            writer.writeFields(json);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return body.toByteArray();
    }
}
