package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of a put or a patch. Null fields are omitted. A patch takes no text. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DocumentWrite(
        @Nullable String text,
        @Nullable String title,
        @Nullable List<String> readers,
        @Nullable Map<String, Object> attributes,
        @Nullable Long sourceVersion) {
    /** The starting point of a patch. */
    public static final DocumentWrite EMPTY = new DocumentWrite(null, null, null, null, null);

    public static DocumentWrite ofText(String text) {
        return new DocumentWrite(text, null, null, null, null);
    }

    public DocumentWrite withTitle(String title) {
        return new DocumentWrite(text, title, readers, attributes, sourceVersion);
    }

    public DocumentWrite withReaders(List<String> readers) {
        return new DocumentWrite(text, title, readers, attributes, sourceVersion);
    }

    public DocumentWrite withAttributes(Map<String, Object> attributes) {
        return new DocumentWrite(text, title, readers, attributes, sourceVersion);
    }

    public DocumentWrite withSourceVersion(long sourceVersion) {
        return new DocumentWrite(text, title, readers, attributes, sourceVersion);
    }
}
