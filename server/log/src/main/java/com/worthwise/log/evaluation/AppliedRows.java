package com.worthwise.log.evaluation;

import com.google.protobuf.ByteString;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.Keys;

/** Reads the rows that a replica has applied. It can block on the disk. */
public class AppliedRows implements RowSource {
    private final PartitionState state;

    public AppliedRows(PartitionState state) {
        this.state = state;
    }

    @Override
    public ByteString readRow(ByteString key) {
        return Keys.isWorkspaceBoundary(key) ? state.readStoredWorkspace(key) : state.readStoredRow(key);
    }

    @Override
    public StoredText readText(ByteString documentKey) {
        return state.readStoredText(documentKey);
    }
}
