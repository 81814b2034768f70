package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.WriteResult;
import java.util.List;

/**
 * The effects of the operations of one command. Keys and texts share the command's bytes.
 *
 * @param results one for each operation
 * @param changes in version order. The change of a patch has no text.
 * @param replacedChunkLists for each change, the chunk list of the live document that it replaced, or empty
 */
public record AppliedWrites(List<WriteResult> results, List<Change> changes, List<ByteString> replacedChunkLists) {
    static final AppliedWrites NONE = new AppliedWrites(List.of(), List.of(), List.of());
}
