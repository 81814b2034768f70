package com.worthwise.runtime.rpc;

import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.format.ClusterVersion;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * One side of the exchange that opens a connection: HELLO, CHALLENGE, PROOF. Each side checks the other's protocol version
 * and its HMAC over both nonces and its cluster versions, so the secret is never sent and a recorded exchange cannot be replayed. A TIMELINE frame
 * follows, and is repeated whenever the client's timeline changes.
 */
public final class Handshake {
    /** The version of the frames and of this exchange. Messages belong to the {@link ClusterVersion}, so it no longer changes. */
    static final int PROTOCOL_VERSION = 4;

    static final int MAX_PAYLOAD_BYTES = 1024;
    static final int TIMEOUT_SECONDS = 10;

    private static final int NONCE_BYTES = 16;
    private static final int VERSION_BYTES = 3 * Integer.BYTES;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ClusterSecret secret;
    private final PeerVersions versions;
    private final byte[] ownNonce = new byte[NONCE_BYTES];
    private byte[] clientNonce = {};

    Handshake(ClusterSecret secret, PeerVersions versions) {
        this.versions = versions;
        this.secret = secret;
        RANDOM.nextBytes(ownNonce);
    }

    /** Returns the address that the sender of {@code hello} claims to have. */
    public static String getSenderAddress(Frame hello) {
        return new String(hello.payload(), NONCE_BYTES, hello.payload().length - NONCE_BYTES, StandardCharsets.UTF_8);
    }

    static Frame createTimelineFrame(long timelineId) {
        return createFrame(
                Frame.Type.TIMELINE,
                ByteBuffer.allocate(Long.BYTES).putLong(timelineId).array(),
                new byte[0]);
    }

    static long parseTimelineId(Frame frame) {
        return ByteBuffer.wrap(frame.payload()).getLong();
    }

    Frame createHello(String ownAddress) {
        return createFrame(Frame.Type.HELLO, ownNonce, ownAddress.getBytes(StandardCharsets.UTF_8));
    }

    Frame answerHello(Frame hello) {
        clientNonce = Arrays.copyOf(hello.payload(), NONCE_BYTES);
        return createChallenge(clientNonce, ownNonce, encodeOwnVersions());
    }

    Frame answerChallenge(Channel channel, Frame challenge) {
        byte[] prefix = Arrays.copyOf(challenge.payload(), NONCE_BYTES + VERSION_BYTES);
        byte[] serverNonce = Arrays.copyOf(prefix, NONCE_BYTES);
        byte[] serverVersions = Arrays.copyOfRange(prefix, NONCE_BYTES, prefix.length);
        verifyFrame(challenge, createChallenge(ownNonce, serverNonce, serverVersions));
        versions.admitPeer(channel, decodeVersions(serverVersions));
        return createProof(ownNonce, serverNonce, encodeOwnVersions());
    }

    void verifyProof(Channel channel, Frame proof) {
        byte[] clientVersions = Arrays.copyOf(proof.payload(), VERSION_BYTES);
        verifyFrame(proof, createProof(clientNonce, ownNonce, clientVersions));
        versions.admitPeer(channel, decodeVersions(clientVersions));
    }

    private Frame createChallenge(byte[] firstNonce, byte[] secondNonce, byte[] senderVersions) {
        byte[] prefix = concatenateBytes(secondNonce, senderVersions);
        return createFrame(Frame.Type.CHALLENGE, prefix, secret.signMessage("server", firstNonce, prefix));
    }

    private Frame createProof(byte[] firstNonce, byte[] secondNonce, byte[] senderVersions) {
        return createFrame(
                Frame.Type.PROOF,
                senderVersions,
                secret.signMessage("client", firstNonce, concatenateBytes(secondNonce, senderVersions)));
    }

    private byte[] encodeOwnVersions() {
        ClusterVersion.State state = versions.getOwnState();
        return ByteBuffer.allocate(VERSION_BYTES)
                .putInt(state.active())
                .putInt(state.required())
                .putInt(state.newest())
                .array();
    }

    private static ClusterVersion.State decodeVersions(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new ClusterVersion.State(buffer.getInt(), buffer.getInt(), buffer.getInt());
    }

    private static void verifyFrame(Frame actual, Frame expected) {
        if (actual.code() != expected.code()) {
            throw new RpcException(
                    RpcStatus.UNREACHABLE,
                    "the peer has node protocol version " + actual.code() + ", but this node has version "
                            + expected.code() + ": an upgrade from a release before 0.2.0 must stop every node");
        }
        if (actual.type() != expected.type() || !MessageDigest.isEqual(actual.payload(), expected.payload())) {
            throw new RpcException(
                    RpcStatus.UNREACHABLE, "the peer belongs to another cluster: its secret or cluster.name differs");
        }
    }

    private static Frame createFrame(Frame.Type type, byte[] first, byte[] second) {
        return new Frame(type, PROTOCOL_VERSION, 0, concatenateBytes(first, second));
    }

    private static byte[] concatenateBytes(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }
}
