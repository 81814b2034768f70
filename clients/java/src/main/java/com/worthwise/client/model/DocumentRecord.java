package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a backup holds of a document or a tombstone. Null fields are omitted.
 *
 * @param workspaceId null in a listing, and required for a restore
 * @param deleted true for a tombstone, which has no text
 * @param sourceVersion the highest of any field
 * @param fieldSources opaque values that order later writes field by field
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DocumentRecord(
        @Nullable String workspaceId,
        String documentId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean deleted,
        @Nullable String text,
        @Nullable String title,
        @Nullable List<String> readers,

        @JsonDeserialize(contentUsing = ExactValueDeserializer.class) @Nullable
        Map<String, Object> attributes,

        @Nullable Long sourceVersion,
        @Nullable Map<String, String> fieldSources) {
    /** Returns the record of a live document. */
    public static DocumentRecord ofFields(String documentId, DocumentWrite fields) {
        return new DocumentRecord(
                null,
                documentId,
                false,
                fields.text(),
                fields.title(),
                fields.readers(),
                fields.attributes(),
                fields.sourceVersion(),
                null);
    }

    public DocumentRecord withWorkspaceId(String workspaceId) {
        return new DocumentRecord(
                workspaceId, documentId, deleted, text, title, readers, attributes, sourceVersion, fieldSources);
    }

    public DocumentRecord withDocumentId(String documentId) {
        return new DocumentRecord(
                workspaceId, documentId, deleted, text, title, readers, attributes, sourceVersion, fieldSources);
    }

    /** Keeps the notation of a number, because another could exceed the limit on the size of attributes. */
    static final class ExactValueDeserializer extends JsonDeserializer<Object> {
        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return parser.currentToken().isNumeric()
                    ? NumberLiteral.readExactNumber(parser)
                    : context.readValue(parser, Object.class);
        }
    }
}
