package com.worthwise.embedder;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;

/**
 * A JSON body whose base64 vectors, which are nearly all of its bytes, were decoded by the JDK's vectorized decoder.
 * The JSON parser takes longer merely to skip them.
 *
 * @param json the body, with an empty string in place of each decoded one
 * @param vectorsByOffset the decoded vectors, by the offset in {@code json} of their string's opening quote
 */
record Base64Vectors(byte[] json, Map<Long, float[]> vectorsByOffset) {
    /** Decodes each string of {@code body} that is the padded, unescaped base64 of {@code dimensions} floats. */
    static Base64Vectors extractVectors(byte[] body, int dimensions) {
        byte[] decoded = new byte[dimensions * Float.BYTES];
        byte[] encoded = new byte[Math.ceilDiv(decoded.length, 3) * 4];
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        Map<Long, float[]> vectorsByOffset = new HashMap<>();
        int copiedCount = 0;
        int start = 1;
        while (start + encoded.length < body.length) {
            int end = start + encoded.length;
            if (body[start - 1] == '"' && body[end] == '"' && tryDecode(body, start, encoded, decoded)) {
                json.write(body, copiedCount, start - copiedCount);
                vectorsByOffset.put(json.size() - 1L, readFloats(decoded));
                copiedCount = end;
                start = end + 1;
            }
            start++;
        }
        json.write(body, copiedCount, body.length - copiedCount);
        return new Base64Vectors(json.toByteArray(), vectorsByOffset);
    }

    static float[] readFloats(byte[] bytes) {
        float[] vector = new float[bytes.length / Float.BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(vector);
        return vector;
    }

    private static boolean tryDecode(byte[] body, int start, byte[] encoded, byte[] decoded) {
        System.arraycopy(body, start, encoded, 0, encoded.length);
        try {
            return Base64.getDecoder().decode(encoded, decoded) == decoded.length;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
