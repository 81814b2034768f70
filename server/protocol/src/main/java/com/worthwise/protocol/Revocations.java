package com.worthwise.protocol;

import com.worthwise.protocol.message.WriteOperation;
import java.util.List;

/** Identifies the writes that can revoke access, which go ahead of others in an overload. */
public final class Revocations {
    private Revocations() {}

    /** Returns true if each of {@code operations} is a delete, a restriction, or a patch with readers. */
    public static boolean hasOnlyRevocations(List<WriteOperation> operations) {
        for (WriteOperation operation : operations) {
            if (!operation.hasDelete()
                    && !operation.hasDeleteWorkspace()
                    && !operation.getPatch().hasReaders()) {
                return false;
            }
        }
        return true;
    }
}
