package com.worthwise.embedder.check;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.EmbeddingResponse;
import com.worthwise.embedder.ForwardingEmbedder;
import com.worthwise.embedder.OpenAiEmbedder;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.settings.Settings;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Returns only vectors of the cluster's model, and otherwise fails with {@code MODEL_MISMATCH}. Thread-safe.
 *
 * <p>A checked call normally has the reference text as its last input, so the check covers that very response, also
 * behind a load balancer. {@link ReferenceMode} keeps a server that refuses this text usable. A timer checks an idle
 * endpoint, embeds a stored chunk again from time to time, and notices when the right model has returned.
 */
public final class ModelCheckingEmbedder extends ForwardingEmbedder {
    /** Its vector is stored in each {@code ModelRecord}, so this text must never change. */
    static final ByteString REFERENCE_TEXT = ByteString.copyFromUtf8("Seven ferries cross the harbor.");

    private static final ByteString READINESS_QUERY = ByteString.copyFromUtf8("meeting notes");
    private static final Duration TIMER_INTERVAL = Duration.ofSeconds(1);
    private static final long STORED_CHECK_INTERVAL_MILLIS = 3_600_000;
    private static final long REFUSED_REFERENCE_RETRY_MILLIS = 10_000;

    /** Every call is checked for this long after a mismatch, because a load balancer may still have both models. */
    private static final long MISMATCH_PROBATION_MILLIS = 600_000;

    /** A server that takes one input must pass this many checks in a row before its first document vector, and after a mismatch. */
    private static final int CONSECUTIVE_CHECK_COUNT = 32;

    /** One more check after this many calls keeps a round robin from sending all texts to one server, and all checks to others. */
    private static final int CALLS_PER_EXTRA_CHECK = 8;

    /** Searches ask the controller for the first record only this long, because a cluster may never get one. */
    private static final long LATE_REFRESH_PERIOD_MILLIS = 10_000;

    /** Searches must continue without the controller. */
    private static final Duration LATE_REFRESH_TIMEOUT = Duration.ofMillis(250);

    /** How the reference text is sent. Each successful request with it leads to {@code COMBINED}. */
    private enum ReferenceMode {
        /** In the request of the caller's texts. */
        COMBINED,
        /**
         * In a request of its own. A failed combined request leads here. If the server has accepted a combined one before, that
         * request only shows whether it now refuses the text.
         */
        SEPARATE,
        /** By the timer only, because it failed after the caller's texts succeeded. Stored chunks replace it. */
        REFUSED
    }

    private final NodeEnvironment environment;
    private final OpenAiEmbedder client;
    private final ModelRegistry registry;
    private final CheckRequests requests;
    private final ModelVerifier verifier;
    private final boolean embedsDocuments;
    private final long callCheckIntervalMillis;
    private final long idleCheckIntervalMillis;
    private final AtomicLong lateRefreshEndMillis = new AtomicLong(Long.MAX_VALUE);

    private final AtomicInteger remainingCheckCount = new AtomicInteger(CONSECUTIVE_CHECK_COUNT);
    private final AtomicLong singleInputCallCount = new AtomicLong();

    private volatile StoredSample.Source sampleSource = StoredSample.Source.NONE;
    private volatile ReferenceMode mode = ReferenceMode.COMBINED;
    private volatile long lastCheckMillis;
    private volatile long uncheckedUntilMillis = Long.MIN_VALUE;
    private volatile long probationEndMillis = Long.MIN_VALUE;

    /** The {@code model} of the latest response in mode {@code REFUSED} decided the mismatch, so only a call can end it. */
    private volatile boolean decidedByName;

    /** True once the server has answered a request that had both a caller's texts and the reference text. */
    private volatile boolean combinedRequestAccepted;

    // Confined to the timer.
    private long lastStoredCheckMillis;

    private ModelCheckingEmbedder(
            NodeEnvironment environment, OpenAiEmbedder client, ModelRegistry registry, boolean embedsDocuments) {
        super(client);
        this.environment = environment;
        this.client = client;
        this.registry = registry;
        this.embedsDocuments = embedsDocuments;
        Settings settings = environment.getSettings();
        String pool = EmbedderSettings.formatPool(registry.getEmbedder(), embedsDocuments ? "documents" : "queries");
        requests = new CheckRequests(client, environment.getTimer(), environment.getClock());
        verifier = new ModelVerifier(registry, requests, pool, settings);
        callCheckIntervalMillis = embedsDocuments
                ? 0
                : settings.get(EmbedderSettings.selectSetting(
                                registry.getEmbedder(), EmbedderSettings.QUERY_CHECK_INTERVAL))
                        .toMillis();
        idleCheckIntervalMillis = settings.get(
                        EmbedderSettings.selectSetting(registry.getEmbedder(), EmbedderSettings.IDLE_CHECK_INTERVAL))
                .toMillis();
        lastCheckMillis = getNowMillis();
        lastStoredCheckMillis = lastCheckMillis;
        Gauge.builder("worthwise.embedder.model.mismatch", () -> verifier.findMismatch() == null ? 0 : 1)
                .description("1 while the embedder's model or a prefix is not that of the stored vectors")
                .tag("pool", pool)
                .register(environment.getMeterRegistry());
    }

    /** Checks every call. The first one of a new cluster records the model. */
    public static ModelCheckingEmbedder forDocuments(NodeEnvironment environment, ModelRegistry registry) {
        return new ModelCheckingEmbedder(
                environment, OpenAiEmbedder.forDocuments(environment, registry.getEmbedder()), registry, true);
    }

    /** Checks a call unless another has passed within {@code embedder.query_check_interval} under the same name. */
    public static ModelCheckingEmbedder forQueries(NodeEnvironment environment, ModelRegistry registry) {
        return new ModelCheckingEmbedder(
                environment, OpenAiEmbedder.forQueries(environment, registry.getEmbedder()), registry, false);
    }

    /** Sets the node's stored chunks. Call it before the first call. */
    public void setSampleSource(StoredSample.Source source) {
        sampleSource = source;
    }

    /** Starts the checks that need no call. */
    public void start() {
        environment.getTimer().execute(this::checkPeriodically);
    }

    /** Returns the cause for which calls fail with {@code MODEL_MISMATCH}, or null. */
    public @Nullable String findMismatch() {
        return verifier.findMismatch();
    }

    /** The same if stored chunks showed it. Gateways cannot see such a mismatch, so the store must refuse their queries. */
    public @Nullable String findStoredMismatch() {
        return verifier.findStoredMismatch();
    }

    /** Fails unless calls would succeed now. For queries it embeds one, because a gateway makes no call before a model serves. */
    public CompletableFuture<?> checkReadiness() {
        if (embedsDocuments) {
            String cause = findMismatch();
            return cause == null
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(
                            new EmbeddingException(EmbeddingException.Kind.MODEL_MISMATCH, cause));
        }
        return (registry.findRecord() == null ? registry.refreshRecord() : CompletableFuture.completedFuture(true))
                .thenCompose(_ -> embedTexts(List.of(READINESS_QUERY)));
    }

    /** Returns the name of the embedder. */
    public String getEmbedder() {
        return registry.getEmbedder();
    }

    CheckRequests getCheckRequests() {
        return requests;
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts, Map<String, String> traceHeaders) {
        String cause = decidedByName ? verifier.findSettingMismatch() : verifier.findMismatch();
        if (cause != null) {
            return CompletableFuture.failedFuture(createMismatchFailure(cause));
        }
        boolean hasRecord = registry.findRecord() != null;
        if (!hasRecord && !embedsDocuments) {
            return client.embedTexts(texts, traceHeaders);
        }
        if (requiresCombinedRequest()) {
            return sendCombinedRequest(texts, traceHeaders);
        }
        boolean checkDue =
                embedsDocuments || getNowMillis() >= uncheckedUntilMillis || getNowMillis() < probationEndMillis;
        boolean combinable = checkDue && hasRecord && texts.size() < client.getMaxBatchInputs();
        if (combinable && mode == ReferenceMode.SEPARATE && combinedRequestAccepted) {
            return retryReference(texts, traceHeaders);
        }
        return combinable && mode == ReferenceMode.COMBINED
                ? embedWithReference(texts, traceHeaders)
                : embedThenCheck(texts, traceHeaders, checkDue);
    }

    @Override
    public boolean skipsModelCheck() {
        return !embedsDocuments && registry.findRecord() == null;
    }

    /** The record precedes the first stored vector, so the controller has it unless the server refuses the reference text. */
    @Override
    public CompletableFuture<?> checkModelLate() {
        lateRefreshEndMillis.compareAndSet(Long.MAX_VALUE, getNowMillis() + LATE_REFRESH_PERIOD_MILLIS);
        CompletableFuture<?> refresh = registry.findRecord() == null && getNowMillis() < lateRefreshEndMillis.get()
                ? CompletableFuture.anyOf(
                        registry.refreshRecord(), Futures.createDelay(environment.getTimer(), LATE_REFRESH_TIMEOUT))
                : CompletableFuture.completedFuture(true);
        return refresh.thenCompose(_ -> registry.findRecord() == null
                        ? CompletableFuture.<@Nullable Void>completedFuture(null)
                        : checkReference())
                .handle((_, _) -> releaseVectors(List.of()));
    }

    @Override
    public int getMaxBatchInputs() {
        return Math.max(1, client.getMaxBatchInputs() - 1);
    }

    @Override
    public int getMaxBatchBytes() {
        return client.getMaxBatchBytes() - REFERENCE_TEXT.size();
    }

    /** During the probation a separate check proves nothing, because it can reach another server of a load balancer. */
    private boolean requiresCombinedRequest() {
        return combinedRequestAccepted && getNowMillis() < probationEndMillis;
    }

    private CompletableFuture<List<float[]>> sendCombinedRequest(
            List<ByteString> texts, Map<String, String> traceHeaders) {
        return client.embedInputs(texts, List.of(REFERENCE_TEXT), traceHeaders).thenApply(this::acceptCombinedResponse);
    }

    private List<float[]> acceptCombinedResponse(EmbeddingResponse response) {
        combinedRequestAccepted = true;
        acceptReference(response);
        return releaseVectors(response.vectors().subList(0, response.vectors().size() - 1));
    }

    private CompletableFuture<List<float[]>> embedWithReference(
            List<ByteString> texts, Map<String, String> traceHeaders) {
        return client.embedInputs(texts, List.of(REFERENCE_TEXT), traceHeaders)
                .handle((response, failure) -> {
                    if (failure == null) {
                        return CompletableFuture.completedFuture(acceptCombinedResponse(response));
                    }
                    if (mode == ReferenceMode.COMBINED) {
                        mode = ReferenceMode.SEPARATE;
                    }
                    // The caller would blame its only text for a failure that the reference text may have caused.
                    return texts.size() == 1 && dependsOnInput(failure)
                            ? embedThenConfirm(texts, traceHeaders)
                            : CompletableFuture.<List<float[]>>failedFuture(failure);
                })
                .thenCompose(Function.identity());
    }

    /** Sends the reference text alone, and if that succeeds, a combined request. Concurrent calls do not repeat the test. */
    private CompletableFuture<List<float[]>> retryReference(List<ByteString> texts, Map<String, String> traceHeaders) {
        mode = ReferenceMode.COMBINED;
        // A single attempt, because the caller's texts wait for it.
        return client.embedInputs(List.of(), List.of(REFERENCE_TEXT))
                .handle((response, failure) -> {
                    if (failure != null) {
                        return embedThenConfirm(texts, traceHeaders);
                    }
                    acceptReference(response);
                    return embedWithReference(texts, traceHeaders);
                })
                .thenCompose(Function.identity());
    }

    /** A separate check can have reached another server, so its vectors count only if the server refuses a combined request. */
    private CompletableFuture<List<float[]>> embedThenConfirm(
            List<ByteString> texts, Map<String, String> traceHeaders) {
        return embedThenCheck(texts, traceHeaders, true)
                .thenCompose(vectors ->
                        !combinedRequestAccepted || requiresCombinedRequest() || mode == ReferenceMode.REFUSED
                                ? CompletableFuture.completedFuture(vectors)
                                : sendCombinedRequest(texts, traceHeaders)
                                        .exceptionallyCompose(
                                                failure -> dependsOnInput(failure) && !requiresCombinedRequest()
                                                        ? CompletableFuture.completedFuture(releaseVectors(vectors))
                                                        : CompletableFuture.failedFuture(failure)));
    }

    private static boolean dependsOnInput(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof EmbeddingException exception
                && exception.getKind().dependsOnInput()
                && exception.getRetryDelay() == null;
    }

    private CompletableFuture<List<float[]>> embedThenCheck(
            List<ByteString> texts, Map<String, String> traceHeaders, boolean checkDue) {
        return client.embedInputs(texts, List.of(), traceHeaders)
                .thenCompose(response -> checkDue || !verifier.isVerifiedName(response.model())
                        ? checkAfterCall(response.model())
                                .thenCompose(_ -> checkOtherServers(response.model()))
                                .thenCompose(_ -> releaseAfterSeparateCheck(texts, traceHeaders, response))
                        : CompletableFuture.completedFuture(releaseVectors(response.vectors())));
    }

    /** Without combined requests, only many separate checks can show that a load balancer has another model too. */
    private CompletableFuture<?> checkOtherServers(String servedModel) {
        if (!embedsDocuments || client.getMaxBatchInputs() > 1) {
            return CompletableFuture.completedFuture(true);
        }
        if (singleInputCallCount.incrementAndGet() % CALLS_PER_EXTRA_CHECK == 0) {
            remainingCheckCount.accumulateAndGet(1, Math::max);
        }
        return runRemainingChecks(servedModel);
    }

    /** Concurrent calls share the checks. */
    private CompletableFuture<Boolean> runRemainingChecks(String servedModel) {
        if (remainingCheckCount.get() <= 0 || mode == ReferenceMode.REFUSED) {
            return CompletableFuture.completedFuture(true);
        }
        return checkAfterCall(servedModel).thenCompose(_ -> {
            remainingCheckCount.decrementAndGet();
            return runRemainingChecks(servedModel);
        });
    }

    /** Discards {@code response} if there is evidence that another server has answered the check. */
    private CompletableFuture<List<float[]>> releaseAfterSeparateCheck(
            List<ByteString> texts, Map<String, String> traceHeaders, EmbeddingResponse response) {
        List<float[]> vectors = releaseVectors(response.vectors());
        if (!requiresCombinedRequest() && (mode == ReferenceMode.REFUSED || verifier.isKnownName(response.model()))) {
            return CompletableFuture.completedFuture(vectors);
        }
        return combinedRequestAccepted
                ? sendCombinedRequest(texts, traceHeaders)
                : CompletableFuture.failedFuture(new EmbeddingException(
                        EmbeddingException.Kind.RETRYABLE,
                        "the model check reached another server than the one with servedModel=\"" + response.model()
                                + "\""));
    }

    private List<float[]> releaseVectors(List<float[]> vectors) {
        String cause = verifier.findMismatch();
        if (cause != null) {
            throw createMismatchFailure(cause);
        }
        return vectors;
    }

    private EmbeddingException createMismatchFailure(String cause) {
        probationEndMillis = getNowMillis() + MISMATCH_PROBATION_MILLIS;
        remainingCheckCount.set(CONSECUTIVE_CHECK_COUNT);
        return new EmbeddingException(EmbeddingException.Kind.MODEL_MISMATCH, cause);
    }

    /** Checks the endpoint after a response that named {@code servedModel}. No failure of it blames the caller's texts. */
    private CompletableFuture<@Nullable Void> checkAfterCall(String servedModel) {
        CompletableFuture<Optional<EmbeddingResponse>> reference = mode == ReferenceMode.REFUSED
                ? CompletableFuture.completedFuture(Optional.empty())
                : requests.embedInput(REFERENCE_TEXT).handle((response, _) -> Optional.ofNullable(response));
        CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        reference
                .thenCompose(response ->
                        response.isPresent() ? checkWithReference(response.get()) : checkWithoutReference(servedModel))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        result.complete(null);
                    } else {
                        result.completeExceptionally(classifyCheckFailure(Futures.unwrapFailure(failure)));
                    }
                });
        return result;
    }

    private static EmbeddingException classifyCheckFailure(Throwable cause) {
        return cause instanceof EmbeddingException exception
                        && exception.getKind() == EmbeddingException.Kind.MODEL_MISMATCH
                ? exception
                : new EmbeddingException(
                        EmbeddingException.Kind.RETRYABLE,
                        "cannot compare the embedder with a stored chunk: " + cause.getMessage());
    }

    private CompletableFuture<@Nullable Void> checkWithReference(EmbeddingResponse reference) {
        CompletableFuture<?> recorded =
                registry.findRecord() == null ? recordModel(reference) : CompletableFuture.completedFuture(true);
        return recorded.<@Nullable Void>thenApply(_ -> {
            acceptReference(reference);
            return null;
        });
    }

    /** Vectors that are older than any record, on any node, must come from this model, or it is not recorded. */
    private CompletableFuture<?> recordModel(EmbeddingResponse reference) {
        return sampleSource
                .readClusterSamples()
                .thenCompose(samples -> samples.isEmpty()
                        ? CompletableFuture.<@Nullable Void>completedFuture(null)
                        : registry.refreshRecord()
                                .thenCompose(_ -> registry.findRecord() == null
                                        ? verifier.compareSamples(samples, false)
                                                .thenCompose(_ -> confirmReference(reference))
                                        : CompletableFuture.<@Nullable Void>completedFuture(null)))
                .thenCompose(_ -> registry.proposeRecord(
                        reference.model(), releaseVectors(reference.vectors()).getLast()));
    }

    /** Fails unless the server still has the model of {@code reference}, which it may have changed before it matched a stored chunk. */
    private CompletableFuture<@Nullable Void> confirmReference(EmbeddingResponse reference) {
        float[] expected = releaseVectors(reference.vectors()).getLast();
        return requests.embedInput(REFERENCE_TEXT).<@Nullable Void>thenApply(response -> {
            if (!verifier.isSameModel(expected, response.vectors().getLast())) {
                throw new EmbeddingException(
                        EmbeddingException.Kind.RETRYABLE, "the server changed its model meanwhile");
            }
            return null;
        });
    }

    private CompletableFuture<@Nullable Void> checkWithoutReference(String servedModel) {
        mode = ReferenceMode.REFUSED;
        return readEvidence().thenCompose(samples -> {
            if (!samples.isEmpty() && !decidedByName) {
                return verifier.compareSamples(samples, false);
            }
            // An equal name does not overrule a vector that differed.
            if (decidedByName || verifier.findMismatch() == null) {
                verifier.compareName(servedModel);
                decidedByName = verifier.findMismatch() != null;
            }
            return CompletableFuture.<@Nullable Void>completedFuture(null);
        });
    }

    /** Throws {@code MODEL_MISMATCH} by this response alone, because a concurrent one may have come from another server. */
    private void acceptReference(EmbeddingResponse response) {
        mode = ReferenceMode.COMBINED;
        decidedByName = false;
        lastCheckMillis = getNowMillis();
        String cause = verifier.compareReference(response);
        if (cause != null) {
            throw createMismatchFailure(cause);
        }
        uncheckedUntilMillis = getNowMillis() + callCheckIntervalMillis;
    }

    /** A failure is ignored here: the verifier has recorded a mismatch, and calls report any other. */
    private void checkPeriodically() {
        verifier.logTransition();
        CompletableFuture.allOf(checkReferenceIfDue(), checkStoredChunksIfDue())
                .whenComplete((_, _) -> environment.getTimer().schedule(TIMER_INTERVAL, this::checkPeriodically));
    }

    private CompletableFuture<?> checkReferenceIfDue() {
        if (registry.findRecord() == null) {
            // A cluster without vectors records no model, so that its operator can still choose another.
            return sampleSource
                    .readSamples()
                    .thenCompose(samples -> samples.isEmpty()
                            ? CompletableFuture.<@Nullable Void>completedFuture(null)
                            : checkReference());
        }
        long intervalMillis = mode == ReferenceMode.REFUSED ? REFUSED_REFERENCE_RETRY_MILLIS : idleCheckIntervalMillis;
        boolean due = verifier.findMismatch() != null
                || (intervalMillis > 0 && getNowMillis() - lastCheckMillis >= intervalMillis);
        return due && verifier.findSettingMismatch() == null
                ? checkReference()
                : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<@Nullable Void> checkReference() {
        lastCheckMillis = getNowMillis();
        return client.embedInputs(List.of(), List.of(REFERENCE_TEXT)).thenCompose(this::checkWithReference);
    }

    /** A caching proxy answers the reference text without its server, but is unlikely to have an old chunk. */
    private CompletableFuture<?> checkStoredChunksIfDue() {
        boolean due = verifier.findStoredMismatch() != null
                || (idleCheckIntervalMillis > 0
                        && getNowMillis() - lastStoredCheckMillis >= STORED_CHECK_INTERVAL_MILLIS);
        if (!due) {
            return CompletableFuture.completedFuture(true);
        }
        lastStoredCheckMillis = getNowMillis();
        return readEvidence()
                .thenCompose(samples -> verifier.compareSamples(
                        samples, registry.findRecord() != null && mode != ReferenceMode.REFUSED));
    }

    /** Without a record, a node that has no vector can only compare the embedder with those of other nodes. */
    private CompletableFuture<List<StoredSample>> readEvidence() {
        return registry.findRecord() == null ? sampleSource.readClusterSamples() : sampleSource.readSamples();
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
