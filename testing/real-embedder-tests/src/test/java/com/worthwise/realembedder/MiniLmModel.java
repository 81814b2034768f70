package com.worthwise.realembedder;

import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import dev.langchain4j.model.embedding.onnx.AbstractInProcessEmbeddingModel;
import dev.langchain4j.model.embedding.onnx.OnnxBertBiEncoder;
import dev.langchain4j.model.embedding.onnx.PoolingMode;
import java.io.IOException;
import java.io.InputStream;

/** The quantized all-MiniLM-L6-v2. A call runs on its caller's thread alone; the library's default takes every core. */
final class MiniLmModel extends AbstractInProcessEmbeddingModel {
    static final String NAME = "all-minilm-l6-v2-q";
    static final int DIMENSIONS = 384;

    private final OnnxBertBiEncoder encoder;

    MiniLmModel() throws IOException, OrtException {
        super(Runnable::run);
        // Otherwise the tokenizer's library queries the cloud metadata address and sends telemetry.
        System.setProperty("ai.djl.offline", "true");
        System.setProperty("OPT_OUT_TRACKING", "true");
        OrtEnvironment environment = OrtEnvironment.getEnvironment();
        environment.setTelemetry(false);
        try (InputStream weights = MiniLmModel.class.getResourceAsStream("/" + NAME + ".onnx");
                InputStream tokenizer = MiniLmModel.class.getResourceAsStream("/" + NAME + "-tokenizer.json");
                OrtSession.SessionOptions options = new OrtSession.SessionOptions()) {
            options.setIntraOpNumThreads(1);
            OrtSession session = environment.createSession(weights.readAllBytes(), options);
            encoder = new OnnxBertBiEncoder(environment, session, tokenizer, PoolingMode.MEAN);
        }
    }

    @Override
    protected OnnxBertBiEncoder model() {
        return encoder;
    }
}
