package com.worthwise.benchmarks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** A {@code halfvec} or {@code halfvec[]} parameter in PostgreSQL's binary format, which the server need not parse. */
final class HalfVectors extends PGobject implements PGBinaryObject {
    private static final long serialVersionUID = 1;
    private static final int ARRAY_HEADER_BYTES = 20;

    private byte[] bytes;

    private HalfVectors(String typeName, byte[] bytes) {
        this.bytes = bytes;
        setType(typeName);
    }

    /** The layout is: dimensions (2 bytes), zero (2 bytes), and each value as an IEEE half. */
    static HalfVectors encodeVector(float[] vector) {
        ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + Short.BYTES * vector.length);
        buffer.putShort((short) vector.length).putShort((short) 0);
        for (float value : vector) {
            buffer.putShort(Float.floatToFloat16(value));
        }
        return new HalfVectors("halfvec", buffer.array());
    }

    /** The layout is: rank, null flag, element type, length and lower bound, then each element after its size. */
    static HalfVectors encodeArray(List<float[]> vectors, int elementOid) {
        List<byte[]> elements =
                vectors.stream().map(vector -> encodeVector(vector).bytes).toList();
        ByteBuffer buffer = ByteBuffer.allocate(ARRAY_HEADER_BYTES
                + elements.stream()
                        .mapToInt(element -> Integer.BYTES + element.length)
                        .sum());
        buffer.putInt(1).putInt(0).putInt(elementOid).putInt(elements.size()).putInt(1);
        elements.forEach(element -> buffer.putInt(element.length).put(element));
        return new HalfVectors("_halfvec", buffer.array());
    }

    @Override
    public void setByteValue(byte[] value, int offset) {
        bytes = Arrays.copyOfRange(value, offset, value.length);
    }

    @Override
    public int lengthInBytes() {
        return bytes.length;
    }

    @Override
    public void toBytes(byte[] target, int offset) {
        System.arraycopy(bytes, 0, target, offset, bytes.length);
    }
}
