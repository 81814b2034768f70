import com.worthwise.protocol.*;
import com.worthwise.runtime.SystemClock;
import com.worthwise.testkit.workload.*;

/** Compares three encodings of an edit on the reference workload. Run it with the class path of the product. */
interface Encoding {
    /** Returns the bytes that the log would carry for this revision of the page. */
    int encodePage(byte[] text, ChunkList chunks);

    int getStoredBytes();
}

static byte[] copyChunk(byte[] text, ChunkList chunks, int index) {
    return Arrays.copyOfRange(text, chunks.getStartByte(index), chunks.getStartByte(index) + chunks.getLengthBytes(index));
}

static final class WholePage implements Encoding {
    int storedBytes;

    public int encodePage(byte[] text, ChunkList chunks) {
        return storedBytes = PageText.compressText(text).size();
    }

    public int getStoredBytes() {
        return storedBytes;
    }
}

static final class SeparateChunks implements Encoding {
    Map<ChunkHash, Integer> sizes = Map.of();

    public int encodePage(byte[] text, ChunkList chunks) {
        Map<ChunkHash, Integer> nextSizes = new HashMap<>();
        int loggedBytes = 0;
        for (int index = 0; index < chunks.getChunkCount(); index++) {
            Integer size = sizes.get(chunks.getHash(index));
            if (size == null) {
                size = PageText.compressText(copyChunk(text, chunks, index)).size();
                loggedBytes += size;
            }
            nextSizes.put(chunks.getHash(index), size);
        }
        sizes = nextSizes;
        return loggedBytes;
    }

    public int getStoredBytes() {
        return sizes.values().stream().mapToInt(size -> size).sum();
    }
}

/** A whole page, and one patch with every chunk that it lacks. A patch above 30% of the text makes a new base. */
static final class BaseAndPatch implements Encoding {
    Set<ChunkHash> baseHashes = Set.of();
    int baseBytes;
    int patchBytes;

    public int encodePage(byte[] text, ChunkList chunks) {
        ByteArrayOutputStream patch = new ByteArrayOutputStream();
        for (int index = 0; index < chunks.getChunkCount(); index++) {
            if (!baseHashes.contains(chunks.getHash(index))) {
                patch.writeBytes(copyChunk(text, chunks, index));
            }
        }
        if (patch.size() <= 0.3 * text.length) {
            return patchBytes = PageText.compressText(patch.toByteArray()).size();
        }
        baseHashes = chunks.collectHashes();
        patchBytes = 0;
        return baseBytes = PageText.compressText(text).size();
    }

    public int getStoredBytes() {
        return baseBytes + patchBytes;
    }
}

void measureEncoding(Supplier<Encoding> factory) {
    Corpus corpus = new Corpus(CorpusShape.createReference(1, "prototype", 400_000));
    Map<PageId, Encoding> pages = new HashMap<>();
    for (int index = 0; index < corpus.getTotalPageCount(); index++) {
        Page page = corpus.createPage(index);
        byte[] text = page.createText();
        pages.computeIfAbsent(page.getId(), _ -> factory.get()).encodePage(text, Chunker.splitText(text));
    }
    Workload workload = new Workload(
            new PageStates(corpus, new SystemClock()), TrafficShape.REFERENCE, Worker.SINGLE, 8, Duration.ofSeconds(10), violation -> { throw new AssertionError(violation); });
    SplittableRandom random = new SplittableRandom(1);
    int editCount = 3 * corpus.getTotalPageCount();
    long loggedBytes = 0;
    long nanos = 0;
    for (int version = 1; version <= editCount; version++) {
        Edit edit = workload.createEdit(random);
        if (edit.kind() == EditKind.DELETE) {
            pages.remove(edit.page().getId());
        } else if (edit.text() != null) {
            ChunkList chunks = Chunker.splitText(edit.text());
            Encoding encoding = pages.computeIfAbsent(edit.page().getId(), _ -> factory.get());
            nanos -= System.nanoTime();
            loggedBytes += encoding.encodePage(edit.text(), chunks);
            nanos += System.nanoTime();
        }
        workload.completeEdit(edit, new WriteOutcome.Acked(version));
        workload.releasePage(edit);
    }
    IO.println("%s: %.1f us and %d bytes for an edit, %d stored bytes for a page".formatted(
            factory.get().getClass().getSimpleName(), nanos / 1e3 / editCount, loggedBytes / editCount,
            pages.values().stream().mapToLong(Encoding::getStoredBytes).sum() / pages.size()));
}

void main() {
    for (int round = 0; round < 3; round++) {
        List.<Supplier<Encoding>>of(WholePage::new, SeparateChunks::new, BaseAndPatch::new).forEach(this::measureEncoding);
    }
}
