package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Change;
import java.util.List;

/**
 * The effects of one write batch of a command. Keys and texts share the command's bytes.
 *
 * @param changes in version order. The change of a patch has no text.
 * @param replacedChunkLists for each change, the chunk list of the live document that it replaced, or empty
 */
public record AppliedWrites(List<Change> changes, List<ByteString> replacedChunkLists) {}
