package com.worthwise.testkit.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The readers and attributes of pages, together with the filters of the searches. The text is the same in every shape. */
public enum FilterShape {
    /** The readers of {@link CorpusShape} and the principals of {@link TrafficShape}. */
    REFERENCE,
    /** A page has 3 of 5,000 groups, and a search 300. */
    MANY_PRINCIPALS,
    /** Each page has its own list of 20 of 2,000 users, and a search 5. */
    READER_LISTS,
    /** A search is by a guest, who can read one page in 10,000. */
    GUEST,
    /** One of 32 teams can read a page, by its topic. A search is by the team of the query's topic. */
    OWN_TOPICS,
    /** The same readers, but a search is by a random team. */
    OTHER_TOPICS,
    /** Each page has a distinct attribute value, and a search selects one. */
    UNIQUE_VALUE,
    /** The same attribute, and a search selects a range with 0.1% to 100% of the pages. */
    RANGE,
    /** A search is by the group of one of 10 subtrees. Each patch revokes or restores that group's access to its page. */
    REVOCATION;

    private static final int ATTRIBUTE_BITS = 48;
    private static final int TOPICS_PER_TEAM = 10;

    public static FilterShape parseName(String name) {
        return Arrays.stream(values())
                .filter(shape -> shape.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("filterShape=" + name + " must be one of "
                        + Arrays.stream(values()).map(FilterShape::getName).toList()));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    static long computeAttributeValue(long pageSeed) {
        return pageSeed >>> (Long.SIZE - ATTRIBUTE_BITS);
    }

    boolean hasAttribute() {
        return this == UNIQUE_VALUE || this == RANGE;
    }

    /** Returns null for the default readers. */
    @Nullable
    List<String> listReaders(long pageSeed, int headerRevision) {
        RandomGenerator random = new SplittableRandom(~pageSeed + headerRevision);
        return switch (this) {
            case REFERENCE, UNIQUE_VALUE, RANGE -> null;
            case MANY_PRINCIPALS -> drawNames("group:", 3, 5000, random);
            case READER_LISTS -> drawNames("user:", 20, 2000, random);
            case GUEST -> random.nextInt(100) == 0 ? List.of("*", "guest:" + random.nextInt(100)) : PageFilter.EVERYONE;
            case OWN_TOPICS, OTHER_TOPICS -> listTeam(pageSeed);
            case REVOCATION -> headerRevision % 2 == 0 ? List.of("owner", formatSubtree(pageSeed)) : List.of("owner");
        };
    }

    PageFilter createFilter(long pageSeed, RandomGenerator random) {
        long value = computeAttributeValue(pageSeed);
        return switch (this) {
            case REFERENCE -> PageFilter.ofPrincipals(PageFilter.EVERYONE);
            case MANY_PRINCIPALS -> PageFilter.ofPrincipals(drawNames("group:", 300, 5000, random));
            case READER_LISTS -> PageFilter.ofPrincipals(drawNames("user:", 5, 2000, random));
            case GUEST -> PageFilter.ofPrincipals(drawNames("guest:", 1, 100, random));
            case OWN_TOPICS -> PageFilter.ofPrincipals(listTeam(pageSeed));
            case OTHER_TOPICS -> PageFilter.ofPrincipals(listTeam(random.nextLong()));
            case UNIQUE_VALUE -> new PageFilter(Set.of("*"), new PageFilter.Range(value, value));
            case RANGE -> {
                long width = (long) Math.scalb(Math.pow(0.001, random.nextDouble()), ATTRIBUTE_BITS);
                long min = random.nextLong((1L << ATTRIBUTE_BITS) - width + 1);
                yield new PageFilter(Set.of("*"), new PageFilter.Range(min, min + width));
            }
            case REVOCATION -> PageFilter.ofPrincipals(List.of(formatSubtree(pageSeed)));
        };
    }

    private static String formatSubtree(long pageSeed) {
        return "subtree:" + Math.floorMod(pageSeed, 10);
    }

    private static List<String> listTeam(long pageSeed) {
        return List.of("team:" + TextGenerator.getFirstTopic(pageSeed) / TOPICS_PER_TEAM);
    }

    private static List<String> drawNames(String prefix, int count, int nameCount, RandomGenerator random) {
        return random.ints(0, nameCount)
                .distinct()
                .limit(count)
                .mapToObj(number -> prefix + number)
                .toList();
    }
}
