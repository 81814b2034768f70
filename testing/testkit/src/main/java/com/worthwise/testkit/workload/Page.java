package com.worthwise.testkit.workload;

import static com.worthwise.embedder.fake.FakeEmbedding.mixBits;

import com.worthwise.protocol.text.Chunker;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The immutable content of a page at one revision, in 4 bytes for each paragraph: its ID in the high half and its
 * revision in the low half. Text, title and readers are derived from these and the seed.
 */
public final class Page {
    private static final int SEPARATOR_BYTES = 2;
    private static final int MAX_REVISION = 0xFFFF;
    private static final int MAX_REVISION_GROWTH_BYTES = 16;

    private final CorpusShape shape;
    private final PageId id;
    private final long seed;
    private final int[] paragraphs;
    private final int headerRevision;
    // 0 until computed. Racing threads compute the same value.
    private int chunkCount;

    private Page(CorpusShape shape, PageId id, int[] paragraphs, int headerRevision) {
        this.shape = shape;
        this.id = id;
        this.seed = computeSeed(shape, id);
        this.paragraphs = paragraphs;
        this.headerRevision = headerRevision;
    }

    /** Returns the first revision of the page {@code id}. */
    static Page createInitial(CorpusShape shape, PageId id) {
        double gaussian = new SplittableRandom(computeSeed(shape, id)).nextGaussian();
        double sizeBytes = shape.pageMedianBytes() * Math.exp(shape.pageSigma() * gaussian);
        int[] paragraphs =
                new int[Math.clamp(Math.round(sizeBytes / shape.paragraphMeanBytes()), 1, getMaxParagraphCount(shape))];
        for (int i = 0; i < paragraphs.length; i++) {
            paragraphs[i] = i << 16;
        }
        return new Page(shape, id, paragraphs, 0);
    }

    static Page readFrom(DataInput input, CorpusShape shape, int workspace, int slot) throws IOException {
        PageId id = new PageId(workspace, slot, input.readInt());
        int headerRevision = input.readInt();
        int[] paragraphs = new int[input.readUnsignedShort()];
        for (int i = 0; i < paragraphs.length; i++) {
            paragraphs[i] = input.readInt();
        }
        return new Page(shape, id, paragraphs, headerRevision);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(id.generation());
        output.writeInt(headerRevision);
        output.writeShort(paragraphs.length);
        for (int paragraph : paragraphs) {
            output.writeInt(paragraph);
        }
    }

    public PageId getId() {
        return id;
    }

    public String getWorkspaceId() {
        return Corpus.formatWorkspaceId(shape, id.workspace());
    }

    public String getDocumentId() {
        return shape.idStyle().formatDocumentId(id);
    }

    public String getTitle() {
        return "Notes " + Long.toString(seed >>> 24, Character.MAX_RADIX) + " draft " + headerRevision;
    }

    /** Returns null for a page that every member of the workspace can read. That never changes for one page. */
    public @Nullable List<String> listReaders() {
        List<String> names = listReaderNames();
        return names == null ? null : shape.idStyle().formatPrincipals(id.workspace(), names);
    }

    /** Returns the readers as a {@link PageFilter} names them, whatever the {@link IdStyle}. */
    @Nullable
    List<String> listReaderNames() {
        if (shape.filterShape() != FilterShape.REFERENCE) {
            return shape.filterShape().listReaders(seed, headerRevision);
        }
        UserRange readers = getReaders();
        return readers == null ? null : readers.listPrincipals();
    }

    /** Returns the value of {@link PageFilter#ATTRIBUTE_NAME}, or null if pages have no attributes. */
    public @Nullable Long getAttributeValue() {
        return shape.filterShape().hasAttribute() ? FilterShape.computeAttributeValue(seed) : null;
    }

    /** Returns the filter of a search for text of this page. */
    public PageFilter createFilter(RandomGenerator random) {
        return shape.filterShape().createFilter(seed, random);
    }

    /** Returns up to {@code wordCount} consecutive words of a random paragraph. */
    public String createQuery(int wordCount, RandomGenerator random) {
        return TextGenerator.selectWords(
                new String(createRandomParagraph(random), StandardCharsets.UTF_8).strip(), wordCount, random);
    }

    /** Returns the text in UTF-8. */
    public byte[] createText() {
        return createText(0, paragraphs.length);
    }

    int getChunkCount() {
        if (chunkCount == 0) {
            cacheChunkCount(createText());
        }
        return chunkCount;
    }

    void cacheChunkCount(byte[] text) {
        chunkCount = Chunker.splitText(text).getChunkCount();
    }

    @Nullable
    UserRange getReaders() {
        if ((mixBits(seed + 1) >>> 11) * 0x1p-53 >= shape.restrictedShare()) {
            return null;
        }
        int first = Math.floorMod(mixBits(seed + 2 + headerRevision), shape.userCount());
        return new UserRange(first, shape.readerCount(), shape.userCount());
    }

    /** Returns whether a member who is also {@code users}, if they are not null, can read the page. */
    boolean isReadableBy(@Nullable UserRange users) {
        UserRange readers = getReaders();
        return readers == null || (users != null && readers.overlaps(users));
    }

    byte[] createRandomParagraph(RandomGenerator random) {
        int index = random.nextInt(paragraphs.length);
        return createText(index, index + 1);
    }

    /** Returns whether the non-empty {@code text} occurs at {@code startByte}. It generates only those paragraphs. */
    boolean containsText(int startByte, byte[] text) {
        int first = 0;
        int offset = startByte;
        while (first < paragraphs.length && offset >= getParagraphSize(first) + SEPARATOR_BYTES) {
            offset -= getParagraphSize(first++) + SEPARATOR_BYTES;
        }
        int end = first;
        int size = -SEPARATOR_BYTES;
        while (end < paragraphs.length && size < offset + text.length) {
            size += getParagraphSize(end++) + SEPARATOR_BYTES;
        }
        return offset >= 0
                && text.length > 0
                && size >= offset + text.length
                && Arrays.equals(createText(first, end), offset, offset + text.length, text, 0, text.length);
    }

    int getParagraphCount() {
        return paragraphs.length;
    }

    Page changeWords(int index) {
        int[] changed = paragraphs.clone();
        changed[index] += (changed[index] & MAX_REVISION) == MAX_REVISION ? 1 - MAX_REVISION : 1;
        return new Page(shape, id, changed, headerRevision);
    }

    boolean canInsertParagraph() {
        return paragraphs.length < getMaxParagraphCount(shape);
    }

    Page insertParagraph(RandomGenerator random) {
        int index = random.nextInt(paragraphs.length + 1);
        int[] changed = Arrays.copyOf(paragraphs, paragraphs.length + 1);
        System.arraycopy(paragraphs, index, changed, index + 1, paragraphs.length - index);
        changed[index] = paragraphs.length << 16;
        return new Page(shape, id, changed, headerRevision);
    }

    public Page changeHeader() {
        Page changed = new Page(shape, id, paragraphs, headerRevision + 1);
        changed.chunkCount = chunkCount;
        return changed;
    }

    private byte[] createText(int firstParagraph, int endParagraph) {
        int size = -SEPARATOR_BYTES;
        for (int i = firstParagraph; i < endParagraph; i++) {
            size += getParagraphSize(i) + SEPARATOR_BYTES;
        }
        byte[] text = new byte[size + TextGenerator.PADDING_BYTES];
        int offset = 0;
        for (int i = firstParagraph; i < endParagraph; i++) {
            int paragraphSize = getParagraphSize(i);
            TextGenerator.writeParagraph(
                    shape.textStyle(),
                    seed,
                    paragraphs[i] >>> 16,
                    paragraphs[i] & MAX_REVISION,
                    paragraphSize,
                    text,
                    offset);
            offset += paragraphSize;
            text[offset++] = '\n';
            text[offset++] = '\n';
        }
        return Arrays.copyOf(text, size);
    }

    /** Sizes are uniform from 40% to 160% of the mean, and each revision differs by a few bytes. */
    private int getParagraphSize(int index) {
        int paragraph = paragraphs[index];
        long fraction = mixBits(seed - 1 - (paragraph >>> 16)) >>> 48;
        int mean = shape.paragraphMeanBytes();
        int growth = (int) mixBits(seed ^ paragraph) & (MAX_REVISION_GROWTH_BYTES - 1);
        return mean * 2 / 5 + (int) ((mean * 6 / 5 * fraction) >>> 16) + growth - MAX_REVISION_GROWTH_BYTES / 2;
    }

    private static int getMaxParagraphCount(CorpusShape shape) {
        return CorpusShape.MAX_PAGE_BYTES / (shape.paragraphMeanBytes() * 8 / 5 + MAX_REVISION_GROWTH_BYTES);
    }

    private static long computeSeed(CorpusShape shape, PageId id) {
        return mixBits(mixBits(mixBits(shape.seed()) + PageId.computeSlotKey(id.workspace(), id.slot()) + 1)
                + id.generation());
    }
}
