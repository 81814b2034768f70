package com.worthwise.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.DocumentFilter;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DocumentMatcherTest {
    private static final int ATTRIBUTE_COUNT = 2000;
    private static final AttributeValue VALUE =
            AttributeValue.newBuilder().setStringValue("x").build();

    private int readCount;

    @Test
    void readsEachAttributeOnceForAnyNumberOfConditions() {
        List<Attribute> attributes = new AbstractList<>() {
            @Override
            public Attribute get(int index) {
                readCount++;
                return Attribute.newBuilder()
                        .setName("a" + index)
                        .setValue(VALUE)
                        .build();
            }

            @Override
            public int size() {
                return ATTRIBUTE_COUNT;
            }
        };
        DocumentFilter.Builder filter = DocumentFilter.newBuilder();
        for (int index = 0; index < ATTRIBUTE_COUNT; index++) {
            filter.addConditionsBuilder().setName("a" + index).addAnyOf(VALUE);
        }

        assertThat(new DocumentMatcher(filter.build()).matchesAttributes(attributes))
                .isTrue();
        assertThat(readCount).isEqualTo(ATTRIBUTE_COUNT);
        filter.addConditionsBuilder().setName("missing").addAnyOf(VALUE);
        assertThat(new DocumentMatcher(filter.build()).matchesAttributes(attributes))
                .isFalse();
    }
}
