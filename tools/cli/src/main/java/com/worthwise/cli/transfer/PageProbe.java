package com.worthwise.cli.transfer;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.WriteOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the stored state that decides how a record is written, with only the scope {@code write}. Thread-safe. */
final class PageProbe {
    private static final Problem READERS_REQUIRED = new Problem(
            400,
            "readers_required",
            "the workspace has restricted pages, and this new page could be one of them under another path;"
                    + " give its readers with --reader, or --reader '*' for every member",
            false,
            null);

    private static final Problem PUBLIC_PAGE = new Problem(
            400,
            "readers_required",
            "the file differs from the stored page, which is public, and could be a restricted page under another path;"
                    + " give --reader '*' to publish it, or other readers with --overwrite",
            false,
            null);

    private final WorthwiseClient client;
    private final ImportedWorkspaces workspaces;
    private final ImportReport report;
    private final ImportOptions options;

    PageProbe(WorthwiseClient client, ImportedWorkspaces workspaces, ImportReport report, ImportOptions options) {
        this.client = client;
        this.workspaces = workspaces;
        this.report = report;
        this.options = options;
    }

    /** Learns the version of each new workspace, and the ID and readers of each file. */
    void probeVersions(List<PendingRecord> entries) throws InterruptedException {
        List<List<WriteOperation>> probesByEntry =
                entries.stream().map(entry -> listProbes(entry.record)).toList();
        List<WriteOperation> probes =
                probesByEntry.stream().flatMap(List::stream).distinct().toList();
        List<BatchResult> results = client.writeBatch(probes);
        Map<WriteOperation, BatchResult> resultsByProbe = new HashMap<>();
        for (int index = 0; index < probes.size(); index++) {
            resultsByProbe.put(probes.get(index), results.get(index));
        }
        for (int index = 0; index < entries.size(); index++) {
            applyProbes(entries.get(index), probesByEntry.get(index), resultsByProbe);
        }
    }

    private List<WriteOperation> listProbes(ImportRecord.OfDocument record) {
        Stream<String> documentIds;
        if (record.origin() != ImportRecord.Origin.FILE) {
            documentIds = workspaces.hasVersion(record.workspaceId()) ? Stream.empty() : Stream.of("-");
        } else {
            documentIds = Stream.concat(Stream.of(record.document().documentId()), record.equivalentIds().stream());
        }
        return documentIds
                .map(id -> ImportedWorkspaces.createProbe(record.workspaceId(), id))
                .toList();
    }

    private void applyProbes(
            PendingRecord entry, List<WriteOperation> probes, Map<WriteOperation, BatchResult> resultsByProbe)
            throws InterruptedException {
        Long restrictedCount = null;
        Map<String, Boolean> restrictedById = new HashMap<>();
        entry.ifUnchangedSince = ImportedWorkspaces.UNREACHABLE_VERSION;
        List<String> liveIds = new ArrayList<>();
        List<String> tombstoneIds = new ArrayList<>();
        for (WriteOperation probe : probes) {
            BatchResult result = Objects.requireNonNull(resultsByProbe.get(probe));
            Long committedVersion = result.committedVersion();
            if (committedVersion == null) {
                ImportedWorkspaces.requireProbeSupport(result);
                entry.result = result;
                return;
            }
            workspaces.recordVersion(probe.workspaceId(), committedVersion);
            entry.ifUnchangedSince = Math.min(entry.ifUnchangedSince, committedVersion);
            restrictedCount = result.restrictedCount();
            restrictedById.put(probe.documentId(), result.restricted());
            if (Objects.requireNonNullElse(result.liveVersion(), 0L) != 0) {
                liveIds.add(probe.documentId());
            } else if (result.retainsReaders()) {
                tombstoneIds.add(probe.documentId());
            }
        }
        entry.probed = true;
        if (entry.record.origin() != ImportRecord.Origin.FILE) {
            return;
        }
        entry.document = entry.record.document().withWorkspaceId(entry.record.workspaceId());
        boolean hasStoredReaders = !liveIds.isEmpty() || !tombstoneIds.isEmpty();
        if (!liveIds.isEmpty()) {
            entry.document = entry.document.withDocumentId(liveIds.removeFirst());
            liveIds.forEach(id -> report.recordFailure(
                    entry.record.location(),
                    "a second document has this name in another Unicode normal form, and is not updated; delete \"" + id
                            + "\""));
        } else if (!tombstoneIds.isEmpty()) {
            entry.document = entry.document.withDocumentId(tombstoneIds.getFirst());
        }
        assignReaders(entry, hasStoredReaders, restrictedCount);
        boolean isPublic = hasStoredReaders && !restrictedById.getOrDefault(entry.document.documentId(), false);
        entry.changeRefusal = isPublic && !mayReplacePublicPage(entry, restrictedCount) ? PUBLIC_PAGE : null;
    }

    private boolean mayReplacePublicPage(PendingRecord entry, @Nullable Long restrictedCount)
            throws InterruptedException {
        List<String> readers = options.readers();
        return readers == null
                ? !mayHaveRestrictedPage(entry, restrictedCount)
                : options.overwrite() || readers.contains("*");
    }

    private boolean mayHaveRestrictedPage(PendingRecord entry, @Nullable Long restrictedCount)
            throws InterruptedException {
        return restrictedCount == null
                ? workspaces.mayHaveRestrictedPage(entry.record.workspaceId())
                : restrictedCount != 0;
    }

    /** Gives the file of {@code entry} its readers, or refuses it. {@code restrictedCount} is null if the cluster does not know it. */
    private void assignReaders(PendingRecord entry, boolean hasStoredReaders, @Nullable Long restrictedCount)
            throws InterruptedException {
        List<String> readers = options.readers();
        if (readers == null) {
            if (!hasStoredReaders && mayHaveRestrictedPage(entry, restrictedCount)) {
                entry.probed = false;
                entry.result = BatchResult.ofProblem(READERS_REQUIRED);
            }
        } else if (hasStoredReaders && !options.overwrite()) {
            report.recordKeptReaders();
        } else {
            DocumentRecord page = entry.document;
            entry.document = DocumentRecord.ofFields(
                            page.documentId(), new DocumentWrite(page.text(), page.title(), readers, null, null))
                    .withWorkspaceId(entry.record.workspaceId());
        }
    }
}
