package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code key} is present only in the response to its creation. Empty {@code workspaceIds} allow all workspaces. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ApiKey(
        String keyId,
        String name,
        List<String> scopes,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> workspaceIds,
        boolean revoked,
        @Nullable String key) {}
