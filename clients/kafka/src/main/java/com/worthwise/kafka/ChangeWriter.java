package com.worthwise.kafka;

import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.FeedOperation;
import com.worthwise.client.model.WorkspaceDeletion;
import com.worthwise.client.model.WriteOperation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** Makes one attempt at operations, and interprets their results. Only an error of a gateway can make a record invalid. */
final class ChangeWriter {
    private static final String WORKSPACE_REOPENED = "workspace_reopened";
    private static final int MAX_DELETION_COUNT = 10_000;
    private static final long MAX_SOURCE_TIME_MILLIS = (1L << 53) - 1;
    private static final WorkspaceDeletion NO_DELETION = new WorkspaceDeletion(0, 0);
    private static final Outcome PRECEDES_DELETION =
            new Outcome(Verdict.ERASED, 412, "", "its workspace was deleted or restored after it", null, null);

    /** See {@link com.worthwise.client.WorthwiseClient#tryWriteBatch}. */
    @FunctionalInterface
    interface BatchSender {
        List<BatchResult> sendBatch(List<FeedOperation> operations);
    }

    enum Verdict {
        APPLIED,
        /** The page has a higher source version, or was changed after this very operation. */
        STALE,
        /** The source committed the change before a deletion of its workspace, or before a restore that undid it. */
        ERASED,
        WORKSPACE_DELETED,
        /** No retry can apply the operation. */
        INVALID,
        RETRY
    }

    /** What a failed {@code if_version} reveals. {@code restricted} means that the readers lack {@code *}. */
    record StoredPage(long liveVersion, boolean restricted) {
        boolean isLive() {
            return liveVersion > 0;
        }
    }

    /** {@code cause} is empty for {@link Verdict#APPLIED}. */
    record Outcome(
            Verdict verdict,
            int status,
            String code,
            String cause,
            @Nullable Long storedVersion,
            @Nullable StoredPage storedPage) {
        /** Returns true if the page has a higher source version than {@code version}. */
        boolean isStaleFor(long version) {
            return verdict == Verdict.STALE && storedVersion != null && storedVersion > version;
        }
    }

    private final BatchSender sender;
    private final Map<String, WorkspaceDeletion> deletionsByWorkspaceId = new HashMap<>();

    ChangeWriter(BatchSender sender) {
        this.sender = sender;
    }

    /** Each of {@code changes} must have an operation. Throws {@link ConnectException} if the API key is refused. */
    List<Outcome> writeChanges(List<PageChange> changes) {
        return sendOperations(
                changes.stream()
                        .map(change -> Objects.requireNonNull(change.operation()))
                        .toList(),
                index -> findSourceTime(changes.get(index)));
    }

    /** Returns {@link Verdict#RETRY} for each page that may still be more public than its restriction allows. */
    List<Outcome> restrictPages(List<WriteOperation> restrictions) {
        Outcome[] outcomes = sendOperations(restrictions, _ -> null).toArray(Outcome[]::new);
        // Invalid readers allow nobody. If that is invalid too, so are the IDs, and no such page exists.
        int[] invalidIndexes = IntStream.range(0, outcomes.length)
                .filter(index -> outcomes[index].verdict() == Verdict.INVALID && hasReaders(restrictions.get(index)))
                .toArray();
        List<Outcome> resends = sendOperations(
                Arrays.stream(invalidIndexes)
                        .mapToObj(index -> removeReaders(restrictions.get(index)))
                        .toList(),
                _ -> null);
        for (int index = 0; index < invalidIndexes.length; index++) {
            outcomes[invalidIndexes[index]] = resends.get(index);
        }
        return List.of(outcomes);
    }

    /** Resends an operation that got {@code workspace_reopened}, unless the source time for its index is before that deletion. */
    private List<Outcome> sendOperations(List<WriteOperation> operations, IntFunction<@Nullable Long> findSourceTime) {
        if (deletionsByWorkspaceId.size() > MAX_DELETION_COUNT) {
            deletionsByWorkspaceId.clear();
        }
        Outcome[] outcomes = new Outcome[operations.size()];
        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            IntStream.range(0, outcomes.length)
                    .filter(index -> needsAttempt(outcomes[index])
                            && isErased(operations.get(index), findSourceTime.apply(index)))
                    .forEach(index -> outcomes[index] = PRECEDES_DELETION);
            int[] indexes = IntStream.range(0, outcomes.length)
                    .filter(index -> needsAttempt(outcomes[index]))
                    .toArray();
            if (indexes.length == 0) {
                break;
            }
            List<BatchResult> results = sender.sendBatch(Arrays.stream(indexes)
                    .mapToObj(index -> new FeedOperation(
                            operations.get(index),
                            getDeletion(operations.get(index).workspaceId()).version(),
                            findSourceTime.apply(index)))
                    .toList());
            for (int index = 0; index < indexes.length; index++) {
                outcomes[indexes[index]] = interpretResult(operations.get(indexes[index]), results.get(index));
            }
        }
        return List.of(outcomes);
    }

    private static boolean needsAttempt(@Nullable Outcome outcome) {
        return outcome == null || outcome.code().equals(WORKSPACE_REOPENED);
    }

    private Outcome interpretResult(WriteOperation operation, BatchResult result) {
        if (result.isAcknowledged()) {
            return new Outcome(Verdict.APPLIED, result.status(), "", "", null, null);
        }
        String code = Objects.requireNonNullElse(result.code(), "");
        String cause = result.detail() + " (" + result.status() + " " + code + ")";
        if (code.equals(WORKSPACE_REOPENED) && result.deletedVersion() != null) {
            deletionsByWorkspaceId.put(
                    operation.workspaceId(),
                    new WorkspaceDeletion(
                            result.deletedVersion(), Objects.requireNonNullElse(result.deletedTimeMs(), 0L)));
        }
        Verdict verdict = switch (code) {
            case "stale_source_version" -> Verdict.STALE;
            case "document_overwritten" -> Verdict.ERASED;
            case "workspace_deleted" -> Verdict.WORKSPACE_DELETED;
            case "invalid_request", "too_large", "source_version_conflict", "not_found", "document_damaged" ->
                Verdict.INVALID;
            case "unauthorized", "forbidden" ->
                throw new ConnectException("cannot write or restrict pages with worthwise.api.key: " + cause);
            default -> Verdict.RETRY;
        };
        Long liveVersion = result.liveVersion();
        StoredPage page = liveVersion == null ? null : new StoredPage(liveVersion, result.restricted());
        return new Outcome(verdict, result.status(), code, cause, result.storedSourceVersion(), page);
    }

    /** A delete has none, so it applies after any restore: a page without a row must not stay. */
    private static @Nullable Long findSourceTime(PageChange change) {
        Long sourceTimeMillis = change.origin().sourceTimeMillis();
        return sourceTimeMillis == null || change.hasOperation("delete")
                ? null
                : Long.valueOf(Math.clamp(sourceTimeMillis, 0, MAX_SOURCE_TIME_MILLIS));
    }

    /** A deletion clears the source versions, so only the time keeps a replay from bringing back its pages. */
    private boolean isErased(WriteOperation operation, @Nullable Long sourceTimeMillis) {
        return sourceTimeMillis != null
                && sourceTimeMillis < getDeletion(operation.workspaceId()).timeMs();
    }

    private WorkspaceDeletion getDeletion(String workspaceId) {
        return deletionsByWorkspaceId.getOrDefault(workspaceId, NO_DELETION);
    }

    private static boolean hasReaders(WriteOperation operation) {
        List<String> readers = operation.fields().readers();
        return readers != null && !readers.isEmpty();
    }

    private static WriteOperation removeReaders(WriteOperation restriction) {
        return new WriteOperation(
                restriction.op(),
                restriction.workspaceId(),
                restriction.documentId(),
                restriction.ifVersion(),
                restriction.fields().withReaders(List.of()));
    }
}
