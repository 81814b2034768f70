package com.worthwise.runtime.network;

import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Builds TLS contexts from PEM files. A client checks that the certificate names the host that it dialed. */
public final class TlsContexts {
    private TlsContexts() {}

    public static boolean isTlsEnabled(Settings settings) {
        return !settings.get(RuntimeSettings.TLS_CERTIFICATE_FILE).isEmpty()
                || !settings.get(RuntimeSettings.TLS_KEY_FILE).isEmpty()
                || !settings.get(RuntimeSettings.TLS_CA_FILE).isEmpty();
    }

    /** Returns the context of a node's listener, or null if TLS is off. */
    public static @Nullable SslContext createNodeServerContext(Settings settings) {
        if (!isTlsEnabled(settings)) {
            return null;
        }
        Path certificateFile = getRequiredFile(settings, RuntimeSettings.TLS_CERTIFICATE_FILE);
        Path keyFile = getRequiredFile(settings, RuntimeSettings.TLS_KEY_FILE);
        return buildContext(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()));
    }

    /** Returns the context for connections to other nodes, or null if TLS is off. */
    public static @Nullable SslContext createNodeClientContext(Settings settings) {
        return isTlsEnabled(settings)
                ? createClientContext(getRequiredFile(settings, RuntimeSettings.TLS_CA_FILE))
                : null;
    }

    /** Returns a context that trusts {@code caFile}, or the trust store of the JDK if it is null. */
    public static SslContext createClientContext(@Nullable Path caFile) {
        SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        return buildContext(caFile == null ? builder : builder.trustManager(caFile.toFile()));
    }

    private static SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.protocols("TLSv1.3", "TLSv1.2").build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("invalid TLS certificate or key: " + e.getMessage(), e);
        }
    }

    private static Path getRequiredFile(Settings settings, Setting<String> setting) {
        Path file = Path.of(settings.get(setting));
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new IllegalArgumentException(
                    "TLS needs a readable file in " + setting.key() + ", which is \"" + file + "\"");
        }
        return file;
    }
}
