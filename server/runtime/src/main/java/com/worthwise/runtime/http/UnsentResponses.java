package com.worthwise.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the memory of responses that clients have not read yet. Above the bound, it closes the connections whose
 * responses have waited longest. Thread-safe.
 */
final class UnsentResponses {
    private final long maxBytes;
    private final SequencedMap<ChannelFuture, Integer> sizesByWrite = new LinkedHashMap<>();
    private long sizeBytes;

    UnsentResponses(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Counts {@code responseBytes} until {@code write} completes. The newest response is kept, whatever its size. */
    void trackWrite(ChannelFuture write, int responseBytes) {
        if (write.isDone()) {
            return;
        }
        List<Channel> evicted = new ArrayList<>();
        synchronized (this) {
            while (sizeBytes + responseBytes > maxBytes && !sizesByWrite.isEmpty()) {
                Map.Entry<ChannelFuture, Integer> oldest = sizesByWrite.firstEntry();
                evicted.add(oldest.getKey().channel());
                removeWrite(oldest.getKey());
            }
            sizesByWrite.put(write, responseBytes);
            sizeBytes += responseBytes;
        }
        write.addListener(_ -> removeWrite(write));
        evicted.forEach(Channel::close);
    }

    private synchronized void removeWrite(ChannelFuture write) {
        Integer responseBytes = sizesByWrite.remove(write);
        if (responseBytes != null) {
            sizeBytes -= responseBytes;
        }
    }
}
