package com.worthwise.protocol.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EncodedDataTest {
    @ParameterizedTest
    @CsvSource({"markdown,30", "html,30", "mime,400", "url,400", "hex,400"})
    void removesNearlyAllDataFromTheChunksOfAPage(String format, int maxRemainingDataBytes) {
        for (int seed = 0; seed < 50; seed++) {
            byte[] data = new byte[30_000 + seed];
            new SplittableRandom(seed).nextBytes(data);
            String template = switch (format) {
                case "markdown" -> "Before ![flow](data:image/png;base64,%s) after";
                case "html" -> "Before <img src=\"data:image/png;base64,%s\"> after";
                default -> "Before\n%s\nafter";
            };
            String encoded = switch (format) {
                case "mime" -> Base64.getMimeEncoder().encodeToString(data);
                case "url" -> Base64.getUrlEncoder().encodeToString(data);
                case "hex" -> HexFormat.of().formatHex(data);
                default -> Base64.getEncoder().encodeToString(data);
            };
            ByteString page = ByteString.copyFromUtf8(template.replace("%s", encoded));
            ChunkList chunks = Chunker.splitText(page.toByteArray());
            String remainder = IntStream.range(0, chunks.getChunkCount())
                    .mapToObj(index ->
                            page.substring(chunks.getStartByte(index)).substring(0, chunks.getLengthBytes(index)))
                    .map(chunk -> EncodedData.removeData(chunk).toStringUtf8())
                    .collect(Collectors.joining());

            assertThat(remainder)
                    .as("seed=%d", seed)
                    .startsWith("Before")
                    .endsWith("after")
                    .hasSizeLessThan(template.length() + maxRemainingDataBytes);
        }
    }

    @Test
    void keepsHashesKeysPathsAndSequences() {
        byte[] hash = new byte[64];
        new SplittableRandom(1).nextBytes(hash);
        for (String text : List.of(
                HexFormat.of().formatHex(hash),
                (HexFormat.of().formatHex(hash, 0, 32) + "\n").repeat(10),
                (Base64.getEncoder().encodeToString(hash) + "\n").repeat(10),
                "src/main/java/com/example/billing/InvoiceReconciliationServiceFactory\n".repeat(10),
                "CONFIG_ENABLE_THE_VERY_LONG_OPTION_OF_THE_SECOND_NETWORK_DRIVER_2\n".repeat(10),
                "/prod/payments/api/PRIMARY_DATABASE_CONNECTION_POOL_MAX_IDLE_TIMEOUT\n".repeat(4),
                "HR/EMEA/FY2024/Q1/ACME/EMEA/HR/BudgetPlan/FY2024/Q1_FINAL_DraftV2\n".repeat(4),
                "AWS_SECRET_ACCESS_KEY_for_prod's rotation",
                "ACGT".repeat(100),
                "-".repeat(300),
                "東京".repeat(100),
                "")) {
            assertThat(EncodedData.removeData(ByteString.copyFromUtf8(text)).toStringUtf8())
                    .isEqualTo(text);
        }
    }
}
