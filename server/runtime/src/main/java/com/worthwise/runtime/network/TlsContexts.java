package com.worthwise.runtime.network;

import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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

    /** Returns the context of a node's listener. */
    public static SslContext createNodeServerContext(Settings settings) {
        Path certificateFile = getRequiredFile(settings, RuntimeSettings.TLS_CERTIFICATE_FILE);
        Path keyFile = getRequiredFile(settings, RuntimeSettings.TLS_KEY_FILE);
        return buildContext(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()));
    }

    /** Returns the context for connections to other nodes. */
    public static SslContext createNodeClientContext(Settings settings) {
        return createClientContext(getRequiredFile(settings, RuntimeSettings.TLS_CA_FILE));
    }

    /** Throws {@link IllegalArgumentException} unless a peer with the same authority could connect to this node as {@code host}. */
    public static void checkHandshake(Settings settings, String host) {
        SslHandler client = createNodeClientContext(settings).newHandler(ByteBufAllocator.DEFAULT, host, 0);
        EmbeddedChannel serverChannel =
                new EmbeddedChannel(createNodeServerContext(settings).newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel clientChannel = new EmbeddedChannel(client);
        try {
            while (!clientChannel.outboundMessages().isEmpty()) {
                forwardMessages(clientChannel, serverChannel);
                forwardMessages(serverChannel, clientChannel);
            }
            if (!client.handshakeFuture().isSuccess()) {
                throw new IllegalArgumentException(
                        "the TLS handshake with this node's own certificate did not complete");
            }
        } catch (DecoderException e) {
            throw new IllegalArgumentException(
                    "peers would reject the certificate or key for host=" + host + ": "
                            + Stream.iterate((Throwable) e, Objects::nonNull, Throwable::getCause)
                                    .toList()
                                    .getLast(),
                    e);
        } finally {
            for (EmbeddedChannel channel : List.of(clientChannel, serverChannel)) {
                channel.pipeline().close();
                channel.releaseOutbound();
            }
        }
    }

    private static void forwardMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
        for (Object message = sender.readOutbound(); message != null; message = sender.readOutbound()) {
            receiver.writeInbound(message);
        }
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
