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

    /** Creates the candidate of an entry in the primary {@code list}. It has no estimate until it is refined. */
    Candidate(ResidualScorer scorer, CodeList list, int documentId, int chunkTag) {
        this(scorer, list, -1, 0, Float.NaN, packHandle(documentId, chunkTag), Float.NaN, 0);
        handle = packHandle(documentId, chunkTag);
    }

    void readHandle() {
        handle = packHandle(list.getDocumentId(position), list.getChunkTag(position));
    }

    private static long packHandle(int documentId, int chunkTag) {
        return (long) documentId << Integer.SIZE | Integer.toUnsignedLong(chunkTag);
    }

    int getDocumentId() {
        return (int) (handle >>> Integer.SIZE);
    }

    int getChunkTag() {
        return (int) handle;
    }
}
