package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/** A response with a parsed JSON body. Header names are in lower case. */
record Reply(int status, Map<String, String> headers, JsonNode body) {
    JsonNode requireStatus(int expectedStatus) {
        assertThat(status).as(body::toString).isEqualTo(expectedStatus);
        return body;
    }

    JsonNode requireSuccess() {
        return requireStatus(200);
    }

    long getVersion() {
        return requireSuccess().required("version").asLong();
    }

    /** Checks the status and the code, and that the detail contains each of {@code detailParts}. */
    JsonNode requireProblem(int expectedStatus, String code, String... detailParts) {
        assertThat(requireStatus(expectedStatus).path("code").asText()).isEqualTo(code);
        assertThat(body.path("status").asInt()).isEqualTo(expectedStatus);
        if (expectedStatus != 504) {
            assertThat(body.path("retryable").asBoolean()).isEqualTo(expectedStatus == 429 || expectedStatus == 503);
        }
        for (String part : detailParts) {
            assertThat(body.path("detail").asText()).contains(part);
        }
        return body;
    }

    void requireInvalid(String... detailParts) {
        requireProblem(400, "invalid_request", detailParts);
    }

    /** Returns one field of every hit of a successful search. */
    List<String> listHitValues(String field) {
        return requireSuccess()
                .required("hits")
                .valueStream()
                .map(hit -> hit.required(field).asText())
                .toList();
    }

    long getFreshness(String field) {
        return requireSuccess().required("freshness").required(field).asLong();
    }

    boolean isPartial() {
        return requireSuccess().required("partial").asBoolean();
    }
}
