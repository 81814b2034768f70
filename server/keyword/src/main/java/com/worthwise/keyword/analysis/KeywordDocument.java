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
import org.jspecify.annotations.Nullable;

/** A live document with its text. {@code metadata} needs no chunk list. */
public record KeywordDocument(ByteString key, long version, MetadataRow metadata, DocumentText text) {
    /** An occurrence in the title counts as this many in the text. */
    private static final int TITLE_WEIGHT = 2;

    /** The rest of a title counts for the first chunk only, so that a long title cannot multiply a document's terms. */
    public static final int MAX_REPEATED_TITLE_BYTES = 256;

    /** The extension of an imported page's ID, and the ID that Notion appends to a file's name. */
    private static final Pattern PAGE_FILE_SUFFIX =
            Pattern.compile("( [0-9a-f]{32})?\\.(md|markdown|txt)$", Pattern.CASE_INSENSITIVE);

    /** Stands for the title of a document without text. */
    public static final ChunkHash TITLE_HASH = new ChunkHash(0, 0);

    /** The unit of ranking. {@code itemHash} is the chunk's hash or {@link #TITLE_HASH}. {@code titleTerms} is a result of {@link #analyzeTitle}. */
    public record Chunk(ChunkHash itemHash, ByteBuffer titleTerms, Supplier<byte[]> textReader) {
        /** Returns the hash as messages have it, which is empty for the title of a document without text. */
        public ByteString hash() {
            return encodeHash(itemHash);
        }

        /** Returns the terms of the text and the title, in the format of {@link ChunkTerms}. */
        public byte[] analyzeTerms() {
            TermCounter counter = TermCounter.takeCounter();
            counter.addText(textReader.get());
            counter.addTerms(titleTerms, 1);
            return counter.encodeTerms();
        }
    }

    /** Returns {@link Chunk#hash} for {@code itemHash}. */
    public static ByteString encodeHash(ChunkHash itemHash) {
        return itemHash.equals(TITLE_HASH) ? ByteString.EMPTY : itemHash.toBytes();
    }

    /** Returns the distinct chunks, in text order. */
    public List<Chunk> listChunks() {
        byte[] title = encodeTitle(metadata.getHeader().getTitle());
        ByteBuffer titleTerms = analyzeTitle(title);
        ChunkList chunkList = text.getChunks();
        if (chunkList.getChunkCount() == 0) {
            return title.length == 0 ? List.of() : List.of(new Chunk(TITLE_HASH, titleTerms, () -> new byte[0]));
        }
        ByteBuffer repeatedTerms =
                title.length <= MAX_REPEATED_TITLE_BYTES ? titleTerms : analyzeTitle(truncateTitle(title));
        Set<ChunkHash> hashes = new ObjectOpenHashSet<>(chunkList.getChunkCount());
        List<Chunk> chunks = new ArrayList<>(chunkList.getChunkCount());
        for (int index = 0; index < chunkList.getChunkCount(); index++) {
            int chunkIndex = index;
            ChunkHash hash = chunkList.getHash(index);
            if (hashes.add(hash)) {
                chunks.add(new Chunk(hash, index == 0 ? titleTerms : repeatedTerms, () -> text.readChunk(chunkIndex)));
            }
        }
        return chunks;
    }

    /** Returns the terms that {@code title} adds to a chunk, in the format of {@link ChunkTerms}. */
    public static ByteBuffer analyzeTitle(byte[] title) {
        TermCounter counter = TermCounter.takeCounter();
        counter.addTitle(title, TITLE_WEIGHT);
        return ByteBuffer.wrap(counter.encodeTerms());
    }

    /** Returns how the terms of each chunk differ from those with {@code previousTitle}, or null if a title is too long for that. */
    public @Nullable TitleChange compareTitle(String previousTitle) {
        byte[] previous = encodeTitle(previousTitle);
        byte[] next = encodeTitle(metadata.getHeader().getTitle());
        return Math.max(previous.length, next.length) > MAX_REPEATED_TITLE_BYTES
                ? null
                : TitleChange.compareTitles(analyzeTitle(previous), analyzeTitle(next));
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
