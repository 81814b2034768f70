package com.worthwise.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteClassifierTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'title': 'a', 'readers': []}        | RESTRICTION
            {'title': 'readers'}                 | UPDATE
            {'attributes': {'readers': ['a']}}   | UPDATE
            {'readers': null}                    | UPDATE
            {'title':                            | UPDATE
            []                                   | UPDATE
            ""                                   | UPDATE
            """)
    void patchIsARestrictionIfItHasReaders(String body, RequestKind expected) {
        assertThat(WriteClassifier.classifyPatch(encodeBody(body))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'op': 'delete'}, {'document_id': 'a', 'op': 'delete'}       | DELETE
            {'op': 'restrict', 'readers': []}, {'op': 'delete'}          | RESTRICTION
            {'op': 'delete'}, {'readers': ['a'], 'op': 'patch'}          | RESTRICTION
            {'op': 'put', 'readers': []}, {'op': 'delete'}               | BATCH
            {'op': 'delete'}, {'op': 'patch', 'title': 'a'}              | BATCH
            {'op': 'delete'}, 1, {'op': 'put'}                           | BATCH
            {'op': {'op': 'delete'}}                                     | BATCH
            {'op':                                                       | BATCH
            """)
    void batchRevokesAccessIfEachOperationDoes(String operations, RequestKind expected) {
        assertThat(WriteClassifier.classifyBatch(encodeBody("{'operations': [" + operations + "]}")))
                .isEqualTo(expected);
    }

    private static byte[] encodeBody(String body) {
        return body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
