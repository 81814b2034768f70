package com.worthwise.keyword.analysis;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A live document with its text. {@code metadata} needs no chunk list. */
public record KeywordDocument(ByteString key, long version, MetadataRow metadata, DocumentText text) {
    /** An occurrence in the title counts as this many in the text. */
    private static final int TITLE_WEIGHT = 2;

    /** Unless {@link #repeatsWholeTitle}, the rest of a title counts for the first chunk only. */
    private static final int MAX_REPEATED_TITLE_BYTES = 256;

    /** The limit of a text, so that a long title at most doubles the terms of the largest document. */
    private static final long MAX_TOTAL_TITLE_BYTES = 4 << 20;

    /** The extension of an imported page's ID, and the ID that Notion appends to a file's name. */
    private static final Pattern PAGE_FILE_SUFFIX =
            Pattern.compile("( [0-9a-f]{32})?\\.(md|markdown|txt)$", Pattern.CASE_INSENSITIVE);

    /** Stands for the title of a document without text. */
    public static final ChunkHash TITLE_HASH = new ChunkHash(0, 0);

    /** The unit of ranking. {@code itemHash} is the chunk's hash or {@link #TITLE_HASH}. {@code titleTerms} is a result of {@link #analyzeTitle}. */
    public record Chunk(ChunkHash itemHash, ByteBuffer titleTerms, Supplier<byte[]> textReader, Analysis analysis) {
        public Chunk(ChunkHash itemHash, ByteBuffer titleTerms, Supplier<byte[]> textReader) {
            this(itemHash, titleTerms, textReader, Analysis.EXTENDED);
        }

        /** Returns the hash as messages have it, which is empty for the title of a document without text. */
        public ByteString hash() {
            return encodeHash(itemHash);
        }

        /** Returns the terms of the text and the title, in the format of {@link ChunkTerms}. */
        public byte[] analyzeTerms() {
            TermCounter counter = TermCounter.takeCounter();
            counter.addText(textReader.get(), analysis);
            counter.addTerms(titleTerms, 1);
            return counter.encodeTerms();
        }
    }

    /** Returns {@link Chunk#hash} for {@code itemHash}. */
    public static ByteString encodeHash(ChunkHash itemHash) {
        return itemHash.equals(TITLE_HASH) ? ByteString.EMPTY : itemHash.toBytes();
    }

    /** Returns the distinct chunks, in text order. */
    public List<Chunk> listChunks(Analysis analysis) {
        byte[] title = encodeTitle(metadata.getHeader().getTitle());
        ByteBuffer titleTerms = analyzeTitle(title, analysis);
        ChunkList chunkList = text.getChunks();
        if (chunkList.getChunkCount() == 0) {
            return title.length == 0
                    ? List.of()
                    : List.of(new Chunk(TITLE_HASH, titleTerms, () -> new byte[0], analysis));
        }
        ByteBuffer repeatedTerms = repeatsWholeTitle(title.length, chunkList.getChunkCount(), analysis)
                ? titleTerms
                : analyzeTitle(truncateTitle(title), analysis);
        Set<ChunkHash> hashes = new ObjectOpenHashSet<>(chunkList.getChunkCount());
        List<Chunk> chunks = new ArrayList<>(chunkList.getChunkCount());
        for (int index = 0; index < chunkList.getChunkCount(); index++) {
            int chunkIndex = index;
            ChunkHash hash = chunkList.getHash(index);
            if (hashes.add(hash)) {
                chunks.add(new Chunk(
                        hash, index == 0 ? titleTerms : repeatedTerms, () -> text.readChunk(chunkIndex), analysis));
            }
        }
        return chunks;
    }

    /** Returns true if the chunks after the first would have the same part of the title if the document had {@code otherChunkCount}. */
    public boolean repeatsSameTitle(int otherChunkCount, Analysis analysis) {
        int titleBytes = encodeTitle(metadata.getHeader().getTitle()).length;
        return repeatsWholeTitle(titleBytes, otherChunkCount, analysis)
                == repeatsWholeTitle(titleBytes, text.getChunks().getChunkCount(), analysis);
    }

    /** Returns false only if the document has the same terms by each {@link Analysis}. */
    public boolean dependsOnAnalysis() {
        byte[] title = encodeTitle(metadata.getHeader().getTitle());
        return title.length > MAX_REPEATED_TITLE_BYTES
                || hasDerivedTerms(title)
                || IntStream.range(0, text.getChunks().getChunkCount())
                        .anyMatch(index -> hasDerivedTerms(text.readChunk(index)));
    }

    /** Returns an upper bound of the title's bytes in all chunks together, for a title of at most {@code maxTitleBytes}. */
    public static long estimateTotalTitleBytes(long maxTitleBytes, long chunkCount) {
        return Math.min(
                maxTitleBytes * chunkCount, Math.max(MAX_TOTAL_TITLE_BYTES, MAX_REPEATED_TITLE_BYTES * chunkCount));
    }

    private static boolean hasDerivedTerms(byte[] text) {
        boolean[] found = {false};
        DocumentTerms.visitHashes(text, _ -> {}, _ -> found[0] = true);
        return found[0];
    }

    private static boolean repeatsWholeTitle(int titleBytes, int chunkCount, Analysis analysis) {
        return titleBytes <= MAX_REPEATED_TITLE_BYTES
                || (analysis == Analysis.EXTENDED && (long) titleBytes * chunkCount <= MAX_TOTAL_TITLE_BYTES);
    }

    /** Returns the terms that {@code title} adds to a chunk, in the format of {@link ChunkTerms}. */
    public static ByteBuffer analyzeTitle(byte[] title, Analysis analysis) {
        TermCounter counter = TermCounter.takeCounter();
        counter.addTitle(title, analysis, TITLE_WEIGHT);
        return ByteBuffer.wrap(counter.encodeTerms());
    }

    /** Returns how the terms of each chunk differ from those with {@code previousTitle}, or null if a title is too long for that. */
    public @Nullable TitleChange compareTitle(String previousTitle, Analysis analysis) {
        byte[] previous = encodeTitle(previousTitle);
        byte[] next = encodeTitle(metadata.getHeader().getTitle());
        return Math.max(previous.length, next.length) > MAX_REPEATED_TITLE_BYTES
                ? null
                : TitleChange.compareTitles(analyzeTitle(previous, analysis), analyzeTitle(next, analysis));
    }

    private byte[] encodeTitle(String title) {
        return joinTitleAndFileName(key, title).getBytes(StandardCharsets.UTF_8);
    }

    /** People know a page by its file's name too, which differs from the title if the file starts with a heading. */
    static String joinTitleAndFileName(ByteString key, String title) {
        String fileName = findFileName(key, title);
        return fileName == null ? title : title + "\n" + fileName;
    }

    /** Returns the file name that counts as a part of {@code title}, or null. */
    static @Nullable String findFileName(ByteString key, String title) {
        String documentId = Keys.getDocumentId(key);
        Matcher suffix = documentId.indexOf('.') < 0 ? null : PAGE_FILE_SUFFIX.matcher(documentId);
        if (title.isEmpty() || suffix == null || !suffix.find()) {
            return null;
        }
        String fileName = documentId.substring(documentId.lastIndexOf('/') + 1, suffix.start());
        return fileName.equalsIgnoreCase(title) ? null : fileName;
    }

    /** Truncates at a space or, without one, at the start of a character. */
    private static byte[] truncateTitle(byte[] title) {
        int characterStart = 0;
        for (int end = MAX_REPEATED_TITLE_BYTES; end > 0; end--) {
            if (title[end] == ' ') {
                return Arrays.copyOf(title, end);
            }
            if (characterStart == 0 && (title[end] & 0xC0) != 0x80) {
                characterStart = end;
            }
        }
        return Arrays.copyOf(title, characterStart);
    }
}
