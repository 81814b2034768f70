package com.worthwise.protocol;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.ApiKey;

/** The tombstone of an API key has only its ID and hash. It never expires, because an old disk can still have the key. */
public final class ApiKeys {
    private ApiKeys() {}

    public static ApiKey createTombstone(ApiKey key) {
        // A copy, because the hash shares the bytes of a whole message.
        return ApiKey.newBuilder()
                .setKeyId(key.getKeyId())
                .setKeyHash(ByteString.copyFrom(key.getKeyHash().toByteArray()))
                .setRevoked(true)
                .build();
    }

    public static boolean isTombstone(ApiKey key) {
        return key.getRevoked() && key.getScopesCount() == 0;
    }
}
