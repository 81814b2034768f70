package com.worthwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the calls of the cases that all clients share. The file describes its format. */
final class RetryCases {
    static final JsonNode SUITE = readSuite();

    private RetryCases() {}

    static List<String> listTexts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    static Stream<String> runCall(WorthwiseClient client, JsonNode call) {
        if (call.has("batch")) {
            return client
                    .writeBatch(call.get("batch")
                            .valueStream()
                            .map(RetryCases::createOperation)
                            .toList())
                    .stream()
                    .map(result -> result.isAcknowledged() ? "200" : result.status() + " " + result.code());
        }
        try {
            if (call.has("get")) {
                WriteOperation operation = createOperation(call.get("get"));
                return Stream.of(
                        client.getDocument(operation.workspaceId(), operation.documentId())
                                        .isEmpty()
                                ? "absent"
                                : "200");
            }
            client.writeDocument(createOperation(call.get("write")));
            return Stream.of("200");
        } catch (WorthwiseException e) {
            return Stream.of(e.getStatus() + " " + e.getProblem().code());
        }
    }

    static String formatRequest(String target, String ifMatch, String bound, String body) {
        assertThat(bound != null).isEqualTo((target + body).contains("if_deleted_version"));
        if (!target.equals("POST /v1/batch")) {
            return (ifMatch == null ? target : target + " " + ifMatch) + formatBound(bound);
        }
        try {
            return Json.MAPPER
                    .readTree(body)
                    .get("operations")
                    .valueStream()
                    .map(operation -> operation.get("document_id").asText()
                            + (operation.has("if_deleted_version") ? "@" + operation.get("if_deleted_version") : "")
                            + formatBound(
                                    operation.path("max_overwritten_version").asText(bound)))
                    .collect(Collectors.joining(" "));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String formatBound(String bound) {
        return bound == null || bound.equals("0") ? "" : "<=" + bound;
    }

    private static WriteOperation createOperation(JsonNode name) {
        JsonNode fields = SUITE.get("operations").get(name.asText());
        DocumentWrite content = fields.has("text_length")
                ? DocumentWrite.ofText("x".repeat(fields.get("text_length").asInt()))
                : DocumentWrite.EMPTY;
        content = fields.has("title") ? content.withTitle(fields.get("title").asText()) : content;
        content = fields.has("readers") ? content.withReaders(listTexts(fields.get("readers"))) : content;
        return new WriteOperation(
                fields.get("op").asText(),
                fields.get("workspace_id").asText(),
                fields.get("document_id").asText(),
                fields.has("if_version") ? fields.get("if_version").asLong() : null,
                fields.has("source_version")
                        ? content.withSourceVersion(fields.get("source_version").asLong())
                        : content);
    }

    private static JsonNode readSuite() {
        try {
            return Json.MAPPER.readTree(Files.readAllBytes(Path.of("../retry-cases.json")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
