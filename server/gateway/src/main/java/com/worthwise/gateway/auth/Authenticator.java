package com.worthwise.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.message.ApiKey;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps bearer tokens to permissions. Thread-safe. Lookups are by hash and comparisons take constant time, so their timing does not reveal a key. */
public final class Authenticator {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final String KEY_PREFIX = "wwk_";
    private static final int SECRET_BYTES = 32;
    private static final int KEY_LENGTH = KEY_PREFIX.length() + Math.ceilDiv(4 * SECRET_BYTES, 3);

    private static final int RECENT_KEY_COUNT = 256;

    private final ByteString administratorKeyHash;
    private final AtomicReferenceArray<@Nullable RecentKey> recentKeys = new AtomicReferenceArray<>(RECENT_KEY_COUNT);
    private final BooleanSupplier hasAllCreatedKeys;
    private volatile Set<ByteString> revokedHashes = Set.of();
    private volatile @Nullable Map<ByteString, Permissions> permissionsByHash;

    /** An accepted key with its hash. It saves the hashing only: permissions are looked up for every request. */
    private static final class RecentKey {
        final byte[] key;
        final ByteString hash;

        RecentKey(byte[] key, ByteString hash) {
            this.key = key;
            this.hash = hash;
        }
    }

    /** While {@code hasAllCreatedKeys} is false, a well-formed key that is unknown gets 503 instead of 401. */
    public Authenticator(String administratorKey, BooleanSupplier hasAllCreatedKeys) {
        this.hasAllCreatedKeys = hasAllCreatedKeys;
        if (administratorKey.isBlank()) {
            throw new IllegalArgumentException("administratorKey is blank");
        }
        administratorKeyHash = hashKey(administratorKey.strip());
    }

    /** Returns a new key. It must be unpredictable, so it does not come from the node's seedable generator. */
    public static String generateKey() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return KEY_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    public static ByteString hashKey(String key) {
        try {
            return UnsafeByteOperations.unsafeWrap(
                    MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** Replaces all keys except the administrator's. */
    public void replaceKeys(List<ApiKey> keys) {
        Map<ByteString, Permissions> replacement = new HashMap<>();
        for (ApiKey key : keys) {
            if (!key.getRevoked()) {
                replacement.put(
                        ByteString.copyFrom(key.getKeyHash().toByteArray()),
                        new Permissions(
                                key.getKeyId(),
                                Set.copyOf(key.getScopesList()),
                                Set.copyOf(key.getWorkspaceIdsList())));
            }
        }
        revokedHashes =
                keys.stream().filter(ApiKey::getRevoked).map(ApiKey::getKeyHash).collect(Collectors.toSet());
        permissionsByHash = replacement;
    }

    public Permissions authenticateRequest(HttpHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ApiException(ErrorCode.UNAUTHORIZED, "the header Authorization: Bearer KEY is required");
        }
        String key = authorization.substring(BEARER_PREFIX.length()).strip();
        byte[] keyBytes = key.getBytes(UTF_8);
        int slot = Math.floorMod(key.hashCode(), RECENT_KEY_COUNT);
        RecentKey recent = recentKeys.get(slot);
        if (recent != null && MessageDigest.isEqual(keyBytes, recent.key)) {
            return getPermissions(key, recent.hash);
        }
        ByteString hash = hashKey(key);
        Permissions permissions = getPermissions(key, hash);
        recentKeys.set(slot, new RecentKey(keyBytes, hash));
        return permissions;
    }

    private Permissions getPermissions(String key, ByteString hash) {
        if (hash.equals(administratorKeyHash)) {
            return Permissions.ADMINISTRATOR;
        }
        Map<ByteString, Permissions> known = permissionsByHash;
        if (known == null && key.startsWith(KEY_PREFIX)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the gateway has not loaded the API keys yet");
        }
        Permissions permissions = known == null ? null : known.get(hash);
        if (permissions == null
                && key.startsWith(KEY_PREFIX)
                && key.length() == KEY_LENGTH
                && !revokedHashes.contains(hash)) {
            if (!hasAllCreatedKeys.getAsBoolean()) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the gateway does not know this API key, and the controller has not answered it");
            }
            // The keys can have become current since the first lookup.
            permissions = Objects.requireNonNull(permissionsByHash).get(hash);
        }
        if (permissions == null) {
            throw new ApiException(ErrorCode.UNAUTHORIZED, "the API key is unknown or revoked");
        }
        return permissions;
    }
}
