package com.worthwise.cli.transfer;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.WriteOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the readers of records whose restore was refused, as far as that is safe. Thread-safe. */
final class RefusedReaders {
    private static final String STALE_SOURCE_VERSION = "stale_source_version";

    private final WorthwiseClient client;
    private final ImportedWorkspaces workspaces;
    private final ImportReport report;
    private final ImportOptions options;

    /** @param isSilent a change is not reported, because it may only store the source version */
    private record Restriction(PendingRecord entry, WriteOperation operation, boolean isSilent) {}

    RefusedReaders(WorthwiseClient client, ImportedWorkspaces workspaces, ImportReport report, ImportOptions options) {
        this.client = client;
        this.workspaces = workspaces;
        this.report = report;
        this.options = options;
    }

    /**
     * Removes the stored readers that {@code entries} do not allow. The first attempt only learns the version that the second
     * names, so an attempt without a response cannot apply after a later line, unless the page is deleted.
     */
    void restrictReaders(List<PendingRecord> entries) throws InterruptedException {
        sendRestrictions(entries.stream()
                .map(entry -> createRestriction(entry, Objects.requireNonNull(entry.document.readers())))
                .toList());
    }

    /** Repeats the restrictions that the exported pages remembered. They can be newer than a page that supersedes its record. */
    void repeatRestrictions(List<PendingRecord> entries) throws InterruptedException {
        sendRestrictions(entries.stream()
                .flatMap(entry ->
                        ExportedRestrictions.listOperations(entry.record.workspaceId(), entry.document).stream()
                                .map(operation -> new Restriction(entry, operation, true)))
                .toList());
    }

    private void sendRestrictions(List<Restriction> restrictions) throws InterruptedException {
        OutageTimer outage = new OutageTimer(options.retryTimeout());
        List<Restriction> pending = restrictions;
        while (!pending.isEmpty()) {
            List<BatchResult> results = client.writeBatch(
                    pending.stream().map(Restriction::operation).toList());
            boolean mayWait = outage.recordAttempt(results.stream().anyMatch(result -> result.status() >= 500));
            List<Restriction> resends = new ArrayList<>();
            for (int index = 0; index < pending.size(); index++) {
                handleResult(pending.get(index), results.get(index), mayWait).ifPresent(resends::add);
            }
            if (resends.equals(pending)) {
                Thread.sleep(OutageTimer.RESEND_DELAY);
            }
            pending = resends;
        }
    }

    private Restriction createRestriction(PendingRecord entry, List<String> readers) {
        DocumentRecord document = entry.document;
        WriteOperation operation = WriteOperation.restrict(entry.record.workspaceId(), document.documentId(), readers)
                .withIfVersion(ImportedWorkspaces.UNREACHABLE_VERSION);
        return new Restriction(
                entry,
                document.sourceVersion() == null || options.overwrite()
                        ? operation
                        : operation.withSourceVersion(getFieldSourceVersion(document, "readers")),
                false);
    }

    /** Returns the next attempt, or reports the outcome. */
    private Optional<Restriction> handleResult(Restriction restriction, BatchResult result, boolean mayWait) {
        ImportRecord.OfDocument record = restriction.entry().record;
        if (result.liveVersion() != null) {
            // No if_version matches a tombstone.
            WriteOperation sent = restriction.operation();
            if (result.liveVersion() == 0
                    && !result.retainsReaders()
                    && Objects.requireNonNull(sent.fields().readers()).contains("*")) {
                // No reader can be removed, and the restriction would leave a tombstone.
                return Optional.empty();
            }
            Long ifVersion = result.liveVersion() == 0 ? null : result.liveVersion();
            return Optional.of(new Restriction(restriction.entry(), replaceIfVersion(sent, ifVersion), false));
        }
        if (result.status() == 429 || (result.status() >= 500 && mayWait)) {
            return Optional.of(restriction);
        }
        if (result.status() == 400 || result.status() == 413) {
            // Invalid readers allow nobody. If that fails too, the ID is invalid, and no page has it.
            List<String> readers =
                    Objects.requireNonNull(restriction.operation().fields().readers());
            return readers.isEmpty() || readers.contains("*") || restriction.isSilent()
                    ? Optional.empty()
                    : Optional.of(createRestriction(restriction.entry(), List.of()));
        }
        if (result.isAcknowledged() && !result.unchanged()) {
            workspaces.recordVersion(record.workspaceId(), result.version());
            if (!restriction.isSilent()) {
                report.printNotice(record, "removed the stored page's readers that this line does not allow");
            }
        } else if (!result.isAcknowledged() && result.status() != 410) {
            report.printNotice(record, "cannot restrict the readers of the stored page: " + result.detail());
        }
        // Only a restriction without if_version narrows the older writes that follow. Its source version orders it.
        WriteOperation sent = restriction.operation();
        return result.isAcknowledged()
                        && sent.ifVersion() != null
                        && sent.fields().sourceVersion() != null
                        && (!result.unchanged() || mayLeaveTombstone(restriction.entry()))
                ? Optional.of(new Restriction(restriction.entry(), replaceIfVersion(sent, null), true))
                : Optional.empty();
    }

    /** A waiting record will create its page, and a field without a source version would conflict with a tombstone. */
    private static boolean mayLeaveTombstone(PendingRecord entry) {
        return !entry.restrictedWhileWaiting && entry.document.fieldSources() == null;
    }

    private static WriteOperation replaceIfVersion(WriteOperation sent, @Nullable Long ifVersion) {
        return new WriteOperation(sent.op(), sent.workspaceId(), sent.documentId(), ifVersion, sent.fields());
    }

    /**
     * A restore applies whole or not at all, so the readers of one that got 409 are sent in an ordinary write. Its source version
     * makes it idempotent, and keeps it from replacing newer fields.
     */
    void patchReaders(long ifDeletedVersion, List<PendingRecord> entries) {
        List<PendingRecord> writes = new ArrayList<>();
        List<PendingRecord> patches = new ArrayList<>();
        entries.forEach(entry -> (equalsOnePut(entry.document) ? writes : patches).add(entry));
        List<BatchResult> probeResults = client.writeBatch(
                patches.stream().map(RefusedReaders::createTextProbe).toList(), ifDeletedVersion);
        for (int index = 0; index < patches.size(); index++) {
            BatchResult result = probeResults.get(index);
            PendingRecord entry = patches.get(index);
            // After a conflict, a field differs at an equal source version, so either value can be the replaced one.
            if (STALE_SOURCE_VERSION.equals(result.code())
                    && Objects.requireNonNull(entry.restoreConflict).code().equals(STALE_SOURCE_VERSION)) {
                writes.add(entry);
            } else if (result.status() == 409 || result.isAcknowledged()) {
                entry.result = BatchResult.ofProblem(new Problem(
                        412, "version_mismatch", "a stored field can be older than the record's", false, null));
            } else {
                workspaces.recordResult(entry, result);
            }
        }
        List<BatchResult> results = client.writeBatch(
                writes.stream().map(RefusedReaders::createReadersPatch).toList(), ifDeletedVersion);
        for (int index = 0; index < writes.size(); index++) {
            workspaces.recordResult(writes.get(index), results.get(index));
        }
    }

    private static boolean equalsOnePut(DocumentRecord document) {
        return !document.deleted() && document.fieldSources() == null;
    }

    /**
     * Returns a put whose condition fails. It gets {@code stale_source_version} only if the stored text, and so the title and the
     * attributes, are at least as new as all three of the record. Otherwise a patch could show replaced content to new readers.
     */
    private static WriteOperation createTextProbe(PendingRecord entry) {
        long contentSourceVersion = Stream.of("text", "title", "attributes")
                .mapToLong(fieldName -> getFieldSourceVersion(entry.document, fieldName))
                .max()
                .orElseThrow();
        // The digest must be unique, because the repeat of a stored write that was undone is also stale.
        DocumentWrite probe = DocumentWrite.ofText("").withTitle("probe " + UUID.randomUUID());
        return WriteOperation.put(entry.record.workspaceId(), entry.document.documentId(), probe)
                .withSourceVersion(Math.max(0, contentSourceVersion - 1))
                .withIfVersion(ImportedWorkspaces.UNREACHABLE_VERSION);
    }

    /**
     * A put is replayed whole. Unlike a patch, it replaces an older text together with its readers, sets the readers of a tombstone,
     * and does not conflict with a later delivery of itself.
     */
    private static WriteOperation createReadersPatch(PendingRecord entry) {
        DocumentRecord document = entry.document;
        long sourceVersion = getFieldSourceVersion(document, "readers");
        if (equalsOnePut(document)) {
            return WriteOperation.put(
                    entry.record.workspaceId(),
                    document.documentId(),
                    new DocumentWrite(
                            document.text(),
                            document.title(),
                            document.readers(),
                            document.attributes(),
                            sourceVersion));
        }
        return WriteOperation.patch(
                entry.record.workspaceId(),
                document.documentId(),
                DocumentWrite.EMPTY
                        .withReaders(Objects.requireNonNull(document.readers()))
                        .withSourceVersion(sourceVersion));
    }

    /** An entry of {@code field_sources} is {@code VERSION:DIGEST}, or a word if there is no version. */
    private static long getFieldSourceVersion(DocumentRecord document, String fieldName) {
        String source =
                document.fieldSources() == null ? null : document.fieldSources().get(fieldName);
        if (source == null) {
            // A delete does not set the readers, and a tombstone has these if no write has.
            if (fieldName.equals("readers")
                    && document.deleted()
                    && List.of("*").equals(document.readers())) {
                return 0;
            }
            return Objects.requireNonNullElse(document.sourceVersion(), 0L);
        }
        return source.matches("\\d{1,16}:.*") ? Long.parseLong(source.substring(0, source.indexOf(':'))) : 0;
    }
}
