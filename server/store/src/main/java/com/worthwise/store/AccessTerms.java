package com.worthwise.store;

import com.worthwise.index.terms.TermQuery;
import com.worthwise.index.terms.TermRange;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.ConditionGroup;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.text.ChunkHash;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Translates readers, attributes and filters to terms for the vector indexes, with the semantics of {@code DocumentMatcher}.
 *
 * <pre>
 * reader    = 0xFE | name
 * attribute = name | 0xFF | type (1 byte) | value, in an encoding that sorts as the values do
 * empty list = name | 0xFF | 3
 * </pre>
 */
public final class AccessTerms {
    // UTF-8 has neither byte.
    private static final byte[] READER_PREFIX = {(byte) 0xFE};
    private static final byte NAME_END = (byte) 0xFF;

    /** The highest type. The term lets a test of existence find a list without elements. */
    private static final int EMPTY_LIST_TYPE = 3;

    private AccessTerms() {}

    public static List<byte[]> listTerms(List<String> readers, List<Attribute> attributes) {
        List<byte[]> terms = new ArrayList<>();
        readers.forEach(reader -> terms.add(encodeReader(reader)));
        for (Attribute attribute : attributes) {
            if (!attribute.getValue().hasListValue()) {
                terms.add(encodeAttribute(attribute.getName(), attribute.getValue()));
            } else if (attribute.getValue().getListValue().getValuesCount() == 0) {
                terms.add(encodePrefix(attribute.getName(), EMPTY_LIST_TYPE));
            }
            for (String element : attribute.getValue().getListValue().getValuesList()) {
                terms.add(encodeAttribute(
                        attribute.getName(),
                        AttributeValue.newBuilder().setStringValue(element).build()));
            }
        }
        return terms;
    }

    /** Translates the conditions and principals of {@code filter}, but not its document hashes. */
    public static TermQuery createQuery(DocumentFilter filter) {
        List<TermQuery> operands = listOperands(filter.getConditionsList(), filter.getGroupsList());
        operands.add(new TermQuery.AnyTerm(createRangeView(filter.getPrincipalsList(), AccessTerms::encodeReader)));
        return new TermQuery.And(operands);
    }

    private static List<TermQuery> listOperands(List<AttributeCondition> conditions, List<ConditionGroup> groups) {
        List<TermQuery> operands = new ArrayList<>();
        conditions.forEach(condition -> operands.add(new TermQuery.AnyTerm(listRanges(condition))));
        for (ConditionGroup group : groups) {
            List<TermQuery> members = listOperands(group.getConditionsList(), group.getGroupsList());
            TermQuery query = members.size() == 1
                    ? members.getFirst()
                    : group.getDisjunction() ? new TermQuery.Or(members) : new TermQuery.And(members);
            operands.add(group.getNegated() ? new TermQuery.Not(query) : query);
        }
        return operands;
    }

    /** Encodes each of {@code values} when it is read, because all ranges together take twice the memory of the filter. */
    private static <T> List<TermRange> createRangeView(List<T> values, Function<T, byte[]> encodeTerm) {
        return new AbstractList<>() {
            @Override
            public TermRange get(int index) {
                return TermRange.ofTerm(encodeTerm.apply(values.get(index)));
            }

            @Override
            public int size() {
                return values.size();
            }
        };
    }

    private static List<TermRange> listRanges(AttributeCondition condition) {
        String name = condition.getName();
        if (condition.getAnyValue()) {
            return List.of(new TermRange(encodePrefix(name, 0), encodePrefix(name, EMPTY_LIST_TYPE + 1)));
        }
        if (!condition.hasGt()
                && !condition.hasGte()
                && !condition.hasLt()
                && !condition.hasLte()
                && !condition.hasPrefix()) {
            List<TermRange> ranges = createRangeView(condition.getAnyOfList(), value -> encodeAttribute(name, value));
            // Numbers are slow to encode, and a vector index reads the ranges under its lock.
            return condition.getAnyOfList().stream().anyMatch(AttributeValue::hasNumberValue)
                    ? List.copyOf(ranges)
                    : ranges;
        }
        TermRange range = new TermRange(new byte[0], new byte[] {NAME_END, NAME_END});
        range = condition.hasGt() ? applyLowerBound(range, name, condition.getGt(), TermRange::end) : range;
        range = condition.hasGte() ? applyLowerBound(range, name, condition.getGte(), TermRange::start) : range;
        range = condition.hasLt() ? applyUpperBound(range, name, condition.getLt(), TermRange::start) : range;
        range = condition.hasLte() ? applyUpperBound(range, name, condition.getLte(), TermRange::end) : range;
        if (condition.hasPrefix()) {
            byte[] start = encodeAttribute(
                    name,
                    AttributeValue.newBuilder()
                            .setStringValue(condition.getPrefix())
                            .build());
            range = range.intersectRange(start, concatenateBytes(start, new byte[] {NAME_END}));
        }
        return List.of(range);
    }

    private static TermRange applyLowerBound(
            TermRange range, String name, AttributeValue bound, Function<TermRange, byte[]> edge) {
        return range.intersectRange(
                edge.apply(TermRange.ofTerm(encodeAttribute(name, bound))), encodePrefix(name, getType(bound) + 1));
    }

    private static TermRange applyUpperBound(
            TermRange range, String name, AttributeValue bound, Function<TermRange, byte[]> edge) {
        return range.intersectRange(
                encodePrefix(name, getType(bound)), edge.apply(TermRange.ofTerm(encodeAttribute(name, bound))));
    }

    private static byte[] encodeReader(String reader) {
        return concatenateBytes(READER_PREFIX, reader.getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] encodeAttribute(String name, AttributeValue value) {
        byte[] encoded = value.hasNumberValue()
                ? encodeNumber(new BigDecimal(value.getNumberValue()))
                : (value.hasStringValue() ? value.getStringValueBytes() : value.toByteString()).toByteArray();
        return concatenateBytes(encodePrefix(name, getType(value)), encoded);
    }

    private static int getType(AttributeValue value) {
        return value.hasNumberValue() ? 0 : value.hasStringValue() ? 1 : 2;
    }

    /** Every element of a list repeats the prefix, so a long name is replaced by its hash. */
    private static byte[] encodePrefix(String name, int type) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > 2 * ChunkHash.BYTES) {
            bytes = concatenateBytes(
                    new byte[] {(byte) 0xFD},
                    ChunkHash.hashText(bytes, 0, bytes.length).toBytes().toByteArray());
        }
        return concatenateBytes(bytes, new byte[] {NAME_END, (byte) type});
    }

    /** The sign, then the decimal exponent, the significant digits and a terminator, all inverted if it is negative. */
    private static byte[] encodeNumber(BigDecimal number) {
        if (number.signum() == 0) {
            return new byte[] {1};
        }
        byte[] digits = number.unscaledValue().abs().toString().getBytes(StandardCharsets.US_ASCII);
        int digitCount = digits.length;
        while (digits[digitCount - 1] == '0') {
            digitCount--;
        }
        byte[] encoded = ByteBuffer.allocate(Long.BYTES + digitCount + 2)
                .put((byte) (1 + number.signum()))
                .putLong(((long) digits.length - number.scale()) ^ Long.MIN_VALUE)
                .put(digits, 0, digitCount)
                .array();
        for (int index = 1; number.signum() < 0 && index < encoded.length; index++) {
            encoded[index] = (byte) ~encoded[index];
        }
        return encoded;
    }

    private static byte[] concatenateBytes(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }
}
