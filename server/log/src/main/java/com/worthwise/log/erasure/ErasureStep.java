package com.worthwise.log.erasure;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** A bounded part of an erasure's scan of one table. */
public interface ErasureStep {
    /** Returns the start key of the next step, or null after the last. */
    @Nullable
    ByteString nextKey();
}
