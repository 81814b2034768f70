package com.worthwise.index;

import org.jspecify.annotations.Nullable;

/** A vector, prepared for a {@link CodeIndex} by {@link Codebook#encodeEntry}. */
public final class EncodedEntry {
    final Codebook codebook;
    final Posting primary;
    final @Nullable Posting secondary;

    /** The inner product of the primary residual with the centroid that is nearest to it. */
    final float secondaryGain;

    EncodedEntry(Codebook codebook, Posting primary, @Nullable Posting secondary, float secondaryGain) {
        this.codebook = codebook;
        this.primary = primary;
        this.secondary = secondary;
        this.secondaryGain = secondaryGain;
    }

    /** Returns the entry's one or two centroid IDs, in the lowest 30 bits. */
    public int getAssignment() {
        return InvertedFile.packAssignment(
                primary.centroidId(), secondary == null ? InvertedFile.NO_CENTROID : secondary.centroidId());
    }

    public boolean isEncodedBy(Codebook other) {
        return codebook.equals(other);
    }
}
