package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.Keys;

/** The rules for workspace and document IDs. */
public final class Identifiers {
    private Identifiers() {}

    /** Returns {@code id}, or throws an error that calls it {@code name}. */
    public static String requireValid(String id, String name) {
        int sizeBytes = id.getBytes(UTF_8).length;
        if (sizeBytes < 1 || sizeBytes > Keys.MAX_ID_BYTES) {
            throw ApiException.ofInvalidRequest(
                    name + " must have 1 to " + Keys.MAX_ID_BYTES + " bytes of UTF-8, but has " + sizeBytes);
        }
        if (id.equals(".") || id.equals("..")) {
            throw ApiException.ofInvalidRequest(name + " must not be \".\" or \"..\"");
        }
        for (int index = 0; index < id.length(); index++) {
            if (Character.isISOControl(id.charAt(index))) {
                throw ApiException.ofInvalidRequest(
                        "%s contains the control character U+%04X".formatted(name, (int) id.charAt(index)));
            }
        }
        return id;
    }

    /** Returns the name in messages for the value of the field {@code embedder}. */
    public static String parseEmbedder(String value) {
        String embedder = EmbedderNames.parseName(value);
        if (embedder == null) {
            throw ApiException.ofInvalidRequest(
                    "embedder must have " + EmbedderNames.SYNTAX + ", but is " + ApiException.quoteInput(value));
        }
        return embedder;
    }
}
