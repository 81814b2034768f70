package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Holds exchanges against the OpenAPI document. Here a response field that the document lacks is a violation. */
final class OpenApiContract {
    private final JsonNode document;
    private final SchemaRegistry registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private final Map<JsonNode, Schema> schemasByReference = new ConcurrentHashMap<>();

    OpenApiContract(JsonNode document) {
        this.document = document.deepCopy();
        forbidUnknownFields(this.document.at("/components/schemas"));
    }

    /** Returns the operation for a request, or a missing node. */
    JsonNode findOperation(String method, String uri) {
        String path = uri.split("\\?", -1)[0];
        return document.required("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]*")))
                .map(entry -> entry.getValue().path(method.toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElse(document.path("no such path"));
    }

    void checkExchange(String method, String uri, byte[] requestBody, Reply reply) {
        JsonNode operation = findOperation(method, uri);
        if (operation.isMissingNode()) {
            assertThat(reply.status())
                    .as("status of the undocumented %s %s", method, uri)
                    .isIn(401, 404, 405);
            return;
        }
        JsonNode response = operation.at("/responses/" + reply.status());
        if (response.has("$ref")) {
            response = document.at(response.get("$ref").asText().substring(1));
        }
        JsonNode content = response.path("content").path(reply.headers().get("content-type"));
        assertThat(content.isMissingNode())
                .as("undocumented response to %s %s: %s", method, uri, reply)
                .isFalse();
        checkValue(content.required("schema"), reply.body());
        response.path("headers")
                .fieldNames()
                .forEachRemaining(name -> assertThat(reply.headers()).containsKey(name.toLowerCase(Locale.ROOT)));
        // A batch succeeds with invalid operations.
        boolean fullyAccepted =
                reply.status() < 300 && reply.body().at("/results").findValue("code") == null;
        if (fullyAccepted && operation.has("requestBody")) {
            checkValue(operation.at("/requestBody/content/application~1json/schema"), ApiClient.parseJson(requestBody));
        }
    }

    private void checkValue(JsonNode reference, JsonNode value) {
        Schema schema = schemasByReference.computeIfAbsent(reference, _ -> {
            ObjectNode root = reference.deepCopy();
            return registry.getSchema(root.<JsonNode>set("components", document.required("components")));
        });
        assertThat(schema.validate(value)).as("violations of %s", reference).isEmpty();
    }

    private static void forbidUnknownFields(JsonNode node) {
        node.forEach(OpenApiContract::forbidUnknownFields);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }
}
