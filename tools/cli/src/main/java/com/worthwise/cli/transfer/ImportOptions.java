package com.worthwise.cli.transfer;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options that decide how records are written.
 *
 * @param singleWorkspace all records have one workspace, so an error of that workspace stops the import
 * @param readers of the files that have no stored page, or null if none were given
 */
record ImportOptions(
        boolean overwrite,
        boolean singleWorkspace,
        @Nullable List<String> readers,
        Duration retryTimeout) {}
