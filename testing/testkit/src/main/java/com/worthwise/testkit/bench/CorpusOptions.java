package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.FilterShape;
import com.worthwise.testkit.workload.IdStyle;
import com.worthwise.testkit.workload.TextStyle;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that determine the loaded pages. */
final class CorpusOptions {
    private static final Map<String, Long> CHUNK_COUNTS =
            Map.of("small", 2_000_000L, "medium", 8_000_000L, "large", 250_000_000L);
    private static final CorpusShape REFERENCE = CorpusShape.createReference(1, "bench", 1);

    @Option(
            names = "--size",
            paramLabel = "SIZE",
            description = "small (2 million chunks), medium (8 million), large (250 million), or a chunk count.")
    private String size = "small";

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the pages and the traffic.")
    private long seed = REFERENCE.seed();

    @Option(names = "--workspace-prefix", paramLabel = "TEXT", description = "Start of every workspace ID.")
    private String workspacePrefix = REFERENCE.workspacePrefix();

    @Option(names = "--workspace-chunks", paramLabel = "N", description = "Mean size of a workspace.")
    private double workspaceMeanChunks = REFERENCE.workspaceMeanChunks();

    @Option(names = "--workspace-sigma", paramLabel = "X", description = "Sigma of the lognormal workspace size.")
    private double workspaceSigma = REFERENCE.workspaceSigma();

    @Option(
            names = "--large-chunk-share",
            paramLabel = "X",
            description = "Share of the chunks in the large workspace.")
    private double largeWorkspaceShare = REFERENCE.largeWorkspaceShare();

    @Option(names = "--page-bytes", paramLabel = "N", description = "Median size of a page.")
    private int pageMedianBytes = REFERENCE.pageMedianBytes();

    @Option(names = "--page-sigma", paramLabel = "X", description = "Sigma of the lognormal page size.")
    private double pageSigma = REFERENCE.pageSigma();

    @Option(names = "--paragraph-bytes", paramLabel = "N", description = "Mean size of a paragraph.")
    private int paragraphMeanBytes = REFERENCE.paragraphMeanBytes();

    @Option(names = "--restricted-share", paramLabel = "X", description = "Share of the pages that have readers.")
    private double restrictedShare = REFERENCE.restrictedShare();

    @Option(names = "--readers", paramLabel = "N", description = "Readers of such a page.")
    private int readerCount = REFERENCE.readerCount();

    @Option(names = "--users", paramLabel = "N", description = "Users of a workspace.")
    private int userCount = REFERENCE.userCount();

    @Option(
            names = "--filter-shape",
            paramLabel = "NAME",
            description =
                    "Readers, attributes and filters: reference, many-principals, reader-lists, guest, own-topics, other-topics, unique-value, range or revocation.")
    private String filterShape = "reference";

    @Option(
            names = "--text",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "STYLE",
            description =
                    "reference, prose with long words and identifiers, short with half of the words, or narrow with three in a paragraph. Production: prose.")
    private @Nullable TextStyle textStyle;

    @Option(
            names = "--ids",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "STYLE",
            description = "reference, or uuid for workspaces, documents and principals. Production: uuid.")
    private @Nullable IdStyle idStyle;

    CorpusShape createShape(Profile profile) {
        Long chunkCount = size.matches("\\d{1,12}") ? Long.valueOf(size) : CHUNK_COUNTS.get(size);
        if (chunkCount == null) {
            throw new IllegalArgumentException("--size=" + size + " must be small, medium, large or a chunk count");
        }
        return new CorpusShape(
                seed,
                workspacePrefix,
                chunkCount,
                workspaceMeanChunks,
                workspaceSigma,
                largeWorkspaceShare,
                pageMedianBytes,
                pageSigma,
                paragraphMeanBytes,
                restrictedShare,
                readerCount,
                userCount,
                FilterShape.parseName(filterShape),
                Objects.requireNonNullElse(textStyle, profile.textStyle),
                Objects.requireNonNullElse(idStyle, profile.idStyle));
    }
}
