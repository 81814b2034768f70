package com.worthwise.keyword;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Chunker;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PageText;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.MetadataRow;
import org.junit.jupiter.api.Test;

class TextScanTest {
    @Test
    void stopsWithinALongDocument() {
        byte[] text = ("apple ".repeat(110) + "\n\n")
                .repeat(5)
                .concat("pear ".repeat(130) + "\n\n" + "plum ".repeat(130))
                .getBytes(UTF_8);
        KeywordDocument document = new KeywordDocument(
                Keys.createDocumentKey(Keys.createWorkspaceKey("acme"), "page"),
                1,
                MetadataRow.getDefaultInstance(),
                new DocumentText(Chunker.splitText(text), new PageText(PageText.compressText(text)), null));
        TextScan scan = new TextScan(
                QueryTerms.analyzeQuery(ByteString.copyFromUtf8("apple")), DocumentFilter.getDefaultInstance());

        assertThat(scan.addChunks(document, () -> scan.getStatistics().getChunkCount() == 1))
                .isFalse();
        assertThat(scan.getStatistics().getChunkCount()).isOne();
        assertThat(scan.addChunks(document, () -> false)).isTrue();
    }
}
