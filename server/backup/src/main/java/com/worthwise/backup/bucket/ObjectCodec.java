package com.worthwise.backup.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.worthwise.backup.task.Tasks;
import com.worthwise.runtime.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The envelope of every object. Integers are big-endian.
 *
 * <pre>object = "WWBK" | format version (4 bytes) | CRC-32C of the format version and the message (4 bytes) | message</pre>
 */
final class ObjectCodec {
    static final int FORMAT_VERSION = 1;

    private static final int MAGIC = 0x5757424B;
    private static final int CHECKSUM_OFFSET = 8;
    private static final int HEADER_BYTES = 12;

    private ObjectCodec() {}

    static ByteString encodeObject(int formatVersion, ByteString message) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(formatVersion);
        CRC32C checksum = new CRC32C();
        checksum.update(header.slice(Integer.BYTES, Integer.BYTES));
        message.asReadOnlyByteBufferList().forEach(checksum::update);
        return ByteString.copyFrom(header.putInt((int) checksum.getValue()).flip())
                .concat(message);
    }

    static int getChecksum(ByteString object) {
        return getHeader(object).getInt(CHECKSUM_OFFSET);
    }

    /** Returns the message of {@code object}, or throws a rejection that names {@code location}. */
    static <M> M decodeObject(ByteString object, Parser<M> parser, String location) {
        if (object.size() < HEADER_BYTES) {
            throw createDamageError(location, "it has only " + object.size() + " bytes");
        }
        int formatVersion = getHeader(object).getInt(Integer.BYTES);
        ByteString message = object.substring(HEADER_BYTES);
        if (!getHeader(encodeObject(formatVersion, message)).equals(getHeader(object))) {
            throw createDamageError(location, "its checksum does not match");
        }
        if (formatVersion != FORMAT_VERSION) {
            throw Tasks.createRejection("object " + location + " has format version " + formatVersion
                    + ", but this release reads version " + FORMAT_VERSION + ": run the release that wrote it");
        }
        try {
            return parser.parseFrom(message);
        } catch (InvalidProtocolBufferException e) {
            throw createDamageError(location, String.valueOf(e.getMessage()));
        }
    }

    static RpcException createDamageError(String location, String cause) {
        return Tasks.createRejection("object " + location + " is damaged: " + cause);
    }

    private static ByteBuffer getHeader(ByteString object) {
        return ByteBuffer.wrap(object.substring(0, HEADER_BYTES).toByteArray());
    }
}
