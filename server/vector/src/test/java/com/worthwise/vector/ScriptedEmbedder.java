package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.Excerpts;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** One simulated embedding server for all nodes. It records every input, and fails or stalls as the test says. */
final class ScriptedEmbedder implements Embedder {
    static final int DIMENSIONS = 128;

    /** The inputs of every call, in order of arrival. */
    final List<List<String>> calls = new ArrayList<>();

    /** The inputs of the calls that succeeded, without excerpts of failed inputs. */
    final List<String> embeddedTexts = new ArrayList<>();

    String model = "scripted";
    Function<String, float[]> embedding = text -> FakeEmbedding.embedText(text, DIMENSIONS);
    Duration latency = Duration.ofMillis(50);

    /** Returns the time for which a call occupies one of {@link #workerCount} workers. Other calls queue. */
    Supplier<Duration> serviceTime = () -> Duration.ZERO;

    int workerCount = 1;
    boolean inputLimitUnmeasured;
    int knownInputLimitBytes = Integer.MAX_VALUE;

    /** Returns the failure of a call, or null. */
    Function<List<String>, EmbeddingException> faults = _ -> null;

    private final Simulation simulation;
    private final List<Runnable> stalledCalls = new ArrayList<>();
    private final Set<String> failedInputs = new HashSet<>();
    private boolean stalled;
    private final PriorityQueue<Long> workerFreeNanos = new PriorityQueue<>();

    ScriptedEmbedder(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Returns true if {@code inputs} is only a few characters of a longer input that has failed. */
    boolean isExcerpt(List<String> inputs) {
        String first = inputs.getFirst();
        if (inputs.size() == 1 && Excerpts.isSubstitute(first)) {
            return true;
        }
        return inputs.size() == 1
                && first.length() <= Excerpts.MAX_CODE_POINT_COUNT
                && failedInputs.stream().anyMatch(input -> input.length() > first.length() && input.contains(first));
    }

    void stallCalls() {
        stalled = true;
    }

    void releaseCalls() {
        stalled = false;
        stalledCalls.forEach(call -> simulation.schedule(latency, call));
        stalledCalls.clear();
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts) {
        List<String> inputs = texts.stream().map(ByteString::toStringUtf8).toList();
        assertThat(inputs).hasSizeBetween(1, getMaxBatchInputs());
        calls.add(inputs);
        CompletableFuture<List<float[]>> result = new CompletableFuture<>();
        Runnable completion = () -> {
            EmbeddingException failure = faults.apply(inputs);
            if (failure != null) {
                failedInputs.addAll(inputs);
                result.completeExceptionally(failure);
                return;
            }
            if (!isExcerpt(inputs)) {
                embeddedTexts.addAll(inputs);
            }
            result.complete(inputs.stream().map(embedding).toList());
        };
        if (stalled) {
            stalledCalls.add(completion);
        } else {
            long freeNanos = workerFreeNanos.size() < workerCount ? 0 : workerFreeNanos.remove();
            long busyUntilNanos = Math.max(freeNanos, simulation.getNowNanos())
                    + serviceTime.get().toNanos();
            workerFreeNanos.add(busyUntilNanos);
            simulation.schedule(latency.plusNanos(busyUntilNanos - simulation.getNowNanos()), completion);
        }
        return result;
    }

    @Override
    public boolean mayHaveTruncated(ByteString text) {
        return inputLimitUnmeasured;
    }

    @Override
    public boolean exceedsInputLimit(ByteString text) {
        return text.size() > knownInputLimitBytes;
    }

    @Override
    public String getModel() {
        return model;
    }

    @Override
    public int getDimensions() {
        return DIMENSIONS;
    }

    @Override
    public int getMaxBatchInputs() {
        return 32;
    }

    @Override
    public int getMaxBatchBytes() {
        return 1 << 18;
    }
}
