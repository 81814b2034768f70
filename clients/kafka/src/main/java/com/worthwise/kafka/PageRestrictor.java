package com.worthwise.kafka;

import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.kafka.ChangeWriter.Outcome;
import com.worthwise.kafka.ChangeWriter.StoredPage;
import com.worthwise.kafka.ChangeWriter.Verdict;
import com.worthwise.kafka.PageChange.PageId;
import com.worthwise.kafka.PendingChange.Kind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Restricts the pages of pending changes. A {@code restrict} reveals no source version, and before cluster version 5 stores none, so two operations can
 * precede it. A probe finds the stored version. A fence, which is a patch of the readers or a delete, stores a version that excludes
 * the {@link Predecessors}.
 */
final class PageRestrictor {
    /** The highest {@code if_version}, which no page has. The log compares the source version first. */
    private static final long UNREACHABLE_VERSION = (1L << 53) - 1;

    private final ChangeWriter writer;
    private final PendingChanges pending;
    private final ReplayTracker replays;

    PageRestrictor(ChangeWriter writer, PendingChanges pending, ReplayTracker replays) {
        this.writer = writer;
        this.pending = pending;
        this.replays = replays;
    }

    /** Returns {@link Verdict#RETRY} for each of {@code entries} whose page may not be fenced and restricted yet. */
    List<Outcome> restrictPages(List<PendingChange> entries) {
        Map<PendingChange, Outcome> outcomes = probePages(entries);
        outcomes.forEach(this::recordProbe);
        outcomes.entrySet()
                .removeIf(probe ->
                        probe.getValue().storedPage() != null && !probe.getKey().needsFence());
        outcomes.putAll(sendOperations(entries, entry -> createFence(entry, outcomes.get(entry))));
        outcomes.putAll(sendOperations(
                entries, entry -> hasVerdict(outcomes.get(entry), Verdict.RETRY) ? null : entry.restriction));
        outcomes.putAll(sendOperations(entries, entry -> createLiveRestriction(entry, outcomes.get(entry))));
        return entries.stream()
                .map(entry -> Objects.requireNonNull(outcomes.get(entry)))
                .toList();
    }

    /** Returns a restriction that leaves neither a tombstone nor its source version, which a restored source can use again. */
    static WriteOperation limitToLivePage(WriteOperation restriction) {
        return restriction.withIfVersion(UNREACHABLE_VERSION);
    }

    /** Returns the second attempt of {@link #limitToLivePage}, whose first has only found the page's version, or null. */
    private static @Nullable WriteOperation createLiveRestriction(PendingChange entry, @Nullable Outcome first) {
        StoredPage stored = first == null ? null : first.storedPage();
        WriteOperation restriction = entry.restriction;
        if (stored == null || restriction == null || restriction.ifVersion() == null) {
            return null;
        }
        // Without a source version, a restriction narrows a tombstone and stores nothing else.
        return stored.isLive()
                ? restriction.withIfVersion(stored.liveVersion())
                : WriteOperation.restrict(
                        restriction.workspaceId(),
                        restriction.documentId(),
                        Objects.requireNonNull(restriction.fields().readers()));
    }

    /** Returns true if {@code outcome} means that the fence of an invalid patch waits for a put to create its page. */
    boolean awaitsPage(PendingChange entry, Outcome outcome) {
        StoredPage stored = outcome.storedPage();
        return entry.error != null && stored != null && !stored.isLive() && followsWaitingPut(entry);
    }

    /** A probe is a fence that cannot apply. It gets {@link Verdict#APPLIED} only if the page has that very fence. */
    private Map<PendingChange, Outcome> probePages(List<PendingChange> entries) {
        Map<PendingChange, Outcome> probes =
                sendOperations(entries, entry -> createProbe(entry, createPatch(entry.key.page(), List.of())));
        probes.putAll(sendOperations(
                entries,
                entry -> entry.conflicts && hasVerdict(probes.get(entry), Verdict.INVALID)
                        ? createProbe(entry, createDelete(entry.key.page()))
                        : null));
        return probes;
    }

    /** A valid change needs a probe only for its fence, because its own result reveals a higher stored version. */
    private @Nullable WriteOperation createProbe(PendingChange entry, WriteOperation fence) {
        Long version = entry.error != null && entry.version != null ? entry.version : findFenceVersion(entry);
        return version == null ? null : fence.withSourceVersion(version).withIfVersion(UNREACHABLE_VERSION);
    }

    private void recordProbe(PendingChange entry, Outcome probe) {
        Long version = entry.version;
        if (entry.error == null || version == null) {
            return;
        }
        if (probe.isStaleFor(version)) {
            replays.recordStaleChange(entry.getChange(), Objects.requireNonNull(probe.storedVersion()));
        } else if (entry.conflicts && probe.verdict() == Verdict.APPLIED) {
            // The record is a valid one in a replay, and the fence of its successor has its version.
            replays.recordStaleChange(entry.getChange(), version + 1);
            entry.error = null;
        }
    }

    /** Returns null if {@code probe} has failed or has found a version that excludes the predecessors, or if the fence must wait. */
    private @Nullable WriteOperation createFence(PendingChange entry, @Nullable Outcome probe) {
        StoredPage stored = probe == null ? null : probe.storedPage();
        Long version = findFenceVersion(entry);
        if (stored == null || version == null) {
            return null;
        }
        if (!stored.isLive()) {
            // A delete would discard the text of a waiting put.
            return followsWaitingPut(entry)
                    ? null
                    : createDelete(entry.key.page()).withSourceVersion(version);
        }
        // The stored text must gain no reader, and a key with the scope write cannot read a page's list. If a record
        // can have the fence's version, its replay must be able to repeat the fence as a probe.
        PageChange change = entry.getChange();
        boolean keepsReaders = !stored.restricted()
                && version > Objects.requireNonNull(entry.predecessors).version()
                && change.origin().keyedByDocument();
        return createPatch(change.page(), keepsReaders ? change.readers() : List.of())
                .withSourceVersion(version)
                .withIfVersion(stored.liveVersion());
    }

    /** The change keeps its own version for a retry or a replay, unless the put before it needs the lower one. */
    private @Nullable Long findFenceVersion(PendingChange entry) {
        if (!entry.needsFence()) {
            return null;
        }
        Long version = entry.version;
        if (version == null) {
            return Objects.requireNonNull(entry.predecessors).version();
        }
        return followsWaitingPut(entry) ? version : version - 1;
    }

    private boolean followsWaitingPut(PendingChange entry) {
        PendingChange put = entry.key.kind() == Kind.PATCH ? pending.findChange(entry.key.page(), Kind.PUT) : null;
        return put != null && put.queue != null;
    }

    private static WriteOperation createPatch(PageId page, List<String> readers) {
        return WriteOperation.patch(page.workspaceId(), page.documentId(), DocumentWrite.EMPTY.withReaders(readers));
    }

    private static WriteOperation createDelete(PageId page) {
        return WriteOperation.delete(page.workspaceId(), page.documentId());
    }

    private static boolean hasVerdict(@Nullable Outcome outcome, Verdict verdict) {
        return outcome != null && outcome.verdict() == verdict;
    }

    /** Returns an outcome for each of {@code entries} for which {@code createOperation} does not return null. */
    private Map<PendingChange, Outcome> sendOperations(
            List<PendingChange> entries, Function<PendingChange, @Nullable WriteOperation> createOperation) {
        List<PendingChange> selected = new ArrayList<>();
        List<WriteOperation> operations = new ArrayList<>();
        for (PendingChange entry : entries) {
            WriteOperation operation = createOperation.apply(entry);
            if (operation != null) {
                selected.add(entry);
                operations.add(operation);
            }
        }
        Iterator<Outcome> results = writer.restrictPages(operations).iterator();
        Map<PendingChange, Outcome> outcomes = new LinkedHashMap<>();
        selected.forEach(entry -> outcomes.put(entry, results.next()));
        return outcomes;
    }
}
