package com.worthwise.gateway.admission;

import com.worthwise.gateway.http.ApiException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request in an {@link AdmissionControl}, whose lock guards the fields. */
public final class Ticket {
    final AdmissionControl.Flow flow;
    final RequestKind kind;
    final int cost;

    /** The cost of the flow's unanswered requests when this one arrived, its own included. */
    final long flowCost;

    /** The number of those requests, without this one. */
    final int earlierRequestCount;

    final long sequenceNumber;
    final long arrivalNanos;

    /** In the order in which the request passes them. It holds a slot of the first {@link #slotCount}. */
    final AdmissionQueue[] queues;

    int slotCount;
    long startNanos;
    boolean served = true;

    /** Null if the request has never waited. */
    @Nullable
    CompletableFuture<@Nullable Void> admission;

    @Nullable
    ApiException refusal;

    Ticket(AdmissionControl.Flow flow, int cost, long sequenceNumber, long arrivalNanos, AdmissionQueue[] queues) {
        this.flow = flow;
        kind = flow.key.kind();
        this.cost = cost;
        flowCost = flow.cost;
        earlierRequestCount = flow.requestCount - 1;
        this.sequenceNumber = sequenceNumber;
        this.arrivalNanos = arrivalNanos;
        this.queues = queues;
    }

    /** Returns null if the request may run at once. Otherwise the future completes when it may, or fails with its refusal. */
    public @Nullable CompletableFuture<@Nullable Void> getAdmission() {
        return admission;
    }
}
