package com.worthwise.vector.embedding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentVectorsTest {
    /** The hashes differ only in their low halves in pairs, so their entries compete for one slot. */
    @Test
    void returnsOnlyTheCodeOfTheSameWorkspaceAndHash() {
        SplittableRandom random = new SplittableRandom(1);
        RecentVectors cache = new RecentVectors(() -> 4000);
        Map<List<Object>, ByteString> expectedCodes = new HashMap<>();
        int hitCount = 0;
        for (int step = 0; step < 20_000; step++) {
            ByteString workspaceKey = Keys.createWorkspaceKey("w".repeat(random.nextInt(1, 4)));
            ChunkHash hash = new ChunkHash(random.nextInt(8), random.nextInt(2));
            ByteString found = cache.findCode(workspaceKey, hash);
            byte[] code = new byte[random.nextBoolean() ? 100 : 130];
            random.nextBytes(code);
            ByteString expected = expectedCodes.put(List.of(workspaceKey, hash), ByteString.copyFrom(code));

            cache.putCode(workspaceKey, hash, ByteString.copyFrom(code));

            // The comparison follows the put, which reuses arrays.
            assertThat(found).isIn(null, expected);
            assertThat(cache.findCode(workspaceKey, hash)).isEqualTo(ByteString.copyFrom(code));
            hitCount += found == null ? 0 : 1;
        }
        assertThat(hitCount).isBetween(5_000, 10_000);
    }
}
