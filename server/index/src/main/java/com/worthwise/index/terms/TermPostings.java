package com.worthwise.index.terms;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Maps terms, in unsigned byte order, to documents. Reads may run concurrently with each other only.
 *
 * <p>It does not keep the terms of a document. So a removed ID stays in the postings until a sweep, which each change
 * advances, has purged it from every block, and is reused only then.
 */
public final class TermPostings {
    private static final int MAX_BLOCK_TERM_COUNT = 256;
    private static final int MAX_BLOCK_BYTES = 8192;

    /** A sweep starts when the removed IDs exceed all IDs divided by this. */
    private static final int SWEEP_DIVISOR = 8;

    private static final byte[] MIN_TERM = {};

    /** By a lower bound of their terms. */
    private final NavigableMap<byte[], TermBlock> blocks = new TreeMap<>(Arrays::compareUnsigned);

    /** One bit for each ID. */
    private long[] liveWords = {0};

    private final IntArrayList freeIds = new IntArrayList();
    private RoaringBitmap removedIds = new RoaringBitmap();
    private RoaringBitmap sweptIds = new RoaringBitmap();
    private byte @Nullable [] nextSweptKey;
    private int idLimit = 1;
    private long blockBytes;

    public TermPostings() {
        putBlock(MIN_TERM, new TermBlock());
    }

    public long estimateHeapBytes() {
        return blockBytes + (long) Integer.BYTES * freeIds.size();
    }

    /** Returns the ID of a new document with {@code terms}. IDs are positive and dense. */
    public int addDocument(List<byte[]> terms) {
        int documentId = freeIds.isEmpty() ? idLimit++ : freeIds.popInt();
        liveWords = LongArrays.grow(liveWords, idLimit / Long.SIZE + 1);
        liveWords[documentId / Long.SIZE] |= 1L << documentId;
        for (byte[] term : terms) {
            Map.Entry<byte[], TermBlock> entry = Objects.requireNonNull(blocks.floorEntry(term));
            TermBlock block = entry.getValue();
            blockBytes -= block.estimateHeapBytes();
            block.addPosting(term, documentId);
            blockBytes += block.estimateHeapBytes();
            int count = block.getTermCount();
            if (count > MAX_BLOCK_TERM_COUNT || (count > 1 && block.getTermBytes() > MAX_BLOCK_BYTES)) {
                putBlock(entry.getKey(), block.moveTerms(0, count / 2, new RoaringBitmap()));
                putBlock(block.getTerm(count / 2), block.moveTerms(count / 2, count, new RoaringBitmap()));
            }
            sweepNextBlock();
        }
        return documentId;
    }

    public void removeDocument(int documentId) {
        liveWords[documentId / Long.SIZE] &= ~(1L << documentId);
        removedIds.add(documentId);
        if (nextSweptKey == null && removedIds.getCardinality() > idLimit / SWEEP_DIVISOR) {
            sweptIds = removedIds;
            removedIds = new RoaringBitmap();
            nextSweptKey = MIN_TERM;
        }
        sweepNextBlock();
    }

    /** Returns the live documents for which {@code query} holds. The result is valid until the next change. */
    public DocumentSet findDocuments(TermQuery query) {
        return findDocuments(query, () -> false);
    }

    /** The same, but it skips the remaining terms once {@code isExpired} is true. The caller must discard the result then. */
    public DocumentSet findDocuments(TermQuery query, BooleanSupplier isExpired) {
        return selectDocuments(query, new DocumentSet(liveWords), isExpired);
    }

    /** Returns a subset of {@code candidates}, so that no negation adds an ID that was removed or is free. It can be the same object. */
    private DocumentSet selectDocuments(TermQuery query, DocumentSet candidates, BooleanSupplier isExpired) {
        if (query instanceof TermQuery.And(List<TermQuery> operands)) {
            DocumentSet remaining = candidates;
            for (TermQuery operand : operands) {
                remaining = selectDocuments(operand, remaining, isExpired);
                if (remaining.countDocuments() == 0) {
                    break;
                }
            }
            return remaining;
        }
        DocumentSet matches = new DocumentSet(idLimit);
        if (query instanceof TermQuery.Not(TermQuery operand)) {
            collectDocuments(operand, candidates, matches, isExpired);
            matches.complementWithin(candidates);
        } else {
            collectDocuments(query, candidates, matches, isExpired);
            matches.retainDocuments(candidates);
        }
        return matches;
    }

    /** Adds those of {@code candidates} for which {@code query} holds to {@code matches}, and possibly IDs outside {@code candidates}. */
    private void collectDocuments(
            TermQuery query, DocumentSet candidates, DocumentSet matches, BooleanSupplier isExpired) {
        if (isExpired.getAsBoolean()) {
            return;
        }
        switch (query) {
            case TermQuery.AnyTerm(List<TermRange> ranges) -> {
                for (TermRange range : ranges) {
                    if (Arrays.compareUnsigned(range.start(), range.end()) < 0) {
                        collectRange(range, matches);
                    }
                }
            }
            case TermQuery.Or(List<TermQuery> operands) ->
                operands.forEach(operand -> collectDocuments(operand, candidates, matches, isExpired));
            case TermQuery.And _, TermQuery.Not _ ->
                matches.addDocuments(selectDocuments(query, candidates, isExpired));
        }
    }

    /** Only the first and the last block can have terms outside {@code range}, so the others need no search. */
    private void collectRange(TermRange range, DocumentSet matches) {
        List<TermBlock> overlapping = new ArrayList<>();
        blocks.subMap(blocks.floorKey(range.start()), range.end()).values().forEach(overlapping::add);
        for (int index = 0; index < overlapping.size(); index++) {
            if (index == 0 || index == overlapping.size() - 1) {
                overlapping.get(index).collectDocuments(range.start(), range.end(), matches);
            } else {
                overlapping.get(index).collectAllDocuments(matches);
            }
        }
    }

    private void sweepNextBlock() {
        byte[] key = nextSweptKey;
        if (key == null) {
            return;
        }
        TermBlock block = Objects.requireNonNull(blocks.remove(key));
        blockBytes -= block.estimateHeapBytes();
        TermBlock swept = block.moveTerms(0, block.getTermCount(), sweptIds);
        if (swept.getTermCount() > 0 || key.length == 0) {
            putBlock(key, swept);
        }
        nextSweptKey = blocks.higherKey(key);
        if (nextSweptKey == null) {
            freeIds.addElements(freeIds.size(), sweptIds.toArray());
        }
    }

    private void putBlock(byte[] key, TermBlock block) {
        TermBlock previous = blocks.put(key, block);
        blockBytes += block.estimateHeapBytes() - (previous == null ? 0 : previous.estimateHeapBytes());
    }
}
