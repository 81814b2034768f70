package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.BlockWindow;
import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.ExtentFormat;
import com.worthwise.extent.Segment;
import com.worthwise.extent.file.Checksums;
import com.worthwise.keyword.MergeInput;
import com.worthwise.keyword.RunBuffers;
import com.worthwise.keyword.RunOutput;
import com.worthwise.keyword.RunSize;
import com.worthwise.keyword.TermRunMerger;
import com.worthwise.keyword.TermRunWriter;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.Keys;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes {@link PageExtent}s. It inverts buffered items into a term run, and merges the runs that stored items come from. */
final class PostingsEncoder implements ExtentFormat.ItemEncoder {
    // A search of a large workspace reads a page for each of its best chunks.
    private static final int MAX_PAGE_CHUNK_COUNT = 256;
    private static final int MAX_PAGE_DOCUMENT_BYTES = 8 << 10;
    private static final int MAX_PAGE_ACCESS_BYTES = 256 << 10;

    private static final int MAX_PRELOADED_BYTES = 4 << 20;

    private final int maxRunChunkCount;
    private final List<InputReader> readers = new ArrayList<>();
    private final Int2ObjectMap<Input> inputsById = new Int2ObjectOpenHashMap<>();
    /** Those of all inputs. A cursor passes them before the documents of their workspace. */
    private final TitleChanges titleChanges = new TitleChanges();

    private final List<ByteBuffer> referencedTerms = new ArrayList<>();
    private final RunBuffers runBuffers = new RunBuffers();

    /** The arrays of preloaded runs that have been written. */
    private final List<byte[]> idleArrays = new ArrayList<>();

    private ByteBuffer hashes = ByteBuffer.allocate(0);
    private int lastInputId;
    private long preloadedBytes;

    // The run that is being collected.
    private final List<ByteBuffer> bufferedTerms = new ArrayList<>();
    private final List<Input> usedInputs = new ArrayList<>();
    private final List<TitleChange.Range> retitledChunks = new ArrayList<>();
    private int chunkCount;
    private int pageCount;

    /** A run that a reader has reached. */
    private static final class Input {
        final int id;
        final RunLocation location;

        @Nullable
        SequentialRun preloadedRun;

        byte[] preloadedArray = {};

        /** Empty unless the run that is being collected has one of its chunks. */
        int[] newOrdinals = {};

        Input(int id, RunLocation location) {
            this.id = id;
            this.location = location;
        }

        SequentialRun openRun() {
            return preloadedRun != null
                    ? preloadedRun
                    : SequentialRun.openRun(location, new BlockWindow(location.segment));
        }
    }

    /** Its payload is the ID of an input and an ordinal in that. */
    private final class InputReader extends PageReader {
        private @Nullable Input input;

        InputReader(Segment segment) {
            super(segment);
        }

        @Override
        void enterPage(RunLocation location, PageExtent enteredPage, BlockWindow blocks) {
            if (input == null || !input.location.equals(location)) {
                input = new Input(++lastInputId, location);
                inputsById.put(input.id, input);
            }
            // A short run is in the window that held its last page, so this spares a read.
            if (enteredPage.getRunPieceCount() == 1 && preloadedBytes < MAX_PRELOADED_BYTES) {
                int sizeBytes = enteredPage.getRunBytes() + Checksums.BYTES;
                byte[] idleArray = idleArrays.isEmpty() ? new byte[0] : idleArrays.removeLast();
                input.preloadedArray = sizeBytes <= idleArray.length ? idleArray : new byte[sizeBytes];
                input.preloadedRun = SequentialRun.openShortRun(enteredPage, blocks, input.preloadedArray);
                preloadedBytes += input.preloadedArray.length;
            }
        }

        @Override
        public List<byte[]> readItems(DocumentList documents, int documentIndex, BlockWindow blocks) {
            if (TitleChanges.isChange(documents, documentIndex)) {
                titleChanges.addChange(
                        Keys.getWorkspaceKey(ByteString.copyFrom(documents.copyKey(documentIndex))),
                        new TitleChanges.Pending(
                                documents.getVersion(documentIndex), documents.getAccess(documentIndex)));
            }
            return super.readItems(documents, documentIndex, blocks);
        }

        @Override
        long getPayload(int ordinal) {
            return (long) Objects.requireNonNull(input).id << Integer.SIZE | ordinal;
        }
    }

    PostingsEncoder(int maxRunChunkCount) {
        this.maxRunChunkCount = maxRunChunkCount;
    }

    @Override
    public ExtentFormat.ItemReader createReader(Segment input) {
        readers.add(new InputReader(input));
        return readers.getLast();
    }

    /** The terms stay in the buffer, because a copy of one document's can take tens of MiB. */
    @Override
    public byte[] readBufferedItem(BufferedDocuments documents, int itemIndex) {
        referencedTerms.add(PostingsItems.getTerms(documents, itemIndex));
        return PostingsItems.createReference(documents, itemIndex, referencedTerms.size() - 1);
    }

    @Override
    public boolean isFull(int itemCount, long documentBytes, long accessBytes) {
        return itemCount >= MAX_PAGE_CHUNK_COUNT
                || documentBytes >= MAX_PAGE_DOCUMENT_BYTES
                || accessBytes >= MAX_PAGE_ACCESS_BYTES;
    }

    @Override
    public ExtentEntry.Layout writeItems(
            ByteString workspaceKey, List<DocumentEntry> entries, boolean endsWorkspace, ExtentFormat.BlockSink sink) {
        int firstOrdinal = chunkCount;
        int variant = 0;
        int itemCount = 0;
        for (DocumentEntry entry : entries) {
            itemCount += entry.items.size();
        }
        int hashesBytes = itemCount * PageExtent.HASH_SUFFIX_BYTES + Checksums.BYTES;
        hashes =
                hashesBytes <= hashes.capacity() ? hashes.clear().limit(hashesBytes) : ByteBuffer.allocate(hashesBytes);
        for (DocumentEntry entry : entries) {
            variant |= TitleChanges.isChange(entry.key) ? PageExtent.TITLE_CHANGES_VARIANT : 0;
            addRetitledChunks(entry);
            for (byte[] item : entry.items) {
                hashes.put(item, Integer.BYTES, PageExtent.HASH_SUFFIX_BYTES);
                addItem(item);
            }
        }
        if (itemCount > 0) {
            sink.writeBlock(hashes);
        }
        int pageIndex = pageCount++;
        if (!endsWorkspace && chunkCount < maxRunChunkCount) {
            return new ExtentEntry.Layout(variant, firstOrdinal, pageIndex);
        }
        RunSize size = chunkCount == 0 ? new RunSize(0, 0) : writeRun(sink);
        startNextRun();
        return new ExtentEntry.Layout(
                variant, firstOrdinal, pageIndex, Math.toIntExact(size.sizeBytes()), size.rootBytes());
    }

    /** It precedes {@link #addItem} for the items of {@code entry}. */
    private void addRetitledChunks(DocumentEntry entry) {
        if (titleChanges.isEmpty() || !titleChanges.hasDocument(entry.getKey())) {
            return;
        }
        ByteString key = entry.getKey();
        // The items of one input have one version.
        Map<Long, Optional<TitleChange>> changesByVersion = new HashMap<>();
        for (int index = 0; index < entry.items.size(); index++) {
            int ordinal = chunkCount + index;
            changesByVersion
                    .computeIfAbsent(
                            PostingsItems.getVersion(entry.items.get(index)),
                            version -> Optional.ofNullable(titleChanges.findChange(key, version)))
                    .ifPresent(change -> retitledChunks.add(new TitleChange.Range(change, ordinal, ordinal + 1)));
        }
        titleChanges.removeChangesThrough(key);
    }

    private void addItem(byte[] item) {
        if (PostingsItems.isStored(item)) {
            long payload = PostingsItems.getPayload(item);
            Input input = inputsById.get((int) (payload >>> Integer.SIZE));
            if (input.newOrdinals.length == 0) {
                input.newOrdinals = new int[input.location.getChunkCount()];
                Arrays.fill(input.newOrdinals, -1);
                usedInputs.add(input);
            }
            input.newOrdinals[(int) payload] = chunkCount;
        } else {
            bufferedTerms.add(referencedTerms.get(PostingsItems.getReferenceIndex(item)));
        }
        chunkCount++;
    }

    /** A part comes from either a buffer or segments, so all its items are of one kind. */
    private RunSize writeRun(ExtentFormat.BlockSink sink) {
        PieceWriter output = new PieceWriter(sink);
        RunSize size =
                usedInputs.isEmpty() ? TermRunWriter.writeRun(bufferedTerms, output, runBuffers) : mergeInputs(output);
        output.writeChecksums();
        return size;
    }

    private RunSize mergeInputs(RunOutput output) {
        List<MergeInput> inputs = new ArrayList<>(usedInputs.size());
        for (Input input : usedInputs) {
            SequentialRun run = input.openRun();
            ByteBuffer bytes = run.wholeBytes();
            if (bytes != null
                    && usedInputs.size() == 1
                    && input.newOrdinals.length == chunkCount
                    && retitledChunks.isEmpty()) {
                output.appendBytes(bytes.array(), bytes.arrayOffset(), bytes.limit());
                return new RunSize(bytes.limit(), input.location.lastPage.getRootBytes());
            }
            inputs.add(new MergeInput(run.run(), input.newOrdinals, run.input()));
        }
        return TermRunMerger.mergeRuns(inputs, retitledChunks, output, runBuffers);
    }

    /** The cursor is one entry ahead of this encoder, so the current input of each reader is still needed. */
    private void startNextRun() {
        for (InputReader reader : readers) {
            if (reader.input != null) {
                inputsById.remove(reader.input.id);
            }
        }
        for (Input input : inputsById.values()) {
            if (input.preloadedArray.length > 0 && idleArrays.size() < readers.size()) {
                idleArrays.add(input.preloadedArray);
            }
        }
        inputsById.clear();
        preloadedBytes = 0;
        for (InputReader reader : readers) {
            if (reader.input != null) {
                reader.input.newOrdinals = new int[0];
                inputsById.put(reader.input.id, reader.input);
            }
        }
        bufferedTerms.clear();
        usedInputs.clear();
        retitledChunks.clear();
        chunkCount = 0;
        pageCount = 0;
    }
}
