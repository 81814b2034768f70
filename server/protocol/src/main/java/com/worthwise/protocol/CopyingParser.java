package com.worthwise.protocol;

import com.google.protobuf.AbstractParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * Copies the {@code bytes} fields of a request with a filter. The filter's strings are always copied, so an aliased key would
 * keep a second copy of them reachable.
 */
final class CopyingParser<M extends MessageLite> extends AbstractParser<M> {
    private final Parser<M> delegate;

    CopyingParser(Parser<M> delegate) {
        this.delegate = delegate;
    }

    @Override
    public M parsePartialFrom(CodedInputStream input, ExtensionRegistryLite registry)
            throws InvalidProtocolBufferException {
        input.enableAliasing(false);
        return delegate.parsePartialFrom(input, registry);
    }
}
