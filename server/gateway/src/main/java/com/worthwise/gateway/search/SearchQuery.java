package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.FilterParser;
import com.worthwise.gateway.http.Identifiers;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.keyword.analysis.Phrases;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.DocumentHashes;
import com.worthwise.runtime.Clock;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The validated body of a search request. It has a text or a vector, and in the mode hybrid possibly both. */
final class SearchQuery {
    private static final int MAX_QUERY_BYTES = 8 << 10;
    private static final int MAX_DOCUMENT_ID_COUNT = 10_000;
    private static final int NO_CONTEXT = -1;
    private static final int MAX_CONTEXT_CHUNKS = 5;
    private static final int MAX_TOP_K = 1000;
    private static final int FIRST_VECTOR_CAPACITY = 1024;
    private static final int MAX_PRINCIPAL_COUNT = 10_000;
    private static final int MAX_PHRASE_COUNT = 16;
    private static final int MAX_PHRASE_BYTES = 1 << 10;
    private static final int MAX_TIMEOUT_MILLIS = 60_000;

    private final ApiRequest request;

    private final PrechargedAdmission admission;
    private final SearchMemory memory;
    private final DocumentFilter.Builder filter = DocumentFilter.newBuilder().addPrincipals("*");
    private DocumentFilter builtFilter = DocumentFilter.getDefaultInstance();
    private @Nullable ByteString text;
    private float @Nullable [] vector;
    private int vectorDimensions;
    private @Nullable String embedder;
    private QueryModels.@Nullable Model model;
    private @Nullable Phrases phrases;
    private @Nullable Set<ByteString> documentKeys;
    private @Nullable ByteString explainedKey;
    private @Nullable PhaseTimer timer;
    private int contextChunks = NO_CONTEXT;
    private SearchMode mode = SearchMode.VECTOR;
    private int topK = 10;
    private int maxHitsPerDocument = MAX_TOP_K;
    private long minVersion;
    private boolean exact;
    private boolean termsTruncated;
    private long timeoutMillis = 2000;

    private SearchQuery(ApiRequest request, PrechargedAdmission admission) {
        this.request = request;
        this.admission = admission;
        memory = new SearchMemory(admission);
    }

    static SearchQuery parseRequest(ApiRequest request) {
        SearchQuery query = new SearchQuery(request, new PrechargedAdmission(request.getAdmission()));
        request.parseBody(query::readField);
        query.builtFilter = query.filter.build();
        if (query.mode != SearchMode.VECTOR && query.text == null) {
            throw ApiException.ofInvalidRequest(
                    "mode " + query.mode.name().toLowerCase(Locale.ROOT) + " requires query");
        }
        if (query.mode != SearchMode.HYBRID && (query.text == null) == (query.vector == null)) {
            throw ApiException.ofInvalidRequest("exactly one of query and vector is required, except in mode hybrid");
        }
        if (query.mode == SearchMode.KEYWORD && query.embedder != null) {
            throw ApiException.ofInvalidRequest("embedder requires mode vector or hybrid");
        }
        if (query.mode == SearchMode.VECTOR && query.phrases != null) {
            throw ApiException.ofInvalidRequest("phrases requires mode keyword or hybrid");
        }
        return query;
    }

    @Nullable
    ByteString getText() {
        return text;
    }

    /** Returns the vector, scaled to unit length. */
    float @Nullable [] getVector() {
        return vector;
    }

    /** Returns null if the search has none. */
    @Nullable
    Phrases getPhrases() {
        return phrases;
    }

    /** Returns the number of values in the request's {@code vector}, which can exceed those of {@link #getVector}. */
    int getVectorDimensions() {
        return vectorDimensions;
    }

    /** Returns the embedder that the workspace must have, or null if the query can be embedded for any. */
    @Nullable
    String getRequiredEmbedder() {
        return embedder == null && vector != null ? EmbedderNames.DEFAULT : embedder;
    }

    /** Returns the model that {@link QueryModels} has chosen, or null. */
    QueryModels.@Nullable Model getModel() {
        return model;
    }

    void setModel(QueryModels.@Nullable Model model) {
        this.model = model;
    }

    /** Returns true if the keyword search ignores some terms of the text, so that better hits can be missing. */
    boolean areTermsTruncated() {
        return termsTruncated;
    }

    void setTermsTruncated(boolean truncated) {
        termsTruncated = truncated;
    }

    DocumentFilter getFilter() {
        return builtFilter;
    }

    /** Returns false if {@code document_ids} excludes the document. The stores compare only its hash. */
    boolean includesDocument(ByteString documentKey) {
        return documentKeys == null || documentKeys.contains(documentKey);
    }

    /** Returns the key of {@code explain_document_id}, or null. */
    @Nullable
    ByteString getExplainedKey() {
        return explainedKey;
    }

    /** Returns the most chunks in the context of a hit, its own included, or 0 if the search needs no contexts. */
    int countContextChunks() {
        return contextChunks == NO_CONTEXT ? 0 : 2 * contextChunks + 1;
    }

    /** Returns the chunks of a context on each side of its hit. */
    int getContextChunks() {
        return contextChunks;
    }

    RequestTrace getTrace() {
        return request.getTrace();
    }

    void startTimer(Clock clock) {
        timer = new PhaseTimer(clock);
    }

    PhaseTimer getTimer() {
        return Objects.requireNonNull(timer);
    }

    PrechargedAdmission getAdmission() {
        return admission;
    }

    SearchMemory getMemory() {
        return memory;
    }

    SearchMode getMode() {
        return mode;
    }

    int getMaxHitsPerDocument() {
        return maxHitsPerDocument;
    }

    int getTopK() {
        return topK;
    }

    long getMinVersion() {
        return minVersion;
    }

    boolean isExact() {
        return exact;
    }

    long getTimeoutMillis() {
        return timeoutMillis;
    }

    private void readField(JsonInput input, String name) throws IOException {
        switch (name) {
            case "query" -> {
                text = UnsafeByteOperations.unsafeWrap(input.readUtf8(name, MAX_QUERY_BYTES));
                if (text.isEmpty()) {
                    throw ApiException.ofInvalidRequest("query must not be empty");
                }
            }
            case "embedder" -> embedder = Identifiers.parseEmbedder(input.readString(name, MAX_QUERY_BYTES));
            case "vector" -> vector = readVector(input);
            case "phrases" -> phrases = readPhrases(input);
            case "top_k" -> topK = (int) input.readInteger(name, 1, MAX_TOP_K);
            case "mode" -> mode = SearchMode.parseName(input.readString(name, MAX_QUERY_BYTES));
            case "max_hits_per_document" -> maxHitsPerDocument = (int) input.readInteger(name, 1, MAX_TOP_K);
            case "principals" ->
                filter.clearPrincipals().addAllPrincipals(input.readPrincipals(name, MAX_PRINCIPAL_COUNT));
            case "filter" -> FilterParser.readFilter(input, filter);
            case "document_ids" -> readDocumentIds(input);
            case "context_chunks" -> contextChunks = (int) input.readInteger(name, 0, MAX_CONTEXT_CHUNKS);
            case "explain_document_id" ->
                explainedKey = Keys.createDocumentKey(request.createWorkspaceKey(), input.readIdentifier(name));
            case "min_version" -> minVersion = input.readInteger(name, 0, JsonInput.MAX_VERSION);
            case "exact" -> exact = input.readBoolean(name);
            case "timeout_ms" -> timeoutMillis = input.readInteger(name, 1, MAX_TIMEOUT_MILLIS);
            default -> throw JsonInput.createUnknownFieldError(name);
        }
    }

    private void readDocumentIds(JsonInput input) throws IOException {
        ByteString workspaceKey = request.createWorkspaceKey();
        Set<ByteString> keys = new HashSet<>();
        for (String documentId : input.readStrings("document_ids", MAX_DOCUMENT_ID_COUNT)) {
            keys.add(Keys.createDocumentKey(
                    workspaceKey, Identifiers.requireValid(documentId, "an element of document_ids")));
        }
        admission.reserveBytes((long) keys.size() * workspaceKey.size());
        DocumentHashes.Builder hashes = DocumentHashes.newBuilder();
        keys.stream().mapToLong(Keys::getDocumentHash).sorted().distinct().forEach(hashes::addHashes);
        filter.setDocuments(hashes);
        documentKeys = keys;
    }

    private static @Nullable Phrases readPhrases(JsonInput input) throws IOException {
        List<String> strings = input.readStrings("phrases", MAX_PHRASE_COUNT, MAX_PHRASE_BYTES);
        for (String phrase : strings) {
            if (!Phrases.hasWords(phrase)) {
                throw ApiException.ofInvalidRequest(
                        "an element of phrases must have a word, but is " + ApiException.quoteInput(phrase));
            }
        }
        return strings.isEmpty() ? null : new Phrases(strings);
    }

    private float[] readVector(JsonInput input) throws IOException {
        input.enterList("vector");
        double[] values = new double[FIRST_VECTOR_CAPACITY];
        double maxMagnitude = 0;
        int count = 0;
        for (; input.advanceToElement(); count++) {
            double value = input.readDouble("an element of vector");
            if (count == values.length && count < EmbedderSettings.MAX_DIMENSIONS) {
                values = Arrays.copyOf(values, 2 * count);
            }
            values[count % values.length] = value;
            maxMagnitude = Math.max(maxMagnitude, Math.abs(value));
        }
        // The required count depends on the workspace's embedder, so QueryModels checks it.
        vectorDimensions = count;
        int dimensions = Math.min(count, values.length);
        if (count > 0 && maxMagnitude == 0) {
            throw ApiException.ofInvalidRequest("vector must not be all zeros");
        }
        // Dividing by the largest magnitude first keeps the squares from overflowing or vanishing.
        double squareSum = 0;
        for (int index = 0; index < dimensions; index++) {
            values[index] /= maxMagnitude;
            squareSum += values[index] * values[index];
        }
        double length = Math.sqrt(squareSum);
        float[] unitVector = new float[dimensions];
        for (int index = 0; index < dimensions; index++) {
            unitVector[index] = (float) (values[index] / length);
        }
        return unitVector;
    }
}
