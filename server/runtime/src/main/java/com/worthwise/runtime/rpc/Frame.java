package com.worthwise.runtime.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.runtime.network.NetworkThreads;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * One message on a connection between nodes.
 *
 * <pre>
 * frame = payload length (4 bytes) | type (1 byte) | code (2 bytes) | call ID (8 bytes) | payload
 * </pre>
 *
 * Integers are big-endian. The code is the protocol version in a handshake, the status in a failure, and otherwise the
 * method ID. The client numbers its frames, and the server ignores one whose ID is not above all earlier ones.
 */
public record Frame(Type type, int code, long callId, byte[] payload) {
    public static final int HEADER_BYTES = 15;

    /** A larger frame is never part of a batch. */
    static final int MAX_BATCHED_BYTES = 64 << 10;

    private static final int TYPE_OFFSET = 4;
    private static final int CALL_ID_OFFSET = 7;
    private static final int MAX_FAILURE_MESSAGE_LENGTH = 2000;
    private static final Type[] TYPES = Type.values();

    /** The ordinal is the value on the wire. */
    public enum Type {
        /** From the client: a nonce, then its advertised address. */
        HELLO,
        /** From the server: a nonce, its cluster versions, then its proof of the secret. */
        CHALLENGE,
        /** From the client: its cluster versions, then its proof of the secret. */
        PROOF,
        REQUEST,
        ONE_WAY,
        RESPONSE,
        /** The length of the message (4 bytes), the message, then the details. */
        FAILURE,
        /** From a server that is exiting: it has served no call above this frame's call ID, and never will. */
        GOAWAY,
        /** Whole requests or responses, one after the other. The call ID is their number. */
        BATCH,
        /** From the client: the ID of the timeline on which it sends the following requests. */
        TIMELINE
    }

    /** Consumes one whole frame from {@code input}. */
    static Frame readFrame(ByteBuf input) {
        byte[] payload = new byte[input.readInt()];
        Frame frame = new Frame(TYPES[input.readByte()], input.readUnsignedShort(), input.readLong(), payload);
        input.readBytes(payload);
        return frame;
    }

    static Type peekType(ByteBuf input) {
        return TYPES[input.getByte(input.readerIndex() + TYPE_OFFSET)];
    }

    /** Consumes the header of a batch from {@code input}, and returns the number of its frames. */
    static long readBatchHeader(ByteBuf input) {
        return input.skipBytes(CALL_ID_OFFSET).readLong();
    }

    /** Serializes {@code message} directly into the buffer that is written to the socket. */
    static ByteBuf encodeMessage(Type type, int code, long callId, MessageLite message) {
        int payloadBytes = message.getSerializedSize();
        if (payloadBytes > Transport.MAX_MESSAGE_BYTES) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "message of method " + code + " has " + payloadBytes + " bytes: the limit is "
                            + Transport.MAX_MESSAGE_BYTES);
        }
        ByteBuf buffer = encodeHeader(type, code, callId, payloadBytes);
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(buffer.nioBuffer(HEADER_BYTES, payloadBytes));
            message.writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot serialize a message of method " + code, e);
        }
        return buffer.writerIndex(HEADER_BYTES + payloadBytes);
    }

    /** Returns one frame with the contents of {@code encodedFrames}, which it consumes. */
    static ByteBuf combineFrames(List<ByteBuf> encodedFrames) {
        if (encodedFrames.size() == 1) {
            return encodedFrames.getFirst();
        }
        ByteBuf batch = encodeHeader(
                Type.BATCH,
                getMethodId(encodedFrames.getFirst()),
                encodedFrames.size(),
                encodedFrames.stream().mapToInt(ByteBuf::readableBytes).sum());
        for (ByteBuf frame : encodedFrames) {
            batch.writeBytes(frame);
            frame.release();
        }
        return batch;
    }

    /** Returns the method ID of a request or response, and 0 for a frame of another type. */
    static int getMethodId(ByteBuf encodedFrame) {
        return switch (TYPES[encodedFrame.getByte(TYPE_OFFSET)]) {
            case REQUEST, ONE_WAY, RESPONSE, BATCH -> encodedFrame.getUnsignedShort(TYPE_OFFSET + 1);
            default -> 0;
        };
    }

    static void setCallId(ByteBuf encodedFrame, long callId) {
        encodedFrame.setLong(CALL_ID_OFFSET, callId);
    }

    static Frame createFailure(long callId, RpcException failure) {
        String text = String.valueOf(failure.getMessage());
        byte[] message = text.substring(0, Math.min(text.length(), MAX_FAILURE_MESSAGE_LENGTH))
                .getBytes(StandardCharsets.UTF_8);
        ByteBuffer payload = ByteBuffer.allocate(
                Integer.BYTES + message.length + failure.getDetails().size());
        failure.getDetails().copyTo(payload.putInt(message.length).put(message));
        return new Frame(Type.FAILURE, failure.getStatus().ordinal(), callId, payload.array());
    }

    public ByteBuf encodeFrame() {
        return encodeHeader(type, code, callId, payload.length).writeBytes(payload);
    }

    /** Parses the payload. The {@code bytes} fields of the result share it. */
    <M> M parsePayload(Parser<M> parser) {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(payload).newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new RpcException(RpcStatus.INTERNAL, "malformed message of method " + code + ": " + e.getMessage());
        }
    }

    RpcException parseFailure() {
        int messageBytes = ByteBuffer.wrap(payload).getInt();
        int detailsStart = Integer.BYTES + messageBytes;
        return new RpcException(
                RpcStatus.values()[code],
                new String(payload, Integer.BYTES, messageBytes, StandardCharsets.UTF_8),
                UnsafeByteOperations.unsafeWrap(payload, detailsStart, payload.length - detailsStart));
    }

    private static ByteBuf encodeHeader(Type type, int code, long callId, int payloadBytes) {
        return NetworkThreads.ALLOCATOR
                .directBuffer(HEADER_BYTES + payloadBytes)
                .writeInt(payloadBytes)
                .writeByte(type.ordinal())
                .writeShort(code)
                .writeLong(callId);
    }
}
