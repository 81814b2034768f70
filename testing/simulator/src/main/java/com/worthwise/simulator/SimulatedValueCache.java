package com.worthwise.simulator;

import com.worthwise.runtime.disk.ValueCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cache that is small enough for a simulation to see both hits and evictions. */
public final class SimulatedValueCache implements ValueCache {
    private static final int MAX_VALUE_COUNT = 64;

    private final LinkedHashMap<ByteBuffer, byte[]> values = new LinkedHashMap<>();

    @Override
    public List<byte @Nullable []> findValues(List<byte[]> keys) {
        List<byte @Nullable []> found = new ArrayList<>(keys.size());
        keys.forEach(key -> found.add(values.get(ByteBuffer.wrap(key))));
        return found;
    }

    @Override
    public void putValue(byte[] key, byte[] value) {
        values.put(ByteBuffer.wrap(key), value);
        if (values.size() > MAX_VALUE_COUNT) {
            values.pollFirstEntry();
        }
    }
}
