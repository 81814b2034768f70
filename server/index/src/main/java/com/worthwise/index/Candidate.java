package com.worthwise.index;

/** A posting that one search has estimated. It is valid until the index changes. */
final class Candidate {
    /** In standard errors. A full code is scored if its sign estimate is at most this far below the last result's score. */
    static final float SIGN_MARGIN = 2;

    final ResidualScorer scorer;

    /** Equal for the copies of one vector in one list. */
    final long vectorHash;

    /** The number of codes that the search had read when it reached the posting. */
    final int scannedCount;

    CodeList list;
    int position;

    /** The score of the centroid of {@link #list}, or NaN if it is unknown. */
    float centroidScore;

    float estimate;
    float upperBound;

    /** The document ID and the chunk tag, after {@link #readHandle}. */
    long handle;

    Candidate(
            ResidualScorer scorer,
            CodeList list,
            int position,
            int scannedCount,
            float centroidScore,
            long vectorHash,
            float estimate,
            float standardError) {
        this.scorer = scorer;
        this.list = list;
        this.position = position;
        this.scannedCount = scannedCount;
        this.centroidScore = centroidScore;
        this.vectorHash = vectorHash;
        this.estimate = estimate;
        upperBound = estimate + SIGN_MARGIN * standardError;
    }

    void readHandle() {
        handle = (long) list.getDocumentId(position) << Integer.SIZE
                | Integer.toUnsignedLong(list.getChunkTag(position));
    }

    int getDocumentId() {
        return (int) (handle >>> Integer.SIZE);
    }

    int getChunkTag() {
        return (int) handle;
    }
}
