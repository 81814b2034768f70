/**
 * A deterministic, hash-based stand-in for an embedding model ({@link FakeEmbedding}), and an HTTP server for it with
 * injectable faults. Texts that share words get similar vectors, but the model knows nothing about meaning. The server
 * has no authentication. {@code worthwise cluster start} runs it as a process, and so does this command in a built
 * checkout:
 *
 * <pre>
 * java -cp 'target/lib/*' com.worthwise.embedder.fake.FakeEmbedderMain --listen 127.0.0.1:7499 --dimensions 768
 * </pre>
 *
 * <ul>
 *   <li>{@code POST /documents/v1/embeddings} and {@code POST /queries/v1/embeddings} are two pools that give the same
 *       vector for the same text.
 *   <li>{@code GET /stats} has the {@code input_count} and {@code input_bytes} of each pool. The inputs of model checks
 *       count neither here nor for the rate limit, and excerpts do not count here.
 *   <li>{@code GET /config} and {@code PUT /config} have the objects {@code documents} and {@code queries}, whose
 *       omitted fields keep their values.
 *   <li>{@code GET /metrics} has the CPU time, and {@code GET /healthz} the liveness.
 * </ul>
 *
 * <p>The fields of a pool are those of {@link PoolConfig}. {@code latency_ms} is added to each request, and is 50 for
 * documents and 10 for queries by default. With {@code max_inputs_per_second}, requests queue: one that waits 20 s gets
 * 503, and one beyond 4,096 gets 429. The probabilities {@code error_rate}, {@code throttle_rate}, {@code stall_rate},
 * {@code short_batch_rate}, {@code shuffle_rate}, {@code wrong_dimensions_rate} and {@code nan_rate} are 0 by default,
 * and {@code failing_text} is null.
 */
package com.worthwise.embedder.fake;
