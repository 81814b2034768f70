package com.worthwise.testkit.bench;

import com.worthwise.client.Json;
import com.worthwise.runtime.SystemClock;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.PageStates;
import com.worthwise.testkit.workload.Worker;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UTFDataFormatException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * What one worker knows about a loaded cluster, which a state file carries to a later invocation.
 *
 * @param runCount the number of runs so far, which makes each run's requests differ
 * @param editCount the number of this worker's acked edits since the load
 */
public record LoadedCorpus(PageStates pages, Worker worker, LoadResult load, int runCount, long editCount) {
    private static final String FORMAT = "worthwise-bench-state-2";
    private static final String INVALIDATED = "worthwise-bench-state-invalidated";

    private record Header(CorpusShape shape, Worker worker, LoadResult load, int runCount, long editCount) {}

    static LoadedCorpus readFrom(Path file) throws IOException {
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            String format = input.readUTF();
            if (!format.equals(FORMAT)) {
                throw new BenchmarkException(
                        format.equals(INVALIDATED)
                                ? file + " belongs to a run that did not finish, so the cluster's pages are unknown;"
                                        + " delete it, and load into a new cluster or with another --workspace-prefix"
                                : file + " is not a benchmark state file of this release");
            }
            Header header = Json.MAPPER.readValue(input.readUTF(), Header.class);
            PageStates pages = PageStates.readFrom(input, new Corpus(header.shape), new SystemClock());
            return new LoadedCorpus(pages, header.worker, header.load, header.runCount, header.editCount);
        } catch (EOFException | UTFDataFormatException e) {
            throw new BenchmarkException(file + " is truncated or is not a benchmark state file", e);
        }
    }

    /** Call it before a run: if the run is interrupted, the saved state would cause false violations. */
    static void invalidateFile(Path file) throws IOException {
        try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
            output.writeUTF(INVALIDATED);
        }
    }

    void writeTo(Path file) throws IOException {
        Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
        try (DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporary)))) {
            output.writeUTF(FORMAT);
            output.writeUTF(Json.MAPPER.writeValueAsString(
                    new Header(pages.getCorpus().getShape(), worker, load, runCount, editCount)));
            pages.writeTo(output);
        }
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    }

    LoadedCorpus countRun() {
        return new LoadedCorpus(pages, worker, load, runCount + 1, editCount);
    }

    LoadedCorpus countEdits(long count) {
        return new LoadedCorpus(pages, worker, load, runCount, editCount + count);
    }
}
