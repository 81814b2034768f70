package com.worthwise.protocol;

import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ConditionGroup;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.WriteOperation;
import java.util.List;

/** Estimates the heap of parsed messages. Many short values take up to 25 times their serialized size. */
public final class HeapSizes {
    /** A string with its array and its slot in a list. */
    private static final int STRING_BYTES = 56;
    /** A message of a few fields, or an entry of a hash table. */
    private static final int OBJECT_BYTES = 40;

    private static final int DOCUMENT_BYTES = 400;

    private HeapSizes() {}

    public static long estimateBytes(Change change) {
        return DOCUMENT_BYTES
                + (long) change.getSerializedSize()
                + estimateOverhead(change.getReadersCount(), change.getHeader().getAttributesList());
    }

    public static long estimateBytes(WriteOperation operation) {
        PutDocument put =
                operation.hasPut() ? operation.getPut() : operation.getRestore().getTombstone();
        PatchDocument patch = operation.getPatch();
        int readerCount = put.getReaders().getValuesCount();
        for (int index = 0; index < operation.getRestore().getReaderLimitsCount(); index++) {
            readerCount +=
                    operation.getRestore().getReaderLimits(index).getReaders().getValuesCount();
        }
        return DOCUMENT_BYTES
                + (long) operation.getSerializedSize()
                + estimateOverhead(readerCount, put.getHeader().getAttributesList())
                + estimateOverhead(
                        patch.getReaders().getValuesCount(),
                        patch.getAttributes().getAttributesList());
    }

    /** Includes the serialized form and the {@link DocumentMatcher}. */
    public static long estimateBytes(DocumentFilter filter) {
        long valueCount = filter.getPrincipalsCount() + countValues(filter.getConditionsList(), filter.getGroupsList());
        return 2L * filter.getSerializedSize()
                + valueCount * (STRING_BYTES + 2 * OBJECT_BYTES)
                + 2L * Long.BYTES * filter.getDocuments().getHashesCount();
    }

    private static long countValues(List<AttributeCondition> conditions, List<ConditionGroup> groups) {
        long valueCount = 0;
        for (int index = 0; index < conditions.size(); index++) {
            valueCount += 3 + conditions.get(index).getAnyOfCount();
        }
        for (int index = 0; index < groups.size(); index++) {
            ConditionGroup group = groups.get(index);
            valueCount += 2 + countValues(group.getConditionsList(), group.getGroupsList());
        }
        return valueCount;
    }

    private static long estimateOverhead(int readerCount, List<Attribute> attributes) {
        long stringCount = readerCount;
        for (int index = 0; index < attributes.size(); index++) {
            stringCount += 2 + attributes.get(index).getValue().getListValue().getValuesCount();
        }
        return stringCount * STRING_BYTES + 2L * attributes.size() * OBJECT_BYTES;
    }
}
