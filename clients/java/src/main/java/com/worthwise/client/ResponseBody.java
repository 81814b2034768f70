package com.worthwise.client;

import java.io.IOException;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow.Subscription;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A response body for which the caller waits with a deadline. {@code HttpRequest.timeout} ends with the headers, and the
 * future of {@code sendAsync} completes on the common pool, which the application may have occupied.
 */
final class ResponseBody implements BodySubscriber<ResponseBody> {
    private final BodySubscriber<byte[]> bytes = BodySubscribers.ofByteArray();
    private final CompletableFuture<Subscription> subscription = new CompletableFuture<>();

    /** Closes the connection if the body is incomplete at {@code deadlineNanos}, or if the thread is interrupted. */
    byte[] readBytes(long deadlineNanos) throws IOException, InterruptedException {
        CompletableFuture<byte[]> result = bytes.getBody().toCompletableFuture();
        try {
            return result.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            throw new HttpTimeoutException("the response body timed out");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            if (!result.isDone()) {
                var _ = subscription.thenAccept(Subscription::cancel);
            }
        }
    }

    @Override
    public CompletionStage<ResponseBody> getBody() {
        return CompletableFuture.completedFuture(this);
    }

    @Override
    public void onSubscribe(Subscription newSubscription) {
        bytes.onSubscribe(newSubscription);
        subscription.complete(newSubscription);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
        bytes.onNext(buffers);
    }

    @Override
    public void onError(Throwable error) {
        bytes.onError(error);
    }

    @Override
    public void onComplete() {
        bytes.onComplete();
    }
}
