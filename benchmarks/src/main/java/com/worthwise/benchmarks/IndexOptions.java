package com.worthwise.benchmarks;

import static com.worthwise.testkit.workload.CorpusShape.requireRange;

import picocli.CommandLine.Option;

/** How a peer searches the workspaces that are too large for an exact scan. The defaults reach a recall of 0.95. */
final class IndexOptions {
    enum PostgresqlIndex {
        /** Scans a table of one-bit codes, and reranks the best rows with their vectors. */
        BINARY,
        /** Off by default: it is faster only below the required recall. See journal/peer-comparison.md. */
        IVFFLAT,
        /** Off by default: its inserts and vacuums cost more than it saves. See journal/peer-comparison.md. */
        HNSW
    }

    @Option(names = "--postgresql-index", paramLabel = "NAME", description = "binary, ivfflat or hnsw.")
    PostgresqlIndex postgresqlIndex = PostgresqlIndex.BINARY;

    @Option(
            names = "--rerank-factor",
            paramLabel = "X",
            description = "The binary index reranks X * top_k^0.5 * chunks^0.25 rows.")
    double rerankFactor = 8.5;

    @Option(names = "--ivf-probes", paramLabel = "N", description = "Lists that IVFFlat scans, out of sqrt(chunks).")
    int ivfProbeCount = 130;

    @Option(
            names = "--hnsw-ef-search",
            paramLabel = "N",
            description = "Length of the HNSW candidate list. PostgreSQL gets at most 1000.")
    int efSearch = 2500;

    void checkRanges() {
        requireRange("--rerank-factor", rerankFactor, 0.01, 1000);
        requireRange("--ivf-probes", ivfProbeCount, 1, 32_768);
        requireRange("--hnsw-ef-search", efSearch, 1, 10_000);
    }
}
