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
        byte[] input = new byte[inputBytes];
        new Random(1).nextBytes(input);
        try (PipeSpool spool = new PipeSpool(new ByteArrayInputStream(input))) {
            spool.copyPipe(directory, maxBytes);

            assertThat(directory).isEmptyDirectory();
            assertThat(spool.openCopy().readAllBytes()).isEqualTo(Arrays.copyOf(input, copiedBytes));
            assertThat(spool.openWholeInput().readAllBytes()).isEqualTo(input);
        }
    }
}
