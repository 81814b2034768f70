package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.Clock;

/**
 * Tells an input that the embedder refuses from an embedder that fails, which can answer with the same status. The
 * caller sends the input alone, or a {@link #createProbeText probe} while {@link #isProbeDue}, and records each outcome.
 *
 * <p>Round {@code r} needs {@code r} failures of the input and then {@code r} successes of the probe. A server that
 * fails at random passes four rounds with a probability of at most 2^-20, and one that fails periodically never does.
 */
public final class RefusalCheck {
    private static final ByteString PROBE_PREFIX = ByteString.copyFromUtf8("availability probe ");

    private static final String PADDING_WORD = " the";

    /** The unique part of a probe can take a token for each character. */
    private static final int PREFIX_TOKEN_MARGIN = 16;

    private static final int AMBIGUOUS_ROUND_COUNT = 4;

    /** An outage that ends before the first probe passes one round. */
    private static final int MIN_ROUND_COUNT = 2;

    private int requiredRoundCount = AMBIGUOUS_ROUND_COUNT;
    private int round = 1;
    private int outcomeCount;

    /** Each probe differs, because a proxy could answer a repeated one from its cache while the server is down. */
    public static ByteString createProbeText(Clock clock) {
        return PROBE_PREFIX.concat(
                ByteString.copyFromUtf8(Long.toUnsignedString(clock.getMonotonicNanos(), Character.MAX_RADIX)));
    }

    /** Pads the probe to at least {@code minSizeBytes}. */
    public static ByteString createProbeText(Clock clock, int minSizeBytes) {
        ByteString text = createProbeText(clock);
        int wordCount = Math.ceilDiv(Math.max(0, minSizeBytes - text.size()), PADDING_WORD.length());
        return text.concat(ByteString.copyFromUtf8(PADDING_WORD.repeat(wordCount)));
    }

    /** Returns a size at which a padded probe has at most the tokens and characters of {@code text}, given a token for each word. */
    public static int computeCoveredProbeBytes(ByteString text) {
        String characters = text.toStringUtf8();
        int wordCount = 0;
        for (int index = 1; index < characters.length(); index++) {
            if (characters.charAt(index - 1) == ' ' && Character.isLetterOrDigit(characters.charAt(index))) {
                wordCount++;
            }
        }
        int maxWordCount = characters.codePointCount(0, characters.length()) / PADDING_WORD.length();
        return Math.max(0, Math.min(wordCount, maxWordCount) - PREFIX_TOKEN_MARGIN) * PADDING_WORD.length();
    }

    public static boolean isProbeText(ByteString text) {
        return text.startsWith(PROBE_PREFIX);
    }

    public boolean isProbeDue() {
        return outcomeCount >= round;
    }

    public boolean isRefusalConfirmed() {
        return round > requiredRoundCount;
    }

    /** Fewer rounds confirm a failure whose response names the cause. */
    public void recordInputFailure(EmbeddingException.Kind kind) {
        requiredRoundCount = kind == EmbeddingException.Kind.INPUT || !kind.dependsOnInput()
                ? AMBIGUOUS_ROUND_COUNT
                : Math.max(round, MIN_ROUND_COUNT);
        outcomeCount++;
    }

    public void recordProbeSuccess() {
        if (++outcomeCount == 2 * round) {
            round++;
            outcomeCount = 0;
        }
    }

    /** Starts again. Call it when the probe fails as an input can, or when the input succeeds or changes. */
    public void resetOutcomes() {
        round = 1;
        outcomeCount = 0;
    }
}
