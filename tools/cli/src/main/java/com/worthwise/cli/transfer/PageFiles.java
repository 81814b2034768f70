package com.worthwise.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.TextInput;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;

/** Turns the files of a directory or an archive into records. A path is relative to that, with slashes. */
final class PageFiles {
    private static final Pattern PAGE_EXTENSION = Pattern.compile("\\.(md|markdown|txt)$", Pattern.CASE_INSENSITIVE);
    /** Dot files, and what macOS, Windows and Synology put beside a user's files. */
    private static final Pattern HIDDEN_PATH = Pattern.compile(
            "(^|/)(\\.|(__MACOSX|\\$RECYCLE\\.BIN|System Volume Information|@eaDir|#recycle)(/|$))",
            Pattern.CASE_INSENSITIVE);

    /** Notion names this directory anew in each export. */
    private static final Pattern EXPORT_ROOT = Pattern.compile("^Export-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}/");

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
    /** The bytes of a long path that its ID keeps before, and again after, the hash. */
    private static final int KEPT_PATH_BYTES = 110;

    /** Each equivalent path costs a probe, so the directories above the last five accented names share one form. */
    private static final int MAX_SUFFIX_COUNT = 32;

    private final String workspaceId;
    private final Charset encoding;
    private final String idPrefix;
    private final Map<String, ReadPage> pagesByNormalizedPath = new HashMap<>();

    private record ReadPage(String location, String path, ChunkHash textHash) {}

    PageFiles(String workspaceId, Charset encoding, String idPrefix) {
        this.idPrefix = idPrefix;
        this.workspaceId = workspaceId;
        this.encoding = encoding;
    }

    static boolean hasPageExtension(String path) {
        return PAGE_EXTENSION.matcher(path).find();
    }

    static boolean isHidden(String path) {
        return HIDDEN_PATH.matcher(path).find();
    }

    static boolean isPage(String path) {
        return hasPageExtension(path) && !isHidden(path);
    }

    /** Returns the record of a page, or nothing after reporting why the file could not be read. */
    Optional<ImportRecord> readFile(
            String location, String path, long sizeBytes, IOSupplier<InputStream> content, ImportReport report) {
        try (InputStream input = content.get()) {
            String text = TextInput.readPage(input, encoding);
            RecordFiles.requireNoRecords(path, text);
            String pagePath = EXPORT_ROOT.matcher(path).replaceFirst("");
            requireUniquePath(location, pagePath, text);
            List<String> equivalentIds = new ArrayList<>(listEquivalentIds(idPrefix + pagePath));
            if (!pagePath.equals(path)) {
                // Earlier releases kept the directory in the ID.
                equivalentIds.add(createDocumentId(idPrefix + path));
            }
            DocumentWrite fields = DocumentWrite.ofText(text)
                    .withTitle(PageTitles.findTitle(text, path.substring(path.lastIndexOf('/') + 1)));
            return Optional.of(new ImportRecord.OfDocument(
                    location,
                    sizeBytes,
                    workspaceId,
                    DocumentRecord.ofFields(createDocumentId(idPrefix + pagePath), fields),
                    equivalentIds,
                    ImportRecord.Origin.FILE));
        } catch (IOException e) {
            report.recordFailure(location, TerminalText.describeFileError(e));
        } catch (IllegalArgumentException e) {
            report.recordFailure(location, String.valueOf(e.getMessage()));
        }
        return Optional.empty();
    }

    /** An archive, or its parts, can have one path twice. An exact copy replaces nothing. */
    private void requireUniquePath(String location, String path, String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        ReadPage page = new ReadPage(location, path, ChunkHash.hashText(utf8, 0, utf8.length));
        ReadPage earlier = pagesByNormalizedPath.putIfAbsent(Normalizer.normalize(path, Form.NFC), page);
        if (earlier != null
                && !(earlier.path().equals(path) && earlier.textHash().equals(page.textHash()))) {
            throw new IllegalArgumentException("not imported, because it would replace " + earlier.location()
                    + ", which has the same path"
                    + (earlier.path().equals(path) ? "" : " in another Unicode normal form") + "; rename one of them");
        }
    }

    /** macOS decomposes accented letters in names, and other systems compose them. Each name of a path can differ. */
    private static List<String> listEquivalentIds(String path) {
        List<String> suffixes = List.of("");
        for (int endIndex = path.length(); endIndex > 0; ) {
            int startIndex = suffixes.size() < MAX_SUFFIX_COUNT ? Math.max(0, path.lastIndexOf('/', endIndex - 1)) : 0;
            String name = path.substring(startIndex, endIndex);
            List<String> shorterSuffixes = suffixes;
            suffixes = Stream.of(Form.NFC, Form.NFD)
                    .map(form -> Normalizer.normalize(name, form))
                    .distinct()
                    .flatMap(normalized -> shorterSuffixes.stream().map(normalized::concat))
                    .toList();
            endIndex = startIndex;
        }
        return suffixes.stream()
                .filter(equivalent -> !equivalent.equals(path))
                .map(PageFiles::createDocumentId)
                .toList();
    }

    /** Returns {@code path} if it is a valid ID, and otherwise its start, its hash and its end. */
    private static String createDocumentId(String path) {
        byte[] bytes = path.getBytes(UTF_8);
        if (bytes.length <= Keys.MAX_ID_BYTES
                && !CONTROL_CHARACTER.matcher(path).find()) {
            return path;
        }
        byte[] printable = CONTROL_CHARACTER.matcher(path).replaceAll(" ").getBytes(UTF_8);
        int startLength = findCharacterStart(printable, Math.min(KEPT_PATH_BYTES, printable.length / 2));
        int endOffset = findCharacterStart(printable, Math.max(startLength, printable.length - KEPT_PATH_BYTES + 1));
        return new String(printable, 0, startLength, UTF_8) + "~" + ChunkHash.hashText(bytes, 0, bytes.length) + "~"
                + new String(printable, endOffset, printable.length - endOffset, UTF_8);
    }

    private static int findCharacterStart(byte[] utf8, int offset) {
        return (utf8[offset] & 0xC0) == 0x80 ? findCharacterStart(utf8, offset - 1) : offset;
    }
}
