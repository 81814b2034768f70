package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;

/**
 * The restore of one record.
 *
 * @param ifUnchangedSince a version of the workspace. The restore gets 412 instead of replacing a later change, so any
 *     number of attempts with one value apply at most once
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RestoreOperation(
        @JsonUnwrapped DocumentRecord record,
        boolean overwrite,
        @Nullable Long ifUnchangedSince) {
    @JsonProperty
    public String op() {
        return "restore";
    }
}
