package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Presents consecutive layers as one. */
public final class MergingCursor implements EntryCursor {
    private final List<? extends Layer> layers;
    private final List<EntryCursor> cursors;

    /** {@code layers} has the newest first. */
    <L extends Layer> MergingCursor(List<L> layers, Function<L, EntryCursor> openCursor) {
        this.layers = layers;
        cursors = layers.stream().map(openCursor).toList();
    }

    @Override
    public void seek(byte[] key) {
        ByteString workspaceKey = Keys.findWorkspaceKey(UnsafeByteOperations.unsafeWrap(key));
        byte[] layerKey = key;
        for (int index = 0; index < cursors.size(); index++) {
            cursors.get(index).seek(layerKey);
            if (workspaceKey != null && layers.get(index).deletesWorkspace(workspaceKey.toByteArray())) {
                layerKey = DocumentEntry.getPrefixEnd(workspaceKey);
            }
        }
    }

    @Override
    public byte @Nullable [] getKey() {
        byte[] minKey = null;
        for (EntryCursor cursor : cursors) {
            byte[] key = cursor.getKey();
            if (key != null && (minKey == null || Arrays.compareUnsigned(key, minKey) < 0)) {
                minKey = key;
            }
        }
        return minKey;
    }

    @Override
    public DocumentEntry takeEntry() {
        byte[] key = getKey();
        DocumentEntry merged = null;
        for (int index = 0; index < cursors.size(); index++) {
            if (Arrays.equals(cursors.get(index).getKey(), key)) {
                DocumentEntry entry = cursors.get(index).takeEntry();
                if (entry.isWorkspaceDeletion()) {
                    byte[] endKey = DocumentEntry.getPrefixEnd(entry.getKey());
                    cursors.subList(index + 1, cursors.size()).forEach(older -> older.seek(endKey));
                    return entry;
                }
                merged = merged == null ? entry : merged.mergeWithOlder(entry);
            }
        }
        return Objects.requireNonNull(merged);
    }
}
