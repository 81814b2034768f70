package com.worthwise.routing.node;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.routing.ReplicaGroupClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Returns to the controller the keys and revocations that this node has, and that a lossy recovery took from it. Thread-safe. */
final class ApiKeyRestorer {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final ReplicaGroupClient controller;
    private final Deque<ApiKey> missingKeys = new ArrayDeque<>();
    private boolean sending;

    ApiKeyRestorer(ReplicaGroupClient controller) {
        this.controller = controller;
    }

    synchronized void compareKeys(Collection<ApiKey> cachedKeys, List<ApiKey> controllerKeys) {
        Map<String, Boolean> revokedById =
                controllerKeys.stream().collect(Collectors.toMap(ApiKey::getKeyId, ApiKey::getRevoked));
        missingKeys.clear();
        for (ApiKey key : cachedKeys) {
            Boolean revoked = revokedById.get(key.getKeyId());
            if (revoked == null || (key.getRevoked() && !revoked)) {
                missingKeys.add(key);
            }
        }
    }

    synchronized void restoreNextKey() {
        ApiKey key = missingKeys.peekFirst();
        if (key != null && !sending) {
            sending = true;
            controller
                    .callLeader(ControlMethods.PUT_API_KEY, key, TIMEOUT, TIMEOUT)
                    .whenComplete((_, failure) -> finishAttempt(key, failure == null));
        }
    }

    private synchronized void finishAttempt(ApiKey key, boolean stored) {
        sending = false;
        if (stored) {
            missingKeys.remove(key);
        }
    }
}
