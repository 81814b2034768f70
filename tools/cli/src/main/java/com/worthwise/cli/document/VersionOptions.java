package com.worthwise.cli.document;

import com.worthwise.client.model.WriteOperation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The conditions that {@code put}, {@code patch} and {@code delete} share. */
final class VersionOptions {
    @Option(names = "--if-version", paramLabel = "N", description = "Fail unless the document is at this version.")
    private @Nullable Long ifVersion;

    @Option(names = "--source-version", paramLabel = "N", description = "Your own counter for the document.")
    private @Nullable Long sourceVersion;

    boolean hasCondition() {
        return ifVersion != null || sourceVersion != null;
    }

    boolean hasOnlyIfVersion() {
        return ifVersion != null && sourceVersion == null;
    }

    WriteOperation addConditions(WriteOperation operation) {
        WriteOperation conditional = ifVersion == null ? operation : operation.withIfVersion(ifVersion);
        return sourceVersion == null ? conditional : conditional.withSourceVersion(sourceVersion);
    }
}
