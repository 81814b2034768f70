package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.worthwise.extent.message.DocumentAccess;
import com.worthwise.index.terms.DocumentSet;
import com.worthwise.index.terms.TermPostings;
import com.worthwise.index.terms.TermQuery;
import com.worthwise.index.terms.TermRange;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.ConditionGroup;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.store.AccessTerms;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccessTermsTest {
    private static final List<String> NAMES = List.of("", "a", "ab", "x".repeat(40), "x".repeat(41));
    private static final List<String> NUMBERS = List.of(
            "0",
            "-0.0",
            "1",
            "1.0",
            "10",
            "1e1",
            "1.01",
            "-1",
            "-1.01",
            "-10",
            "0.1",
            "-0.1",
            "1e-300",
            "-1e300",
            "9007199254740993",
            "9007199254740992");
    private static final List<String> STRINGS =
            List.of("", "*", "1", "a", "a\0", "ab", "é", "\uFFFD", "😀", "z".repeat(9000));

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void clausesDoNotCopyTheValuesOfALargeFilter() {
        String value = "x".repeat(1000);
        DocumentFilter filter = DocumentFilter.newBuilder()
                .addConditions(AttributeCondition.newBuilder()
                        .setName("a")
                        .addAllAnyOf(Collections.nCopies(
                                8000,
                                AttributeValue.newBuilder()
                                        .setStringValue(value)
                                        .build())))
                .addAllPrincipals(Collections.nCopies(10_000, value))
                .build();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        // This call loads the classes.
        AccessTerms.createQuery(filter);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        TermQuery query = AccessTerms.createQuery(filter);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(((TermQuery.And) query).operands())
                .map(operand -> ((TermQuery.AnyTerm) operand).ranges().size())
                .containsExactly(8000, 10_000);
        assertThat(allocatedBytes).isLessThan(1 << 20);
    }

    @Test
    void postingsAgreeWithTheMatcherUnderChurn() {
        TermPostings postings = new TermPostings();
        Map<Integer, DocumentAccess> accessById = new HashMap<>();
        int maxId = 0;
        int matchCount = 0;
        for (int step = 0; step < 30_000; step++) {
            if (accessById.size() == 600) {
                int removedId = List.copyOf(accessById.keySet()).get(random.nextInt(accessById.size()));
                postings.removeDocument(removedId);
                accessById.remove(removedId);
            }
            DocumentAccess added = createAccess();
            int addedId =
                    postings.addDocument(AccessTerms.listTerms(added.getReadersList(), added.getAttributesList()));
            assertThat(accessById.put(addedId, added)).isNull();
            maxId = Math.max(maxId, addedId);
            if (step % 20 != 0) {
                continue;
            }
            DocumentFilter filter = createFilter();
            DocumentMatcher matcher = new DocumentMatcher(filter);
            int[] expectedIds = accessById.entrySet().stream()
                    .filter(entry -> matcher.matchesDocument(
                            entry.getValue().getReadersList(), entry.getValue().getAttributesList()))
                    .mapToInt(Map.Entry::getKey)
                    .sorted()
                    .toArray();
            DocumentSet found = postings.findDocuments(AccessTerms.createQuery(filter));
            assertThat(IntStream.rangeClosed(0, maxId)
                            .filter(found::containsDocument)
                            .toArray())
                    .as(filter::toString)
                    .isEqualTo(expectedIds);
            matchCount += filter.getConditionsCount() > 0 ? expectedIds.length : 0;
        }
        assertThat(matchCount).isGreaterThan(1000);
        assertThat(maxId).isLessThan(1500);
    }

    @Test
    void expiredQueryReadsNoFurtherTerms() {
        TermPostings postings = new TermPostings();
        List<TermQuery> operands = new ArrayList<>();
        for (byte term = 0; term < 100; term++) {
            postings.addDocument(List.of(new byte[] {term}));
            operands.add(new TermQuery.AnyTerm(List.of(TermRange.ofTerm(new byte[] {term}))));
        }
        AtomicInteger checkCount = new AtomicInteger();

        DocumentSet found = postings.findDocuments(new TermQuery.Or(operands), () -> checkCount.incrementAndGet() > 10);

        assertThat(found.streamDocumentIds().count()).isBetween(1L, 10L);
    }

    private DocumentAccess createAccess() {
        DocumentAccess.Builder access = DocumentAccess.newBuilder().addAllReaders(createStrings(4));
        for (String name : NAMES) {
            if (random.nextInt(5) == 0) {
                access.addAttributesBuilder()
                        .setName(name)
                        .getValueBuilder()
                        .getListValueBuilder()
                        .addAllValues(createStrings(4));
            } else if (random.nextInt(5) > 0) {
                access.addAttributesBuilder().setName(name).setValue(createValue(random.nextInt(3)));
            }
        }
        return access.build();
    }

    private DocumentFilter createFilter() {
        DocumentFilter.Builder filter = DocumentFilter.newBuilder().addAllPrincipals(createStrings(100));
        for (int count = random.nextInt(3); count > 0; count--) {
            filter.addConditions(createCondition());
        }
        return (random.nextBoolean() ? filter : filter.addGroups(createGroup(3))).build();
    }

    private ConditionGroup createGroup(int depth) {
        ConditionGroup.Builder group =
                ConditionGroup.newBuilder().setDisjunction(random.nextBoolean()).setNegated(random.nextBoolean());
        for (int count = random.nextInt(4); count > 0; count--) {
            if (depth > 0 && random.nextInt(3) == 0) {
                group.addGroups(createGroup(depth - 1));
            } else {
                group.addConditions(createCondition());
            }
        }
        return group.build();
    }

    private AttributeCondition createCondition() {
        AttributeCondition.Builder condition = AttributeCondition.newBuilder().setName(selectElement(NAMES));
        List<Consumer<AttributeValue>> setters =
                List.of(condition::setGt, condition::setGte, condition::setLt, condition::setLte);
        switch (random.nextInt(6)) {
            case 0 -> random.ints(random.nextInt(4), 0, 3).forEach(type -> condition.addAnyOf(createValue(type)));
            case 1 -> condition.setAnyValue(true);
            case 2 -> condition.setPrefix(random.nextBoolean() ? selectElement(STRINGS) : "s" + random.nextInt(20));
            default ->
                random.ints(random.nextInt(1, 3), 0, 2)
                        .forEach(type -> selectElement(setters).accept(createValue(type)));
        }
        return condition.build();
    }

    private AttributeValue createValue(int type) {
        AttributeValue.Builder value = AttributeValue.newBuilder();
        return switch (type) {
            case 0 ->
                value.setNumberValue(
                                random.nextBoolean()
                                        ? selectElement(NUMBERS)
                                        : random.nextInt(-999, 999) + "e" + random.nextInt(-3, 3))
                        .build();
            case 1 -> value.setStringValue(createString()).build();
            default -> value.setBooleanValue(random.nextBoolean()).build();
        };
    }

    private List<String> createStrings(int countLimit) {
        return Stream.generate(this::createString)
                .limit(random.nextInt(countLimit))
                .toList();
    }

    private String createString() {
        return random.nextBoolean() ? selectElement(STRINGS) : "s" + random.nextInt(2000);
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
