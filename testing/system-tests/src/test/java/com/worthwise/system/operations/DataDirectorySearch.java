package com.worthwise.system.operations;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Searches the files of a running node, and every Zstandard frame in them, without knowing their formats. */
public final class DataDirectorySearch {
    private static final String FRAME_MAGIC =
            new String(HexFormat.of().parseHex("28b52ffd"), StandardCharsets.ISO_8859_1);
    private static final int MAX_FRAME_BYTES = 128 << 10;

    private DataDirectorySearch() {}

    /** Returns, for each match of {@code pattern}, the files under {@code directory} that hold it. */
    static Map<String, Set<Path>> findMatches(Path directory, Pattern pattern) {
        Map<String, Set<Path>> filesByMatch = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                pattern.matcher(decodeContent(Files.readAllBytes(file)))
                        .results()
                        .forEach(match -> filesByMatch
                                .computeIfAbsent(match.group(), _ -> new TreeSet<>())
                                .add(file));
            }
            return filesByMatch;
        } catch (IOException | UncheckedIOException e) {
            if (e instanceof NoSuchFileException || e.getCause() instanceof NoSuchFileException) {
                // The content of the deleted file can have moved to one that was not listed.
                return findMatches(directory, pattern);
            }
            throw new IllegalStateException("cannot search directory=" + directory, e);
        }
    }

    /** Returns {@code bytes}, followed by the content of each Zstandard frame in them. */
    public static String decodeContent(byte[] bytes) {
        String rawContent = new String(bytes, StandardCharsets.ISO_8859_1);
        StringBuilder content = new StringBuilder(rawContent);
        byte[] block = new byte[MAX_FRAME_BYTES];
        for (int start = rawContent.indexOf(FRAME_MAGIC);
                start >= 0;
                start = rawContent.indexOf(FRAME_MAGIC, start + 1)) {
            try {
                int frameBytes = (int) Zstd.findFrameCompressedSize(bytes, start);
                int length = (int) Zstd.decompressByteArray(block, 0, block.length, bytes, start, frameBytes);
                content.append('\n').append(new String(block, 0, length, StandardCharsets.ISO_8859_1));
            } catch (ZstdException _) {
                // The magic number occurred by chance, or the frame is incomplete.
            }
        }
        return content.toString();
    }
}
