package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.SearchVectorsRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Search requests, and the float32 score that their results are compared with. */
final class TestRequests {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;

    private TestRequests() {}

    static SearchVectorsRequest.Builder createSearch(ByteString workspaceKey, float[] query, int candidateCount) {
        ByteBuffer bytes = ByteBuffer.allocate(query.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asFloatBuffer().put(query);
        return SearchVectorsRequest.newBuilder()
                .setWorkspaceKey(workspaceKey)
                .setQueryVector(ByteString.copyFrom(bytes))
                .setCandidateCount(candidateCount)
                .setFilter(DocumentFilter.newBuilder().addPrincipals("*"));
    }

    /** The length of the vectors must be a multiple of 64. */
    static float computeInnerProduct(float[] left, float[] right) {
        FloatVector sum = FloatVector.zero(FLOATS);
        for (int index = 0; index < left.length; index += FLOATS.length()) {
            sum = FloatVector.fromArray(FLOATS, left, index)
                    .mul(FloatVector.fromArray(FLOATS, right, index))
                    .add(sum);
        }
        return sum.reduceLanes(VectorOperators.ADD);
    }
}
