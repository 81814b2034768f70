package com.worthwise.vector.rows;

import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Everything that must be equal for two codes to be comparable. Each document row carries the fingerprint, so it is
 * copied with the rows.
 */
public record ModelIdentity(String embedder, String description) {
    private static final byte[] KEY = {0};

    public static ModelIdentity describeModel(String embedder, String model, VectorCodec codec) {
        return new ModelIdentity(
                embedder,
                (embedder.isEmpty() ? "" : "embedder=" + embedder + " ") + "model=" + model + " dimensions="
                        + codec.getDimensions() + " bits=" + codec.getBitsPerDimension());
    }

    public int getFingerprint() {
        return description.hashCode();
    }

    /** Returns a description of the model of the rows in {@code database} if it is another one, and otherwise null. */
    public @Nullable String findConflictingModel(Database database) {
        byte[] recorded = database.getValue(VectorTables.MODEL, KEY);
        String recordedDescription = recorded == null ? description : new String(recorded, StandardCharsets.UTF_8);
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(database, VectorTables.DOCUMENTS)) {
            if (!cursor.advance()) {
                return null;
            }
            // Two descriptions can have the same fingerprint.
            if (!recordedDescription.equals(description)) {
                return recordedDescription;
            }
            return new DocumentRow(cursor.getValue()).getModelFingerprint() == getFingerprint()
                    ? null
                    : "the model of the copied replica";
        }
    }

    public void recordModel(Database database) {
        byte[] value = description.getBytes(StandardCharsets.UTF_8);
        if (!Arrays.equals(database.getValue(VectorTables.MODEL, KEY), value)) {
            WriteBatch batch = new WriteBatch();
            batch.put(VectorTables.MODEL, KEY, value);
            database.write(batch);
        }
    }

    /** Throws REJECTED unless {@code callerDescription}, which another node has sent, names this model. */
    public void requireSameModel(String callerDescription) {
        if (!callerDescription.equals(description)) {
            throw new RpcException(
                    RpcStatus.REJECTED, "the peer has " + description + ", but the caller has " + callerDescription);
        }
    }
}
