package com.worthwise.extent;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.extent.message.SegmentDescriptor;
import com.worthwise.extent.message.SegmentManifest;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes, names and deletes the segment files of one replica. Thread-safe, but a segment must not be the input of two
 * concurrent calls.
 *
 * <p>A file is fsynced before the manifest row names it, and deleted after a manifest without it is durable.
 */
public final class SegmentStore {
    /** One row, with the {@code SegmentManifest}. */
    static final Table MANIFEST_TABLE = new Table("manifest", Table.Layout.SMALL_VALUES);

    private static final byte[] MANIFEST_KEY = {0};

    // A flush adds a file to every table of the rows, so merged files wait for a regular one, within these limits.
    private static final double MAX_OBSOLETE_SHARE = 0.25;
    private static final int MAX_OBSOLETE_FILE_COUNT = 64;

    private final SegmentContext context;
    private final Database rows;
    private final String path;
    private final LayerSet layers;
    private final TaskScope scope;
    private final AtomicLong lastFileId = new AtomicLong();

    /** The inputs of merges that a durable manifest may still name. Guarded by its own monitor. */
    private final List<ObsoleteFile> obsoleteFiles = new ArrayList<>();

    private final Map<Long, CompletableFuture<?>> pendingDeletions = new ConcurrentHashMap<>();

    private record ObsoleteFile(SegmentFile file, long sizeBytes) {}

    SegmentStore(SegmentContext context, Database rows, String path, LayerSet layers, TaskScope scope) {
        this.context = context;
        this.rows = rows;
        this.path = path;
        this.layers = layers;
        this.scope = scope;
    }

    public static SegmentManifest readManifest(DatabaseReader rows) {
        byte[] row = rows.getValue(MANIFEST_TABLE, MANIFEST_KEY);
        try {
            return row == null ? SegmentManifest.getDefaultInstance() : SegmentManifest.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "the segment manifest cannot be parsed", e);
        }
    }

    public static void putManifest(WriteBatch mutations, SegmentManifest manifest) {
        mutations.put(MANIFEST_TABLE, MANIFEST_KEY, manifest.toByteArray());
    }

    /** Opens the segments of the manifest, and removes the files and parts that it does not name. */
    void openSegments() {
        List<Segment> segments = new ArrayList<>();
        List<String> unnamedFiles = new ArrayList<>(context.disk.listDirectory(SegmentFile.getDirectory(path)));
        for (SegmentDescriptor descriptor : readManifest(rows).getSegmentsList()) {
            lastFileId.accumulateAndGet(descriptor.getFileId(), Math::max);
            unnamedFiles.remove(Long.toString(descriptor.getFileId()));
            segments.add(openFile(descriptor.getFileId(), file -> new Segment(context, file, descriptor, null)));
            layers.replaceSegments(segments, false);
            DiskFile file = segments.getLast().file.diskFile;
            if (file.getSizeBytes() > descriptor.getSizeBytes()) {
                file.truncate(descriptor.getSizeBytes());
            }
        }
        context.recountDirectoryBytes();
        segments.forEach(context::handleNewSegment);
        unnamedFiles.forEach(name -> context.disk.deletePath(SegmentFile.getDirectory(path) + "/" + name));
    }

    /**
     * Replaces the frozen {@code buffer} by a new segment, or by a new part of {@code prefix}, which must be the newest
     * segment and hold lower keys only. {@code mutations} commit with the manifest.
     */
    Segment writeBuffer(
            BufferSnapshot buffer, long bufferRemovedCount, @Nullable Segment prefix, WriteBatch mutations) {
        boolean oldest = layers.getSegments().size() == (prefix == null ? 0 : 1);
        long removedCount =
                Math.max(0, bufferRemovedCount) + (prefix == null ? 0 : prefix.descriptor.getRemovedCount());
        Function<SegmentFile, Segment> write = file -> writePart(
                file,
                prefix,
                encoder -> buffer.openCursor(encoder::readBufferedItem),
                oldest,
                _ -> removedCount,
                () -> {});
        Segment segment = prefix == null ? openFile(lastFileId.incrementAndGet(), write) : write.apply(prefix.file);
        installSegment(segment, prefix == null ? List.of() : List.of(prefix), mutations, true);
        return segment;
    }

    /** Replaces the consecutive {@code inputs} by one segment. It leaves no file if it exceeds {@code space}. */
    void mergeSegments(List<Segment> inputs, DiskSpace.Reservation space) {
        boolean oldest = layers.getSegments().getLast().equals(inputs.getLast());
        long netCount = inputs.stream()
                .mapToLong(input -> input.getItemCount() - input.descriptor.getRemovedCount())
                .sum();
        long fileId = lastFileId.incrementAndGet();
        Segment merged;
        try {
            merged = openFile(
                    fileId,
                    file -> writePart(
                            file,
                            null,
                            encoder -> new MergingCursor(
                                    inputs, input -> new SegmentCursor(input, encoder.createReader(input))),
                            oldest,
                            itemCount -> itemCount - netCount,
                            () -> space.checkSpace(file.diskFile.getSizeBytes())));
        } catch (DiskException e) {
            context.disk.deletePath(SegmentFile.getDirectory(path) + "/" + fileId);
            throw e;
        }
        installSegment(merged, inputs, new WriteBatch(), false);
        inputs.forEach(input -> input.file.releaseReference());
        if (addObsoleteFiles(inputs) || oldest) {
            flushRows(rows::flush);
        }
    }

    /** Returns true if the obsolete files cannot wait for a regular flush. */
    private boolean addObsoleteFiles(List<Segment> segments) {
        long currentBytes =
                layers.getSegments().stream().mapToLong(Segment::getSizeBytes).sum();
        // They must not be what keeps a merge of all segments from starting.
        boolean lacksSpace = context.disk.getSpace().getRewriteBytes() < 2 * currentBytes;
        synchronized (obsoleteFiles) {
            segments.forEach(segment -> obsoleteFiles.add(new ObsoleteFile(segment.file, segment.getSizeBytes())));
            return lacksSpace
                    || obsoleteFiles.size() > MAX_OBSOLETE_FILE_COUNT
                    || (double) obsoleteFiles.stream()
                                    .mapToLong(ObsoleteFile::sizeBytes)
                                    .sum()
                            > MAX_OBSOLETE_SHARE * (double) currentBytes;
        }
    }

    /** Runs {@code flush}, which makes the rows durable, and then starts to delete the inputs of the merges that finished before. */
    void flushRows(Runnable flush) {
        List<ObsoleteFile> files;
        synchronized (obsoleteFiles) {
            files = List.copyOf(obsoleteFiles);
        }
        flush.run();
        synchronized (obsoleteFiles) {
            for (ObsoleteFile obsolete : files) {
                if (obsoleteFiles.remove(obsolete)) {
                    deleteAfterRelease(obsolete.file);
                }
            }
        }
    }

    /** Creates a checkpoint of the rows at {@code targetPath}, with links to the segments of its manifest. */
    public synchronized void createCheckpoint(String targetPath) {
        rows.createCheckpoint(targetPath);
        for (SegmentDescriptor segment : readManifest(rows).getSegmentsList()) {
            context.disk.createHardLink(
                    SegmentFile.getDirectory(path) + "/" + segment.getFileId(),
                    SegmentFile.getDirectory(targetPath) + "/" + segment.getFileId());
        }
    }

    /** Returns a future that completes when the inputs of all merges that finished before the last {@link #flushRows} are deleted. */
    CompletableFuture<Void> waitForDeletions() {
        return CompletableFuture.allOf(pendingDeletions.values().toArray(CompletableFuture<?>[]::new));
    }

    private void deleteAfterRelease(SegmentFile file) {
        CompletableFuture<?> deletion =
                file.released.thenCompose(_ -> scope.submitTask(() -> context.disk.deletePath(file.path)));
        pendingDeletions.put(file.id, deletion);
        deletion.thenRun(() -> pendingDeletions.remove(file.id));
    }

    private Segment openFile(long fileId, Function<SegmentFile, Segment> createSegment) {
        SegmentFile file = new SegmentFile(context.disk, path, fileId, damage -> context.reportDamage(path, damage));
        file.released.thenRun(() -> context.cache.removeFile(file));
        try {
            return createSegment.apply(file);
        } catch (DiskException e) {
            file.releaseReference();
            throw e;
        }
    }

    /** {@code countRemovals} maps the number of written items to that of the ended items in older segments. */
    private Segment writePart(
            SegmentFile file,
            @Nullable Segment prefix,
            Function<ExtentFormat.ItemEncoder, EntryCursor> openSource,
            boolean oldest,
            LongUnaryOperator countRemovals,
            Runnable checkSpace) {
        long previousSizeBytes = prefix == null ? 0 : prefix.getSizeBytes();
        ExtentFormat.ItemEncoder encoder = context.format.createEncoder(layers.getSegments());
        SegmentWriter writer = new SegmentWriter(context.format, encoder, file, previousSizeBytes, () -> {
            scope.checkUsable();
            checkSpace.run();
        });
        EntryCursor source = openSource.apply(encoder);
        long itemCount = 0;

        for (source.seek(new byte[0]); source.getKey() != null; ) {
            scope.checkUsable();
            DocumentEntry entry = source.takeEntry();
            itemCount += entry.items.size();
            if (!oldest || !entry.isEmpty()) {
                writer.addEntry(entry);
            }
        }
        SegmentDescriptor descriptor = SegmentDescriptor.newBuilder()
                .setFileId(file.id)
                .setSizeBytes(writer.finishPart())
                .setRemovedCount(oldest ? 0 : Math.max(0, countRemovals.applyAsLong(itemCount)))
                .build();
        context.metrics.segmentWrittenBytes.increment((double) (descriptor.getSizeBytes() - previousSizeBytes));
        return new Segment(context, file, descriptor, prefix);
    }

    private synchronized void installSegment(
            Segment segment, List<Segment> replaced, WriteBatch mutations, boolean includesFrozenBuffer) {
        List<Segment> segments = new ArrayList<>(layers.getSegments());
        segments.add(replaced.isEmpty() ? 0 : segments.indexOf(replaced.getFirst()), segment);
        segments.removeAll(replaced);
        SegmentManifest.Builder manifest = SegmentManifest.newBuilder();
        segments.forEach(listed -> manifest.addSegments(listed.descriptor));
        putManifest(mutations, manifest.build());
        rows.write(mutations);
        layers.replaceSegments(segments, includesFrozenBuffer);
        context.recountDirectoryBytes();
        context.handleNewSegment(segment);
    }
}
