package com.worthwise.cli.terminal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Finds command-line arguments in which the JVM has replaced undecodable bytes with U+FFFD. */
public final class ArgumentEncoding {
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private ArgumentEncoding() {}

    /** Returns the index of the first argument with a U+FFFD that the caller is not known to have given. */
    public static OptionalInt findMalformedIndex(String[] arguments) {
        return IntStream.range(0, arguments.length)
                .filter(index ->
                        arguments[index].indexOf(REPLACEMENT_CHARACTER) >= 0 && !hasOriginalBytes(arguments, index))
                .findFirst();
    }

    /** Only Linux shows the original bytes. They let a command address an ID that really has U+FFFD. */
    private static boolean hasOriginalBytes(String[] arguments, int index) {
        try {
            // Each argument ends with NUL, so the last element is empty.
            String[] original =
                    Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1).split("\0", -1);
            int originalIndex = original.length - 1 - arguments.length + index;
            return originalIndex >= 0
                    && original[originalIndex].equals(new String(arguments[index].getBytes(UTF_8), ISO_8859_1));
        } catch (IOException _) {
            return false;
        }
    }
}
