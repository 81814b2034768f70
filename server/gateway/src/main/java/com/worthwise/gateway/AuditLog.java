package com.worthwise.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.http.AuditFields;
import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.runtime.http.HttpResponse;
import java.net.URLEncoder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the requests that change, or try to change, a whole workspace or the cluster. */
final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayService.class);
    private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[^!-~]|[\"\\\\=]");

    private AuditLog() {}

    /** Returns {@code response}. {@code route} and {@code permissions} are null if the request failed before they were known. */
    static HttpResponse recordResponse(
            @Nullable Route route,
            String uri,
            RequestTrace trace,
            @Nullable Permissions permissions,
            HttpResponse response) {
        return recordResponse(route, uri, null, trace, permissions, response);
    }

    /** The same for a request whose handler has run, and has named its target in {@code fields}. */
    static HttpResponse recordResponse(
            @Nullable Route route,
            String uri,
            @Nullable AuditFields fields,
            RequestTrace trace,
            @Nullable Permissions permissions,
            HttpResponse response) {
        if (route != null && permissions != null && route.isAudited()) {
            String target = escapeBytes(uri);
            String workspaceId = route.extractParameters(target.split("\\?", 2)[0].split("/", -1))
                    .get("workspace_id");
            LOGGER.info(
                    "audit: {} {}{}{} key_id={} status={}{}",
                    route.method(),
                    target,
                    workspaceId == null ? "" : " workspace_id=\"" + workspaceId + "\"",
                    fields == null ? "" : fields.formatFields(),
                    permissions.keyId(),
                    response.status(),
                    trace.requestId().isEmpty() ? "" : " request_id=" + escapeBytes(trace.requestId()));
        }
        return response;
    }

    /** Percent-encodes what could end a field or a line. Each character of {@code value} stands for one byte. */
    static String escapeBytes(String value) {
        return UNSAFE_CHARACTER.matcher(value).replaceAll(match -> URLEncoder.encode(match.group(), ISO_8859_1));
    }
}
