package com.worthwise.keyword;

import java.io.IOException;

/** A {@link PostingsIndex} is damaged, outdated or cannot be written any more, and must be built again. */
public final class PostingsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The index is intact, but its terms are from the analysis of an earlier release. */
    static final class OutdatedFormatException extends IOException {
        private static final long serialVersionUID = 1;

        OutdatedFormatException(int formatVersion) {
            super("the keyword index has the outdated formatVersion=" + formatVersion);
        }
    }

    PostingsException(Throwable cause) {
        super(cause);
    }

    public boolean isFormatOutdated() {
        return getCause() instanceof OutdatedFormatException;
    }
}
