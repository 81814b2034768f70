package com.worthwise.runtime.rpc;

import com.worthwise.runtime.ClusterSecret;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * One side of the exchange that opens a connection: HELLO, CHALLENGE, PROOF. Each side checks the other's protocol version
 * and its HMAC over both nonces, so the secret is never sent and a recorded exchange cannot be replayed. A TIMELINE frame
 * follows, and is repeated whenever the client's timeline changes.
 */
public final class Handshake {
    /** The version of all messages between nodes. A node speaks only this one. */
    static final int PROTOCOL_VERSION = 4;

    static final int MAX_PAYLOAD_BYTES = 1024;
    static final int TIMEOUT_SECONDS = 10;

    private static final int NONCE_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final ClusterSecret secret;
    private final byte[] ownNonce = new byte[NONCE_BYTES];
    private byte[] clientNonce = {};

    Handshake(ClusterSecret secret) {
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
        return createFrame(Frame.Type.CHALLENGE, ownNonce, secret.signMessage("server", clientNonce, ownNonce));
    }

    Frame answerChallenge(Frame challenge) {
        byte[] serverNonce = Arrays.copyOf(challenge.payload(), NONCE_BYTES);
        verifyFrame(
                challenge,
                createFrame(Frame.Type.CHALLENGE, serverNonce, secret.signMessage("server", ownNonce, serverNonce)));
        return createProof(ownNonce, serverNonce);
    }

    void verifyProof(Frame proof) {
        verifyFrame(proof, createProof(clientNonce, ownNonce));
    }

    private Frame createProof(byte[] firstNonce, byte[] secondNonce) {
        return createFrame(Frame.Type.PROOF, secret.signMessage("client", firstNonce, secondNonce), new byte[0]);
    }

    private static void verifyFrame(Frame actual, Frame expected) {
        if (actual.code() != expected.code()) {
            throw new RpcException(
                    RpcStatus.UNREACHABLE,
                    "the peer has node protocol version " + actual.code() + ", but this node has version "
                            + expected.code() + ": all nodes must run the same release");
        }
        if (actual.type() != expected.type() || !MessageDigest.isEqual(actual.payload(), expected.payload())) {
            throw new RpcException(
                    RpcStatus.UNREACHABLE, "the peer belongs to another cluster: its secret or cluster.name differs");
        }
    }

    private static Frame createFrame(Frame.Type type, byte[] first, byte[] second) {
        return new Frame(
                type,
                PROTOCOL_VERSION,
                0,
                ByteBuffer.allocate(first.length + second.length)
                        .put(first)
                        .put(second)
                        .array());
    }
}
