package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.TextInput;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code .md} and {@code .txt} files under a directory, or one such file. Links to directories are not followed. */
final class DirectorySource implements ImportSource {
    private static final Pattern PAGE_EXTENSION = Pattern.compile("\\.(md|txt)$", Pattern.CASE_INSENSITIVE);
    /** Dot files, and what macOS, Windows and Synology put beside a user's files. */
    private static final Pattern HIDDEN_PATH = Pattern.compile(
            "(^|/)(\\.|(__MACOSX|\\$RECYCLE\\.BIN|System Volume Information|@eaDir|#recycle)(/|$))",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern LEADING_HEADING = Pattern.compile(
            "\\A(?:---\\R(?s:.{0,4000}?)\\R---\\R)?\\s*+#[ \\t]++(.{1,500}?)(?:[ \\t]+#+)?[ \\t]*(?:\\R|\\z)");

    private final Path root;
    private final Charset encoding;
    private final String workspaceId;

    DirectorySource(Path root, Charset encoding, String workspaceId) throws IOException {
        this.workspaceId = workspaceId;
        this.root = Files.isDirectory(root) && Files.isSymbolicLink(root) ? root.toRealPath() : root;
        this.encoding = encoding;
    }

    static boolean isPageName(Path file) {
        return PAGE_EXTENSION.matcher(file.toString()).find();
    }

    @Override
    public long measureInput() throws IOException {
        AtomicLong sizeBytes = new AtomicLong();
        // readRecords reports the paths that cannot be read.
        walkFiles(
                file -> sizeBytes.addAndGet(
                        isPageName(file) && !isHidden(file) ? file.toFile().length() : 0),
                (_, _) -> {});
        return sizeBytes.get();
    }

    @Override
    public void readRecords(Consumer<ImportRecord> uploader, ImportReport report) throws IOException {
        walkFiles(
                file -> {
                    if (isHidden(file) || !isPageName(file) || Files.isDirectory(file)) {
                        report.recordSkip(file.toString(), isHidden(file));
                        return;
                    }
                    try {
                        uploader.accept(readFile(file));
                    } catch (IOException e) {
                        report.recordFailure(file.toString(), TerminalText.describeFileError(e));
                    } catch (IllegalArgumentException e) {
                        report.recordFailure(file.toString(), String.valueOf(e.getMessage()));
                    }
                },
                (path, error) -> report.recordFailure(path.toString(), TerminalText.describeFileError(error)));
    }

    private boolean isHidden(Path path) {
        return HIDDEN_PATH.matcher(root.relativize(path).toString()).find();
    }

    private ImportRecord readFile(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        if (!attributes.isRegularFile()) {
            throw new IllegalArgumentException("not a regular file");
        }
        Path relativePath = file.equals(root) ? file.getFileName() : root.relativize(file);
        // Two names with undecodable bytes could otherwise become one document ID.
        if (!Path.of(relativePath.toString()).equals(relativePath)) {
            throw new IllegalArgumentException("the file name is not valid UTF-8; rename the file");
        }
        try (InputStream input = Files.newInputStream(file)) {
            String text = TextInput.readPage(input, encoding);
            Matcher heading = LEADING_HEADING.matcher(text);
            String title = heading.lookingAt()
                    ? heading.group(1)
                    : PAGE_EXTENSION.matcher(file.getFileName().toString()).replaceFirst("");
            return new ImportRecord.OfDocument(
                    file.toString(),
                    attributes.size(),
                    workspaceId,
                    DocumentRecord.ofFields(
                            relativePath.toString(), DocumentWrite.ofText(text).withTitle(title)));
        }
    }

    private void walkFiles(Consumer<Path> fileHandler, BiConsumer<Path, IOException> errorHandler) throws IOException {
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                fileHandler.accept(file);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException error) {
                if (isHidden(path)) {
                    fileHandler.accept(path);
                } else {
                    errorHandler.accept(path, error);
                }
                return FileVisitResult.CONTINUE;
            }
        });
    }
}
