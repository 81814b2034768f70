package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;

/** What the audit line of a request says about a target that is not in its path. Thread-safe. */
public final class AuditFields {
    private static final int MAX_VALUE_LENGTH = 1000;

    private final StringBuilder fields = new StringBuilder();

    /** Returns {@code value}. The line has it percent-encoded, and shortened if it is long. */
    public synchronized String addField(String name, String value) {
        String shortened = value.length() > MAX_VALUE_LENGTH ? value.substring(0, MAX_VALUE_LENGTH) + "..." : value;
        fields.append(" " + name + "=\"" + URLEncoder.encode(shortened, UTF_8).replace("+", "%20") + "\"");
        return value;
    }

    /** Returns {@code value}, which the line has only if it is true. */
    public boolean addFlag(String name, boolean value) {
        if (value) {
            addField(name, "true");
        }
        return value;
    }

    /** Returns the fields, each after a space. */
    public synchronized String formatFields() {
        return fields.toString();
    }
}
