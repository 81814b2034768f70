package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Replaces the edited text of puts by a delta or a new page, before they enter the log. Thread-safe. It reads the
 * applied rows without ordering, so the evaluation checks the base of each delta again.
 */
final class TextEncoder {
    private final PartitionState state;
    /** A delta for one of these documents would be refused, because its base is about to be replaced. */
    private final Map<ByteString, Integer> unappliedPageCounts = new ConcurrentHashMap<>();

    TextEncoder(PartitionState state) {
        this.state = state;
    }

    /** Returns the fields of {@code row} that {@link TextDeltas#encodeText} needs, or an empty change if the next put must be a page. */
    Change describeBase(ByteString key, DocumentRow row) {
        if (!row.hasHeader() || unappliedPageCounts.containsKey(key) || state.isTextLost(row)) {
            return Change.getDefaultInstance();
        }
        Change.Builder base = Change.newBuilder()
                .setHeader(
                        DocumentHeader.newBuilder().setChunkList(row.getHeader().getChunkList()))
                .setTextVersion(row.getTextVersion());
        return (row.hasDelta() ? base.setDelta(row.getDelta()) : base).build();
    }

    /** Encodes a put of edited text for the stored {@code row}. {@code response} must complete when its outcome is decided. */
    WriteOperation encodePut(WriteOperation operation, DocumentRow row, CompletableFuture<?> response) {
        ByteString key = operation.getKey();
        PutDocument put = operation.getPut();
        Change base = describeBase(key, row);
        TextDelta delta = base.hasHeader()
                ? TextDeltas.encodeText(
                        new PageText(put.getEditedText()),
                        new ChunkList(put.getHeader().getChunkList()),
                        base)
                : null;
        if (delta != null) {
            return operation.toBuilder().setPut(put.toBuilder().setDelta(delta)).build();
        }
        unappliedPageCounts.merge(key, 1, Integer::sum);
        response.whenComplete(
                (_, _) -> unappliedPageCounts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1));
        return TextDeltas.forbidDelta(operation);
    }
}
