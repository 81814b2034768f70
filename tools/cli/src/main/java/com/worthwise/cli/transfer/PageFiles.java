package com.worthwise.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.TextInput;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOSupplier;

/** Turns the files of a directory or an archive into records. A path is relative to that, with slashes. */
final class PageFiles {
    private static final Pattern PAGE_EXTENSION = Pattern.compile("\\.(md|markdown|txt)$", Pattern.CASE_INSENSITIVE);
    /** Dot files, and what macOS, Windows and Synology put beside a user's files. */
    private static final Pattern HIDDEN_PATH = Pattern.compile(
            "(^|/)(\\.|(__MACOSX|\\$RECYCLE\\.BIN|System Volume Information|@eaDir|#recycle)(/|$))",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
    /** The bytes of a long path that its ID keeps before, and again after, the hash. */
    private static final int KEPT_PATH_BYTES = 110;

    private final String workspaceId;
    private final Charset encoding;

    PageFiles(String workspaceId, Charset encoding) {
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
            RecordFiles.requireNoRecords(text);
            DocumentWrite fields = DocumentWrite.ofText(text)
                    .withTitle(PageTitles.findTitle(text, path.substring(path.lastIndexOf('/') + 1)));
            return Optional.of(new ImportRecord.OfDocument(
                    location, sizeBytes, workspaceId, DocumentRecord.ofFields(createDocumentId(path), fields)));
        } catch (IOException e) {
            report.recordFailure(location, TerminalText.describeFileError(e));
        } catch (IllegalArgumentException e) {
            report.recordFailure(location, String.valueOf(e.getMessage()));
        }
        return Optional.empty();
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
