package com.worthwise.kafka;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.WriteOperation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changes, and restricts the page of each one that it cannot apply. */
final class ChangeWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeWriter.class);

    /** A change that no retry can apply. */
    record Rejection(PageChange change, String cause) {}

    private final WorthwiseClient client;
    private final ReplayTracker replays;

    ChangeWriter(WorthwiseClient client, ReplayTracker replays) {
        this.client = client;
        this.replays = replays;
    }

    /**
     * Returns the rejected changes, whose pages have been restricted. All others are acknowledged or outdated. Throws {@link
     * RetriableException} if all of {@code changes} have to be delivered again, which their source versions make harmless.
     */
    List<Rejection> writeChanges(List<PageChange> changes) {
        Iterator<BatchResult> results = client.writeBatch(changes.stream()
                        .map(PageChange::operation)
                        .filter(Objects::nonNull)
                        .toList())
                .iterator();
        List<Rejection> rejections = new ArrayList<>();
        List<WriteOperation> restrictions = new ArrayList<>();
        @Nullable BatchResult temporaryFailure = null;
        for (PageChange change : changes) {
            if (change.error() != null) {
                rejections.add(new Rejection(change, change.error()));
                restrictions.add(change.createRestriction(true));
                continue;
            }
            BatchResult result = results.next();
            if (result.isAcknowledged() || "stale_source_version".equals(result.code())) {
                replays.recordResult(change, result.storedSourceVersion());
            } else if (result.status() == 410) {
                LOGGER.info("skipping a record of a deleted workspace: {}", PageChange.describeRecord(change.record()));
            } else if (isTemporary(result)) {
                temporaryFailure = result;
                restrictions.add(change.createRestriction(true));
            } else {
                rejections.add(new Rejection(change, describeResult(result)));
                // After a conflict the stored readers have this very version, so a versioned restriction would do
                // nothing.
                restrictions.add(change.createRestriction(result.status() != 409));
            }
        }
        restrictPages(restrictions);
        if (temporaryFailure != null) {
            throw new RetriableException("the cluster cannot apply a record yet: " + describeResult(temporaryFailure));
        }
        return rejections;
    }

    /** Returns only if each page is now at most as public as its restriction allows. */
    void restrictPages(List<WriteOperation> restrictions) {
        List<BatchResult> results = client.writeBatch(restrictions);
        List<WriteOperation> withoutReaders = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            BatchResult result = results.get(index);
            WriteOperation restriction = restrictions.get(index);
            if (result.isAcknowledged() || result.status() == 410) {
                continue;
            }
            String message = "cannot restrict the page of a record that was not applied: " + describeResult(result);
            if (isTemporary(result)) {
                throw new RetriableException(message);
            }
            if (!"invalid_request".equals(result.code()) && !"too_large".equals(result.code())) {
                throw new ConnectException(message);
            }
            // If it is invalid even without readers, so are its IDs, and no such page exists.
            if (!List.of().equals(restriction.fields().readers())) {
                withoutReaders.add(new WriteOperation(
                        restriction.op(),
                        restriction.workspaceId(),
                        restriction.documentId(),
                        null,
                        restriction.fields().withReaders(List.of())));
            }
        }
        if (!withoutReaders.isEmpty()) {
            restrictPages(withoutReaders);
        }
    }

    private static boolean isTemporary(BatchResult result) {
        return result.status() == 424
                || result.status() == 429
                || (result.status() >= 500 && !"document_damaged".equals(result.code()))
                || "quota_exceeded".equals(result.code());
    }

    private static String describeResult(BatchResult result) {
        return result.detail() + " (" + result.status() + " " + result.code() + ")";
    }
}
