package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodePackerTest {
    @ParameterizedTest
    @CsvSource({"1, true", "64, false", "100, true", "768, true", "768, false", "1536, false"})
    void restoresEveryCode(int dimensions, boolean withPlanes) {
        VectorCodec codec = new VectorCodec(dimensions);
        CodePacker packer = new CodePacker(codec);
        SplittableRandom random = new SplittableRandom(dimensions);
        MemorySegment signPlane = MemorySegment.ofArray(new byte[PlaneEstimator.getSignPlaneBytes(codec, 100)]);
        MemorySegment secondPlane = MemorySegment.ofArray(new byte[PlaneEstimator.getSecondPlaneBytes(codec, 100)]);
        for (int index = 0; index < 100; index++) {
            byte[] code = switch (index % 5) {
                case 0 -> codec.encodeVector(createVector(dimensions, random));
                case 1 -> codec.encodeRefinedVector(createVector(dimensions, random));
                case 2 -> codec.encodeVector(new float[dimensions]);
                default -> new byte[codec.getCodeBytes()];
            };
            if (index % 5 == 4) {
                random.nextBytes(code);
            }
            byte[] packed = new byte[code.length - packer.countSavedBytes(code, 0, withPlanes)];
            packer.packCode(code, 0, withPlanes, packed);

            byte[] restored = new byte[code.length];
            CodePacker unpacker = new CodePacker(codec);
            if (!withPlanes) {
                PlaneEstimator.writePlanes(codec, code, 0, index, signPlane, secondPlane);
                unpacker.copyPlanes(signPlane, secondPlane, index, restored, 0);
            }
            unpacker.unpackCode(packed, 0, withPlanes, restored);

            assertThat(restored).isEqualTo(code);
        }
    }

    private static float[] createVector(int dimensions, SplittableRandom random) {
        float[] vector = new float[dimensions];
        for (int index = 0; index < dimensions; index++) {
            vector[index] = (float) random.nextGaussian();
        }
        return vector;
    }
}
