package com.worthwise.keyword;

/** A {@link PostingsIndex} is damaged or cannot be written any more, and must be built again. */
public final class PostingsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    PostingsException(Throwable cause) {
        super(cause);
    }
}
