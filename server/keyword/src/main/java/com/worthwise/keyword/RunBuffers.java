package com.worthwise.keyword;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.ArrayUtil;

/** The temporary memory of writing or merging one run, which later runs reuse. Most runs are small. For one thread at a time. */
public final class RunBuffers {
    private final Stock<PackedPostings> lists = new Stock<>(PackedPostings::new);
    private final Stock<BitWriter> writers = new Stock<>(BitWriter::new);
    private final Stock<TermPage> termPages = new Stock<>(TermPage::new);
    private int[] buckets = {};

    private static final class Stock<T> {
        private final List<T> elements = new ArrayList<>();
        private final Supplier<T> factory;
        int usedCount;

        Stock(Supplier<T> factory) {
            this.factory = factory;
        }

        T takeElement() {
            if (usedCount == elements.size()) {
                elements.add(factory.get());
            }
            return elements.get(usedCount++);
        }
    }

    /** Makes all earlier results available again. A run that was abandoned can have left content in them. */
    void startRun() {
        lists.usedCount = 0;
        writers.usedCount = 0;
        termPages.usedCount = 0;
    }

    PackedPostings takeList() {
        PackedPostings list = lists.takeElement();
        list.count = 0;
        return list;
    }

    BitWriter takeWriter() {
        BitWriter writer = writers.takeElement();
        writer.clearBits();
        return writer;
    }

    TermPage takeTermPage() {
        TermPage page = termPages.takeElement();
        page.closePage();
        return page;
    }

    /** Returns an array that starts with {@code count} zeros, and replaces the previous result. */
    int[] takeBuckets(int count) {
        buckets = ArrayUtil.growNoCopy(buckets, count);
        Arrays.fill(buckets, 0, count, 0);
        return buckets;
    }
}
