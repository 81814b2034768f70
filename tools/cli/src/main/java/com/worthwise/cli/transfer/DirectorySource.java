package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.TerminalText;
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

/** The {@code .md} and {@code .txt} files under a directory, or one such file. Links to directories are not followed. */
final class DirectorySource implements ImportSource {
    private final Path root;
    private final PageFiles pages;

    DirectorySource(Path root, Charset encoding, String workspaceId, String idPrefix) throws IOException {
        this.root = Files.isDirectory(root) && Files.isSymbolicLink(root) ? root.toRealPath() : root;
        pages = new PageFiles(workspaceId, encoding, idPrefix);
    }

    @Override
    public long measureInput() throws IOException {
        AtomicLong sizeBytes = new AtomicLong();
        // readRecords reports the paths that cannot be read.
        walkFiles(file -> sizeBytes.addAndGet(isPage(file) ? file.toFile().length() : 0), (_, _) -> {});
        return sizeBytes.get();
    }

    @Override
    public void readRecords(Consumer<ImportRecord> uploader, ImportReport report) throws IOException {
        walkFiles(
                file -> {
                    if (isPage(file)) {
                        Path path = file.equals(root) ? file.getFileName() : root.relativize(file);
                        pages.readFile(
                                        file.toString(),
                                        path.toString(),
                                        file.toFile().length(),
                                        () -> openFile(file, path),
                                        report)
                                .ifPresent(uploader);
                    } else {
                        report.recordSkip(file.toString(), isHidden(file));
                    }
                },
                (path, error) -> report.recordFailure(path.toString(), TerminalText.describeFileError(error)));
    }

    private boolean isPage(Path file) {
        return PageFiles.hasPageExtension(file.toString()) && !isHidden(file) && !Files.isDirectory(file);
    }

    private boolean isHidden(Path path) {
        return PageFiles.isHidden(root.relativize(path).toString());
    }

    private static InputStream openFile(Path file, Path relativePath) throws IOException {
        if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
            throw new IllegalArgumentException("not a regular file");
        }
        // Two names with undecodable bytes could otherwise become one document ID.
        if (!Path.of(relativePath.toString()).equals(relativePath)) {
            throw new IllegalArgumentException("the file name is not valid UTF-8; rename the file");
        }
        return Files.newInputStream(file);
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
