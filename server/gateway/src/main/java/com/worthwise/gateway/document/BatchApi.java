package com.worthwise.gateway.document;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.protobuf.ByteString;
import com.worthwise.gateway.admission.UsageRecorder;
import com.worthwise.gateway.admission.WorkspaceLimiter;
import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.Identifiers;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/batch}. The syntax of the whole body is checked first, so a request that fails as a whole has written
 * nothing. Parsed operations can take 25 times their JSON, so a large batch is parsed and written in slices.
 */
public final class BatchApi {
    private static final int MAX_OPERATION_COUNT = 10_000;
    /** A batch up to this size is an edit and not an import. */
    private static final int MAX_INTERACTIVE_OPERATION_COUNT = 16;

    private static final long MAX_SLICE_HEAP_BYTES = 8 << 20;
    /** The outcome of an operation, and its part of the response. */
    private static final long RESULT_BYTES = 512;

    /** The request's object, its list and the operation's object. */
    private static final int OPERATION_DEPTH = 3;

    private static final JsonFactory PEEK_FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Keys.MAX_ID_BYTES)
                    .build())
            .build();

    private final LogWriter writer;
    private final GatewayMetrics metrics;
    private final WorkspaceLimiter limiter;
    private final UsageRecorder usage;
    private final Executor workerExecutor;

    /** An operation that is still a range of the body. */
    private record UnparsedElement(int index, int startByte, int endByte) {}

    /** The operations of one slice on one document, and their indexes in the request. */
    private record Group(List<WriteOperation> operations, List<Integer> indexes) {}

    public BatchApi(
            LogWriter writer,
            WorkspaceLimiter limiter,
            UsageRecorder usage,
            GatewayMetrics metrics,
            Executor workerExecutor) {
        this.limiter = limiter;
        this.usage = usage;
        this.writer = writer;
        this.metrics = metrics;
        this.workerExecutor = workerExecutor;
    }

    public CompletableFuture<HttpResponse> writeBatch(ApiRequest request, Permissions permissions) {
        Batch batch = new Batch(request.getBody(), permissions, request.findMaxOverwrittenVersion());
        request.parseBody(batch::readField);
        if (!batch.hasOperationsField) {
            throw ApiException.ofInvalidRequest("operations is required");
        }
        batch.findLargestWorkspace().ifPresent(request.getAdmission()::assignWorkspace);
        request.getAdmission().reserveBytes(RESULT_BYTES * batch.outcomes.size());
        if (batch.outcomes.size() <= MAX_INTERACTIVE_OPERATION_COUNT
                && !request.getAdmission().isBulkRequest()) {
            batch.groupsByKey
                    .values()
                    .forEach(group -> group.operations()
                            .replaceAll(operation ->
                                    operation.toBuilder().setBulk(false).build()));
        }
        return batch.writeSlices().thenApply(_ -> createResponse(batch.listOutcomes()));
    }

    /** Returns the workspace of the first operation, if it is valid and allowed. It parses nothing behind that field. */
    public static Optional<String> findFirstWorkspace(byte[] body, Permissions permissions) {
        try (JsonParser parser = PEEK_FACTORY.createParser(body)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.VALUE_STRING
                        && parser.getParsingContext().getNestingDepth() == OPERATION_DEPTH
                        && "workspace_id".equals(parser.currentName())) {
                    String workspaceId = Identifiers.requireValid(parser.getText(), "workspace_id");
                    permissions.requireWorkspace(workspaceId);
                    return Optional.of(workspaceId);
                }
            }
        } catch (IOException | ApiException _) {
            // writeBatch reports the error.
        }
        return Optional.empty();
    }

    private HttpResponse createResponse(List<WriteOutcome> outcomes) {
        HttpResponse response = JsonOutput.createResponse(
                200, json -> JsonOutput.writeObjectsField(json, "results", outcomes, this::writeOutcome));
        Map<String, String> headers = new TreeMap<>(response.headers());
        for (WriteOutcome outcome : outcomes) {
            if (outcome instanceof WriteOutcome.Failed failed) {
                headers.putAll(failed.error().getRetryHeaders());
            }
        }
        return new HttpResponse(200, headers, response.bodySegments());
    }

    private void writeOutcome(JsonGenerator json, WriteOutcome outcome) throws IOException {
        switch (outcome) {
            case WriteOutcome.Acknowledged acknowledged -> {
                metrics.countEvent(GatewayMetrics.Event.ACKNOWLEDGED_WRITE);
                json.writeNumberField("status", 200);
                json.writeNumberField("version", acknowledged.version());
                if (acknowledged.unchanged()) {
                    json.writeBooleanField("unchanged", true);
                }
                if (!acknowledged.replaced().isEmpty()) {
                    JsonOutput.writeStringsField(json, "replaced", acknowledged.replaced());
                }
            }
            case WriteOutcome.Failed failed -> {
                metrics.countFailedWrite(failed.error());
                failed.error().writeFields(json);
            }
        }
    }

    /** One request. Each step runs after the previous one has completed, so no lock is needed. */
    private final class Batch {
        private final byte[] body;
        private final Permissions permissions;
        private final @Nullable Long maxOverwrittenVersion;
        private final List<@Nullable WriteOutcome> outcomes = new ArrayList<>();
        private final Map<ByteString, Group> groupsByKey = new LinkedHashMap<>();
        private final Queue<UnparsedElement> unparsedElements = new ArrayDeque<>();
        /** Documents with an operation that may still apply, which a later one must not overtake. */
        private final Set<ByteString> unsettledKeys = new HashSet<>();

        /** After one refusal, a later put of the workspace must not overtake the resend of the refused one. */
        private final Map<String, ApiException> rateRefusalsByWorkspaceId = new HashMap<>();

        private boolean hasOperationsField;
        private long sliceHeapBytes;

        Batch(byte[] body, Permissions permissions, @Nullable Long maxOverwrittenVersion) {
            this.maxOverwrittenVersion = maxOverwrittenVersion;
            this.body = body;
            this.permissions = permissions;
        }

        void readField(JsonInput input, String name) throws IOException {
            if (!name.equals("operations")) {
                throw JsonInput.createUnknownFieldError(name);
            }
            hasOperationsField = true;
            input.enterList(name);
            int listDepth = input.getDepth();
            for (int index = 0; input.advanceToElement(); index++) {
                if (index == MAX_OPERATION_COUNT) {
                    throw ApiException.ofExceededLimit(name, MAX_OPERATION_COUNT, "elements");
                }
                outcomes.add(null);
                int startByte = input.getByteOffset();
                try {
                    readOperation(input, index, listDepth);
                } catch (StreamConstraintsException e) {
                    outcomes.set(index, new WriteOutcome.Failed(input.skipOversizedElement(e, startByte, listDepth)));
                }
            }
        }

        private void readOperation(JsonInput input, int index, int listDepth) throws IOException {
            if (input.getHeapBytes() >= MAX_SLICE_HEAP_BYTES && input.getToken() == JsonToken.START_OBJECT) {
                int startByte = input.getByteOffset();
                input.skipToDepth(listDepth);
                unparsedElements.add(new UnparsedElement(index, startByte, input.getByteOffset() + 1));
                return;
            }
            try {
                BatchElement element = new BatchElement(maxOverwrittenVersion);
                input.readObject("an operation", element::readField);
                addOperation(index, element);
            } catch (ApiException e) {
                if (e.getCode() == ErrorCode.OVERLOADED) {
                    throw e;
                }
                outcomes.set(index, new WriteOutcome.Failed(e));
                input.skipToDepth(listDepth);
            }
        }

        /** Returns the workspace with the most bytes in the current slice. */
        Optional<String> findLargestWorkspace() {
            Map<ByteString, Long> sizesByKey = new LinkedHashMap<>();
            groupsByKey.forEach((key, group) -> group.operations()
                    .forEach(operation -> sizesByKey.merge(
                            Keys.getWorkspaceKey(key), (long) operation.getSerializedSize(), Long::sum)));
            return sizesByKey.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .map(entry -> Keys.getWorkspaceId(entry.getKey()));
        }

        CompletableFuture<@Nullable Void> writeSlices() {
            List<Group> groups = List.copyOf(groupsByKey.values());
            groupsByKey.clear();
            return Futures.collectResults(writer.writeGroups(
                            groups.stream().map(Group::operations).toList()))
                    .thenAccept(results -> recordOutcomes(groups, results))
                    .thenCompose(_ -> unparsedElements.isEmpty()
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.runAsync(this::parseSlice, workerExecutor)
                                    .thenCompose(_ -> writeSlices()));
        }

        List<WriteOutcome> listOutcomes() {
            return outcomes.stream().map(Objects::requireNonNull).toList();
        }

        /** The slice takes the memory that was reserved for the first one. */
        private void parseSlice() {
            sliceHeapBytes = 0;
            while (sliceHeapBytes < MAX_SLICE_HEAP_BYTES && !unparsedElements.isEmpty()) {
                UnparsedElement unparsed = unparsedElements.remove();
                try {
                    BatchElement element = new BatchElement(maxOverwrittenVersion);
                    JsonInput.parseBody(
                            Arrays.copyOfRange(body, unparsed.startByte(), unparsed.endByte()),
                            byteCount -> sliceHeapBytes += byteCount,
                            element::readField);
                    addOperation(unparsed.index(), element);
                } catch (ApiException e) {
                    outcomes.set(unparsed.index(), new WriteOutcome.Failed(e));
                }
            }
        }

        private void addOperation(int index, BatchElement element) {
            WriteOperation operation = element.buildOperation(permissions);
            if (unsettledKeys.contains(operation.getKey())) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE, "an earlier operation on the document has an unknown outcome");
            }
            if (WorkspaceLimiter.isLimited(operation)) {
                operation = applyLimits(operation);
            }
            Group group = groupsByKey.computeIfAbsent(
                    operation.getKey(), _ -> new Group(new ArrayList<>(1), new ArrayList<>(1)));
            group.operations().add(operation);
            group.indexes().add(index);
        }

        private WriteOperation applyLimits(WriteOperation operation) {
            String workspaceId = Keys.getWorkspaceId(operation.getKey());
            ApiException refusal = rateRefusalsByWorkspaceId.get(workspaceId);
            if (refusal == null) {
                try {
                    limiter.admitWrite(workspaceId);
                    return limiter.addQuota(workspaceId, operation);
                } catch (ApiException e) {
                    refusal = e;
                    rateRefusalsByWorkspaceId.put(workspaceId, e);
                }
            }
            usage.recordError(workspaceId, refusal.getCode());
            throw refusal;
        }

        private void recordOutcomes(List<Group> groups, List<List<WriteOutcome>> results) {
            for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
                Group group = groups.get(groupIndex);
                Iterator<Integer> indexes = group.indexes().iterator();
                Iterator<WriteOperation> operations = group.operations().iterator();
                for (WriteOutcome outcome : results.get(groupIndex)) {
                    outcomes.set(indexes.next(), outcome);
                    WriteOperation operation = operations.next();
                    if (!(outcome instanceof WriteOutcome.Failed failed)) {
                        usage.recordWrite(operation);
                    } else if (failed.error().getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                        unsettledKeys.add(operation.getKey());
                    } else {
                        usage.recordError(
                                Keys.getWorkspaceId(operation.getKey()),
                                failed.error().getCode());
                    }
                }
            }
        }
    }
}
