package com.worthwise.testkit.workload;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The principals of a search, and its condition on the one attribute of pages if it has one. */
public record PageFilter(Set<String> principals, @Nullable Range attributeRange) {
    public static final String ATTRIBUTE_NAME = "timestamp";
    public static final List<String> EVERYONE = List.of("*");

    /** Both bounds are inclusive. */
    public record Range(long min, long max) {}

    static PageFilter ofPrincipals(List<String> principals) {
        return new PageFilter(new LinkedHashSet<>(principals), null);
    }

    boolean admitsPage(Page page) {
        return admitsAccess(Objects.requireNonNullElse(page.listReaderNames(), EVERYONE), page.getAttributeValue());
    }

    public boolean admitsAccess(List<String> readers, @Nullable Long value) {
        return (attributeRange == null || (value != null && value >= attributeRange.min && value <= attributeRange.max))
                && readers.stream().anyMatch(principals::contains);
    }
}
