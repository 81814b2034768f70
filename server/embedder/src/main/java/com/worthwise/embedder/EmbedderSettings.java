package com.worthwise.embedder;

import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;

/** Settings of an embedding model and of the client that calls it. The constants have the keys of the embedder {@code default}. */
public final class EmbedderSettings {
    public static final int MAX_DIMENSIONS = 8192;

    private static final String NAMED_PREFIX = "embedders.";

    public static final Setting<String> DOCUMENT_URL = declareUrl(
            "embedder.document_url",
            "Endpoint that embeds chunks, such as https://api.openai.com/v1/embeddings. Vector and gateway nodes need it.");
    public static final Setting<String> QUERY_URL =
            declareUrl("embedder.query_url", "Endpoint that embeds queries. If empty, embedder.document_url.");
    public static final Setting<String> MODEL =
            Setting.ofString("embedder.model", "fake", "Model name, sent in each request and recorded with vectors.");
    public static final Setting<Integer> DIMENSIONS =
            Setting.ofInteger("embedder.dimensions", 768, 1, MAX_DIMENSIONS, "Number of values in a vector.");
    public static final Setting<Boolean> SEND_DIMENSIONS = Setting.ofBoolean(
            "embedder.send_dimensions",
            false,
            "Send embedder.dimensions in each request, to shorten the vectors of a model that supports it."
                    + " Other models refuse the parameter.");
    public static final Setting<String> ENCODING_FORMAT = new Setting<>(
            "embedder.encoding_format",
            "base64",
            "base64, float or none",
            "The encoding_format of each request. none omits the parameter, for a server that refuses it.",
            text -> {
                if (!text.matches("base64|float|none")) {
                    throw new IllegalArgumentException("not an encoding format");
                }
                return text;
            });
    public static final Setting<String> API_KEY_FILE = Setting.ofString(
            "embedder.api_key_file", "", "File that holds the key of the embedder. If empty, none is sent.");

    public static final Setting<String> API_KEY_HEADER = new Setting<>(
            "embedder.api_key_header",
            "authorization",
            "a header name",
            "Header that carries the key: authorization as a bearer token, any other, such as Azure's api-key, as it is.",
            text -> {
                if (!text.matches("[A-Za-z0-9_-]+")) {
                    throw new IllegalArgumentException("not a header name");
                }
                return text.toLowerCase(Locale.ROOT);
            });
    public static final Setting<Integer> MAX_BATCH_INPUTS =
            Setting.ofInteger("embedder.max_batch_inputs", 32, 1, 2048, "Maximum number of texts in one request.");
    public static final Setting<Integer> MAX_BATCH_BYTES = Setting.ofInteger(
            "embedder.max_batch_bytes", 262_144, 8192, 16 << 20, "Maximum total size of the texts in one request.");
    public static final Setting<Duration> DOCUMENT_TIMEOUT =
            Setting.ofDuration("embedder.document_timeout", "30s", "Timeout of a request that embeds chunks.");
    public static final Setting<Duration> QUERY_TIMEOUT =
            Setting.ofDuration("embedder.query_timeout", "5s", "Timeout of a request that embeds queries.");
    public static final Setting<String> DOCUMENT_PREFIX = Setting.ofString(
            "embedder.document_prefix", "", "Text put before each chunk, such as \"passage:\". A space follows it.");
    public static final Setting<String> QUERY_PREFIX = Setting.ofString(
            "embedder.query_prefix", "", "Text put before each query, such as \"query:\". A space follows it.");

    public static final Setting<Duration> QUERY_CHECK_INTERVAL = Setting.ofDuration(
            "embedder.query_check_interval",
            "0s",
            "Time after a passed check of the model for which a gateway embeds queries without another, and can miss a change.");
    public static final Setting<Duration> IDLE_CHECK_INTERVAL = Setting.ofDuration(
            "embedder.idle_check_interval",
            "30s",
            "Interval at which a node without requests checks the model. 0s: never, and no stored chunk is embedded again each hour, so that the server can unload the model.");
    public static final Setting<Integer> MIN_MODEL_SIMILARITY_PERCENT = Setting.ofInteger(
            "embedder.min_model_similarity_percent",
            97,
            0,
            99,
            "Cosine similarity between a new and a stored vector of one text below which the model counts as changed. 0: accept any model.");

    public static final List<Setting<?>> ALL = List.of(
            DOCUMENT_URL,
            QUERY_URL,
            MODEL,
            DIMENSIONS,
            SEND_DIMENSIONS,
            ENCODING_FORMAT,
            API_KEY_FILE,
            API_KEY_HEADER,
            MAX_BATCH_INPUTS,
            MAX_BATCH_BYTES,
            DOCUMENT_TIMEOUT,
            QUERY_TIMEOUT,
            QUERY_CHECK_INTERVAL,
            IDLE_CHECK_INTERVAL,
            MIN_MODEL_SIMILARITY_PERCENT,
            DOCUMENT_PREFIX,
            QUERY_PREFIX);

    private EmbedderSettings() {}

    /** Returns {@code setting}, which is one of {@link #ALL}, under the key that it has for {@code embedder}. */
    public static <T> Setting<T> selectSetting(String embedder, Setting<T> setting) {
        return new Setting<>(
                EmbedderNames.formatKey(
                        embedder, setting.key().substring(setting.key().indexOf('.') + 1)),
                setting.defaultValue(),
                setting.acceptedValues(),
                setting.description(),
                setting.parser());
    }

    /** Returns the embedders of {@code settings} in name order. Beside named ones, {@code default} counts only if it has a URL. */
    public static List<String> listEmbedders(Settings settings) {
        SortedSet<String> embedders = listNamedEmbedders(settings);
        if (embedders.isEmpty() || !settings.get(DOCUMENT_URL).isEmpty()) {
            embedders.add(EmbedderNames.DEFAULT);
        }
        return List.copyOf(embedders);
    }

    /** Returns {@code declarations} under the keys of each {@code embedders.NAME} that {@code settings} mention. */
    public static List<Setting<?>> listNamedSettings(Settings settings, List<Setting<?>> declarations) {
        return listNamedEmbedders(settings).stream()
                .<Setting<?>>flatMap(embedder -> declarations.stream().map(setting -> selectSetting(embedder, setting)))
                .toList();
    }

    /** Returns the part of the identity of each embedder that {@code settings} determine. */
    public static List<ModelRecord> describeModels(Settings settings) {
        return listEmbedders(settings).stream()
                .map(embedder -> describeModel(settings, embedder))
                .toList();
    }

    /** Returns the part of the identity of {@code embedder} that {@code settings} determine. It has no reference vector. */
    public static ModelRecord describeModel(Settings settings, String embedder) {
        return ModelRecord.newBuilder()
                .setEmbedder(embedder)
                .setModel(settings.get(selectSetting(embedder, MODEL)))
                .setDimensions(settings.get(selectSetting(embedder, DIMENSIONS)))
                .setDocumentPrefix(settings.get(selectSetting(embedder, DOCUMENT_PREFIX)))
                .setQueryPrefix(settings.get(selectSetting(embedder, QUERY_PREFIX)))
                .build();
    }

    /** Returns the label of {@code pool}, which is {@code documents} or {@code queries}, in the metrics and logs of {@code embedder}. */
    public static String formatPool(String embedder, String pool) {
        return embedder.isEmpty() ? pool : embedder + "/" + pool;
    }

    private static SortedSet<String> listNamedEmbedders(Settings settings) {
        SortedSet<String> embedders = new TreeSet<>();
        for (String key : new TreeSet<>(settings.values().keySet())) {
            if (key.startsWith(NAMED_PREFIX)) {
                String name = EmbedderNames.parseName(
                        key.substring(NAMED_PREFIX.length(), Math.max(NAMED_PREFIX.length(), key.lastIndexOf('.'))));
                if (name == null || name.isEmpty()) {
                    throw new IllegalArgumentException(
                            "invalid setting " + key + ": expected embedders.NAME.KEY with a NAME of "
                                    + EmbedderNames.SYNTAX + ". The embedder default has the keys embedder.KEY");
                }
                embedders.add(name);
            }
        }
        return embedders;
    }

    private static Setting<String> declareUrl(String key, String description) {
        return new Setting<>(key, "", "an http or https URL whose path ends in /embeddings", description, text -> {
            if (!text.isEmpty() && !isEndpoint(URI.create(text))) {
                throw new IllegalArgumentException("not the URL of an embeddings endpoint");
            }
            return text;
        });
    }

    private static boolean isEndpoint(URI url) {
        return ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
                && Addresses.parseOrigin(url).getPort() > 0
                && url.getPath().endsWith("/embeddings");
    }
}
