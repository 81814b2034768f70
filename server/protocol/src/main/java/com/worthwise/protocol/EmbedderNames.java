package com.worthwise.protocol;

import com.worthwise.protocol.message.ModelRecord;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of embedders. Messages and stored rows have the empty string in place of the API's name {@code default}. */
public final class EmbedderNames {
    public static final String DEFAULT = "";
    public static final String SYNTAX = "1 to 64 lower-case letters, digits, hyphens and underscores";

    private static final String DEFAULT_IN_API = "default";
    private static final Pattern NAME = Pattern.compile("[a-z0-9_-]{1,64}");

    private EmbedderNames() {}

    /** Returns the name in messages for {@code apiName}, or null unless that has {@link #SYNTAX}. */
    public static @Nullable String parseName(String apiName) {
        if (!NAME.matcher(apiName).matches()) {
            return null;
        }
        return apiName.equals(DEFAULT_IN_API) ? DEFAULT : apiName;
    }

    /** Returns the name of {@code embedder} in the HTTP API and the command line. */
    public static String formatName(String embedder) {
        return embedder.isEmpty() ? DEFAULT_IN_API : embedder;
    }

    /** Returns the key of the setting {@code suffix}, such as {@code model}, of {@code embedder}. */
    public static String formatKey(String embedder, String suffix) {
        return (embedder.isEmpty() ? "embedder." : "embedders." + embedder + ".") + suffix;
    }

    /** Describes the settings of {@code model} that decide its vectors. */
    public static String describeIdentity(ModelRecord model) {
        String name = model.getEmbedder();
        return formatKey(name, "model") + "=" + model.getModel() + " " + formatKey(name, "dimensions") + "="
                + model.getDimensions() + " " + formatKey(name, "document_prefix") + "=\"" + model.getDocumentPrefix()
                + "\"";
    }
}
