package com.worthwise.gateway.console;

import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The console's files, by exact path. They hold no cluster data, so they need no key. Immutable. */
public final class ConsoleFiles {
    private static final String ROOT_PATH = "/console";

    /** The version is that of the dependency in {@code pom.xml}. */
    private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

    private static final List<String> FILE_NAMES = List.of(
            "api.js",
            "backup.js",
            "console.css",
            "console.js",
            "health.js",
            "icon.svg",
            "nodes.js",
            "page.js",
            "plots.js",
            "ranges.js",
            "search.js",
            "traffic.js",
            "view.js",
            "workspaces.js");

    /** Trusted Types make the browser refuse every assignment of a string as HTML. */
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                    + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    private final Map<String, HttpResponse> responsesByPath = new HashMap<>();

    public ConsoleFiles() {
        HttpResponse page = loadResource("index.html");
        responsesByPath.put(ROOT_PATH, page);
        responsesByPath.put(ROOT_PATH + "/", page);
        for (String name : FILE_NAMES) {
            responsesByPath.put(ROOT_PATH + "/" + name, loadResource(name));
        }
        responsesByPath.put(ROOT_PATH + "/uplot.js", loadResource(UPLOT_DIRECTORY + "uPlot.esm.js"));
        responsesByPath.put(ROOT_PATH + "/uplot.css", loadResource(UPLOT_DIRECTORY + "uPlot.min.css"));
    }

    /** Returns the response to a GET of {@code uri}, or null if it names no file of the console. */
    public @Nullable HttpResponse findFile(String uri) {
        return uri.startsWith(ROOT_PATH) ? responsesByPath.get(uri.split("\\?", 2)[0]) : null;
    }

    private static HttpResponse loadResource(String name) {
        String extension = name.substring(name.lastIndexOf('.') + 1);
        Map<String, String> headers = Map.of(
                "content-type", CONTENT_TYPES.get(extension) + "; charset=utf-8",
                "content-security-policy", CONTENT_SECURITY_POLICY,
                "x-content-type-options", "nosniff",
                "referrer-policy", "no-referrer",
                "cache-control", "no-cache");
        try (InputStream input = ConsoleFiles.class.getResourceAsStream(name)) {
            return new HttpResponse(
                    200,
                    headers,
                    Objects.requireNonNull(input, "resource " + name).readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
