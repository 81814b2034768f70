package com.worthwise.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.benchmarks.PageChange.Chunk;
import com.worthwise.runtime.SystemClock;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.EditKind;
import com.worthwise.testkit.workload.PageId;
import com.worthwise.testkit.workload.PageStates;
import com.worthwise.testkit.workload.TrafficShape;
import com.worthwise.testkit.workload.Worker;
import com.worthwise.testkit.workload.Workload;
import com.worthwise.testkit.workload.WriteOutcome;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerEncodingTest {
    private static final Corpus CORPUS = new Corpus(CorpusShape.createReference(1, "test", 2000));

    @Test
    void changedRowsKeepEachPageComplete() {
        Set<Chunk> rows = new HashSet<>();
        for (int pageIndex = 0; pageIndex < CORPUS.getTotalPageCount(); pageIndex++) {
            rows.addAll(PageChange.fromEdit(Workload.createLoad(CORPUS.createPage(pageIndex)), 1)
                    .addedChunks());
        }
        Workload workload = new Workload(
                new PageStates(CORPUS, new SystemClock()),
                TrafficShape.REFERENCE,
                Worker.SINGLE,
                8,
                Duration.ofSeconds(10),
                violation -> {
                    throw new AssertionError(violation);
                });
        SplittableRandom random = new SplittableRandom(1);
        for (long version = 2; version < 500; version++) {
            Edit edit = workload.createEdit(random);
            PageChange change = PageChange.fromEdit(edit, version);
            assertThat(change.removedChunks()).allMatch(rows::remove);
            assertThat(change.addedChunks()).allMatch(rows::add);
            if (edit.kind() == EditKind.PATCH || edit.kind() == EditKind.SAVE_UNCHANGED) {
                assertThat(change.addedChunks()).isEmpty();
            }

            String text = new String(edit.page().createText(), StandardCharsets.UTF_8);
            assertThat(rows.stream().filter(row -> row.pageId().equals(change.getPageId())))
                    .hasSize(edit.kind() == EditKind.DELETE ? 0 : edit.getChunkCount())
                    .allMatch(
                            row -> text.startsWith(row.text(), ChunkLayout.findStartByte(change.layout(), row.hash())));
            workload.completeEdit(edit, new WriteOutcome.Acked(version));
            workload.releasePage(edit);
        }
    }

    @Test
    void indexesOnlyLargeWorkspaces() {
        assertThat(PeerSetup.findLargeWorkspaces(CORPUS, 250)).contains(0).hasSizeLessThan(5);
        assertThat(PeerSetup.findLargeWorkspaces(CORPUS, 2000)).isEmpty();
    }

    @Test
    void decodesDocumentKey() {
        PageId id = new PageId(3, 70_000, 9);

        assertThat(PageChange.decodeDocumentKey(3, PageChange.encodeDocumentKey(id)))
                .isEqualTo(id);
    }

    @Test
    void encodesHalfVectorArrayInBinaryFormat() {
        HalfVectors array = HalfVectors.encodeArray(List.of(new float[] {1, -2}), 0xABCD);
        byte[] bytes = new byte[array.lengthInBytes()];
        array.toBytes(bytes, 0);

        assertThat(HexFormat.of().formatHex(bytes))
                .isEqualTo("00000001 00000000 0000abcd 00000001 00000001 00000008 00020000 3c00c000".replace(" ", ""));
    }

    @Test
    void quantizesToFullByteRange() {
        assertThat(OpenSearchRequests.quantizeVector(new float[] {0.1f, -0.4f, 0}))
                .containsExactly(32, -127, 0);
    }
}
