package com.worthwise.cli.transfer;

import java.io.IOException;
import java.util.function.Consumer;

/** The input of an import. */
interface ImportSource {
    /** Returns the approximate size in bytes, or 0 if it is unknown. */
    long measureInput() throws IOException;

    /** Passes each readable record to {@code uploader}, and reports each other one to {@code report}. */
    void readRecords(Consumer<ImportRecord> uploader, ImportReport report) throws IOException;
}
