package com.worthwise.gateway.search;

import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.rpc.RpcException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The end of a read from one shard.
 *
 * @param response null if no replica answered in time
 * @param freshness that of the response, or else the last one known
 * @param failure the last refusal, if there is no response
 */
record ShardAnswer<R>(
        ShardDescriptor shard,
        @Nullable R response,
        Freshness freshness,
        @Nullable RpcException failure) {
    <T> ShardAnswer<T> mapResponse(Function<R, T> mapper) {
        return new ShardAnswer<>(shard, response == null ? null : mapper.apply(response), freshness, failure);
    }
}
