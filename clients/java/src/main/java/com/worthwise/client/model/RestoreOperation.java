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
 * @param ifDeletedVersion the version of the workspace's latest deletion, or 0. Any other gets 412 {@code workspace_reopened}
 * @param keepChanges a stored field or deletion is replaced only by one with a higher source version
 * @param keepAttributes the stored attributes are kept
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RestoreOperation(
        @JsonUnwrapped DocumentRecord record,
        boolean overwrite,
        @Nullable Long ifUnchangedSince,
        @Nullable Long ifDeletedVersion,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepChanges,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepAttributes) {
    public RestoreOperation(
            DocumentRecord record,
            boolean overwrite,
            @Nullable Long ifUnchangedSince,
            @Nullable Long ifDeletedVersion) {
        this(record, overwrite, ifUnchangedSince, ifDeletedVersion, false, false);
    }

    public RestoreOperation(DocumentRecord record, boolean overwrite, @Nullable Long ifUnchangedSince) {
        this(record, overwrite, ifUnchangedSince, null);
    }

    @JsonProperty
    public String op() {
        return "restore";
    }
}
