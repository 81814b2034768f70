package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Finds and damages content in the files of real nodes. */
final class FileDamage {
    private FileDamage() {}

    /** Flips a bit in the middle of {@code content}, in each file below {@code directory} that has it. */
    static void flipBit(Path directory, ByteString content) {
        List<Path> files = listFiles(directory).stream()
                .filter(file -> findOffset(file, content) >= 0)
                .toList();
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
                output.seek(findOffset(file, content) + content.size() / 2);
                output.write(content.byteAt(content.size() / 2) ^ 4);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    static int findOffset(Path file, ByteString content) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1)
                    .indexOf(content.toString(StandardCharsets.ISO_8859_1));
        } catch (NoSuchFileException _) {
            return -1;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Uses {@link File}, whose methods tolerate a concurrent deletion. */
    static List<Path> listFiles(Path path) {
        File[] children = path.toFile().listFiles();
        if (children == null) {
            return Files.isRegularFile(path) ? List.of(path) : List.of();
        }
        return Arrays.stream(children)
                .flatMap(child -> listFiles(child.toPath()).stream())
                .toList();
    }
}
