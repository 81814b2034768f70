package com.worthwise.protocol;

import com.worthwise.protocol.message.ApiKey;

/** The tombstone of an API key has only its ID. It never expires, because an old disk can still have the key. */
public final class ApiKeys {
    private ApiKeys() {}

    public static ApiKey createTombstone(ApiKey key) {
        return ApiKey.newBuilder().setKeyId(key.getKeyId()).setRevoked(true).build();
    }

    public static boolean isTombstone(ApiKey key) {
        return key.getRevoked() && key.getKeyHash().isEmpty();
    }
}
