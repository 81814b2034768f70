package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.JsonObjects;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.WriteOperation;
import java.util.ArrayList;
import java.util.List;

/** Reads the entry {@code restrictions} of a record's {@code field_sources}: {@code VERSION:{"restrictions":[[VERSION,READERS],…]}}. */
final class ExportedRestrictions {
    private static final String FIELD_NAME = "restrictions";

    private ExportedRestrictions() {}

    /** Omits what is malformed, for which the gateway has refused the record. */
    static List<WriteOperation> listOperations(String workspaceId, DocumentRecord document) {
        String value =
                document.fieldSources() == null ? null : document.fieldSources().get(FIELD_NAME);
        List<WriteOperation> operations = new ArrayList<>();
        for (Object element : value == null ? List.of() : parseElements(value)) {
            if (element instanceof List<?> pair
                    && pair.size() == 2
                    && pair.getFirst() instanceof Number sourceVersion
                    && pair.getLast() instanceof List<?> readers) {
                operations.add(WriteOperation.restrict(
                                workspaceId,
                                document.documentId(),
                                readers.stream().map(String::valueOf).toList())
                        .withSourceVersion(sourceVersion.longValue()));
            }
        }
        return operations;
    }

    private static List<?> parseElements(String value) {
        try {
            Object elements = JsonObjects.parseObject(FIELD_NAME, value.substring(value.indexOf(':') + 1))
                    .get(FIELD_NAME);
            return elements instanceof List<?> list ? list : List.of();
        } catch (IllegalArgumentException _) {
            return List.of();
        }
    }
}
