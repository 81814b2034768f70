package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;

/**
 * Detects a workspace with over a third of a shard's searches, at more than 5 a second, with a weighted majority vote.
 * Thread-safe.
 */
final class HotWorkspace {
    private static final int HOT_SCORE = 32;
    private static final int MAX_SCORE = 128;
    private static final long DECAY_INTERVAL_MILLIS = 100;

    private ByteString candidateKey = ByteString.EMPTY;
    private long score;
    private long lastInterval;

    synchronized void recordSearch(ByteString workspaceKey, long nowMillis) {
        long interval = nowMillis / DECAY_INTERVAL_MILLIS;
        score = score == 0 ? 0 : Math.max(0, score - (interval - lastInterval));
        lastInterval = interval;
        if (score == 0) {
            candidateKey = workspaceKey;
        }
        score = Math.min(MAX_SCORE, score + (workspaceKey.equals(candidateKey) ? 2 : -1));
    }

    synchronized boolean isHot(ByteString workspaceKey) {
        return score >= HOT_SCORE && workspaceKey.equals(candidateKey);
    }
}
