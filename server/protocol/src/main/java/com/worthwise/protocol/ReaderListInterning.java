package com.worthwise.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import com.worthwise.runtime.disk.Interning;
import java.io.IOException;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Makes the storage engine store each distinct reader list of a workspace once, in a table of document rows. */
public final class ReaderListInterning implements Interning {
    private final ToIntFunction<byte[]> getMessageOffset;
    private final int readersFieldNumber;

    /**
     * @param getMessageOffset returns the offset of the protobuf message with which a document's row ends
     * @param readersFieldNumber the field of that message that has the readers
     */
    public ReaderListInterning(ToIntFunction<byte[]> getMessageOffset, int readersFieldNumber) {
        this.getMessageOffset = getMessageOffset;
        this.readersFieldNumber = readersFieldNumber;
    }

    /** Returns the consecutive occurrences of the readers' field. A workspace's row has none. */
    @Override
    public @Nullable Part findPart(byte[] key, byte[] value) {
        if (Keys.isWorkspaceBoundary(UnsafeByteOperations.unsafeWrap(key))) {
            return null;
        }
        int messageOffset = Math.min(getMessageOffset.applyAsInt(value), value.length);
        CodedInputStream input = CodedInputStream.newInstance(value, messageOffset, value.length - messageOffset);
        int start = 0;
        int end = 0;
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                boolean hasReaders = WireFormat.getTagFieldNumber(tag) == readersFieldNumber;
                if (!hasReaders && end > start) {
                    break;
                }
                input.skipField(tag);
                end = input.getTotalBytesRead();
                start = hasReaders ? start : end;
            }
        } catch (IOException _) {
            // The row is stored whole, and its reader reports the damage.
            return null;
        }
        return end > start ? new Part(messageOffset + start, end - start) : null;
    }

    @Override
    public int getScopeLength(byte[] key) {
        return Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)).size();
    }
}
