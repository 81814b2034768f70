package com.worthwise.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PipeSpoolTest {
    @ParameterizedTest
    @CsvSource({
        "0,9,0",
        "10,0,0",
        "65536,65536,65536",
        "200000,200000,200000",
        "200000,70000,65536",
        "70000,69999,65536"
    })
    void returnsTheWholeInputWhateverFitsTheCopy(int inputBytes, int maxBytes, int copiedBytes, @TempDir Path directory)
            throws IOException {
        byte[] input = createInput(inputBytes);
        try (PipeSpool spool = new PipeSpool(new ByteArrayInputStream(input))) {
            spool.copyPipe(directory, maxBytes);

            assertThat(directory).isEmptyDirectory();
            assertThat(spool.openCopy().readAllBytes()).isEqualTo(Arrays.copyOf(input, copiedBytes));
            assertThat(spool.isCopyComplete()).isEqualTo(copiedBytes == inputBytes);
            assertThat(spool.openWholeInput().readAllBytes()).isEqualTo(input);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 65_536, 70_000})
    void returnsAPrefixAndThenTheWholeInputWithoutADirectory(int inputBytes, @TempDir Path directory)
            throws IOException {
        byte[] input = createInput(inputBytes);
        try (PipeSpool spool = new PipeSpool(new ByteArrayInputStream(input))) {
            spool.copyPipe(directory.resolve("absent"), Long.MAX_VALUE);

            assertThat(spool.isCopyComplete()).isFalse();
            assertThat(spool.openPrefix().readAllBytes()).isEqualTo(Arrays.copyOf(input, Math.min(inputBytes, 65_536)));
            assertThat(spool.openWholeInput().readAllBytes()).isEqualTo(input);
        }
    }

    private static byte[] createInput(int inputBytes) {
        byte[] input = new byte[inputBytes];
        new Random(1).nextBytes(input);
        return input;
    }
}
