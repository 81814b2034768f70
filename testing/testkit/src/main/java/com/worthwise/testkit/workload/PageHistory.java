package com.worthwise.testkit.workload;

import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.workload.SearchResult.Hit;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent writes to one slot of a workspace. At most one write is in flight, so their order is known. Thread-safe.
 *
 * <p>A write with an unknown outcome can take effect at any later time, which makes the slot <em>uncertain</em> for
 * good. Such a slot keeps its document ID and gets no PATCH, so that an acked version still determines the content. A
 * hit at any other version is compared with all the content that could have been written.
 */
final class PageHistory {
    /** The version of a loaded page, which stands for any version below that of its first edit. */
    private static final long LOADED = 0;

    /** {@code knownNanos} is when an ack or a hit first showed the revision. */
    record Revision(Page page, boolean isLive, long version, long knownNanos) {}

    private final List<Revision> revisions = new ArrayList<>(2);
    private List<Page> uncertainPages = List.of();
    private boolean isReserved;
    private @Nullable Page pendingPage;
    private boolean isPendingLive;
    private boolean wasPendingSeen;

    PageHistory(Page page, boolean isLive) {
        revisions.add(new Revision(page, isLive, LOADED, Long.MIN_VALUE));
    }

    static PageHistory readFrom(DataInput input, CorpusShape shape) throws IOException {
        int workspace = input.readInt();
        int slot = input.readInt();
        PageHistory history = new PageHistory(Page.readFrom(input, shape, workspace, slot), input.readBoolean());
        Revision latest = history.getLatest();
        history.revisions.set(0, new Revision(latest.page, latest.isLive, input.readLong(), Long.MIN_VALUE));
        for (int i = input.readInt(); i > 0; i--) {
            history.addUncertainPage(Page.readFrom(input, shape, workspace, slot));
        }
        return history;
    }

    synchronized void writeTo(DataOutput output) throws IOException {
        Revision latest = getLatest();
        output.writeInt(latest.page.getId().workspace());
        output.writeInt(latest.page.getId().slot());
        latest.page.writeTo(output);
        output.writeBoolean(latest.isLive);
        output.writeLong(latest.version);
        output.writeInt(uncertainPages.size());
        for (Page page : uncertainPages) {
            page.writeTo(output);
        }
    }

    synchronized Revision getLatest() {
        return revisions.getLast();
    }

    synchronized boolean isUncertain() {
        return !uncertainPages.isEmpty();
    }

    /** Returns the page that a creation in this free slot writes. */
    synchronized Page createSuccessor(CorpusShape shape) {
        PageId id = getLatest().page.getId();
        int generation = isUncertain() ? uncertainPages.getFirst().getId().generation() : id.generation() + 1;
        return Page.createInitial(shape, new PageId(id.workspace(), id.slot(), generation));
    }

    /** Returns the live page if it has been the slot's content since before {@code nanos}, else null. */
    synchronized @Nullable Page getPageUnchangedSince(long nanos) {
        Revision latest = getLatest();
        return latest.isLive && latest.knownNanos < nanos && pendingPage == null && !isUncertain() ? latest.page : null;
    }

    /** Reserves the slot for one write, unless it is reserved or its liveness differs from {@code isLive}. */
    synchronized boolean tryReserve(boolean isLive) {
        if (isReserved || getLatest().isLive != isLive) {
            return false;
        }
        isReserved = true;
        return true;
    }

    synchronized void cancelReservation() {
        isReserved = false;
    }

    synchronized void beginWrite(Edit edit) {
        pendingPage = edit.page();
        isPendingLive = edit.kind() != EditKind.DELETE;
        wasPendingSeen = false;
    }

    /** Records the outcome of the write in flight, and drops revisions that were replaced before {@code expiryNanos}. */
    synchronized @Nullable Promise completeWrite(Edit edit, WriteOutcome outcome, long nowNanos, long expiryNanos) {
        pendingPage = null;
        while (revisions.size() > 1 && revisions.get(1).knownNanos < expiryNanos) {
            revisions.removeFirst();
        }
        long latestVersion = getLatest().version;
        return switch (outcome) {
            case WriteOutcome.Acked(long version)
            when wasPendingSeen -> version == latestVersion ? null : Promise.VERSIONS_NEVER_GO_BACKWARDS;
            case WriteOutcome.Acked(long version) -> {
                revisions.add(new Revision(edit.page(), isPendingLive, version, nowNanos));
                yield version > latestVersion ? null : Promise.VERSIONS_NEVER_GO_BACKWARDS;
            }
            case WriteOutcome.Refused _ -> wasPendingSeen ? Promise.REFUSED_WRITE_HAS_NO_EFFECT : null;
            case WriteOutcome.NotFound _ -> Promise.ACKED_WRITE_SURVIVES;
            case WriteOutcome.Unknown _ -> {
                if (!wasPendingSeen) {
                    addUncertainPage(edit.page());
                }
                yield null;
            }
        };
    }

    /** Returns what is wrong with {@code hit} of page {@code id}, or null. */
    synchronized @Nullable Promise checkHit(Search search, PageId id, Hit hit, long nowNanos) {
        int floorIndex = revisions.size() - 1;
        while (floorIndex > 0 && revisions.get(floorIndex).knownNanos >= search.startNanos) {
            floorIndex--;
        }
        Revision floor = revisions.get(floorIndex);
        if (hit.version() < floor.version) {
            if (floor.knownNanos >= search.startNanos) {
                // The client was suspended for so long that the revisions at the search's start have expired.
                return null;
            }
            return floor.isLive && floor.page.getId().equals(id) ? Promise.NO_STALE_HIT : Promise.NO_DELETED_HIT;
        }
        int index = revisions.size() - 1;
        while (revisions.get(index).version > hit.version()) {
            index--;
        }
        Revision revision = revisions.get(index);
        if (revision.version == hit.version()) {
            return revision.isLive ? checkContent(revision.page, search, id, hit) : Promise.NO_DELETED_HIT;
        }
        if (isUncertain()) {
            return checkUncertainHit(search, id, hit);
        }
        if (revision.version == LOADED && revision.isLive && checkContent(revision.page, search, id, hit) == null) {
            return null;
        }
        if (index < revisions.size() - 1 || pendingPage == null || !isPendingLive || wasPendingSeen) {
            return revision.isLive && revision.version == LOADED
                    ? checkContent(revision.page, search, id, hit)
                    : Promise.CONTENT_MATCHES_VERSION;
        }
        Promise violation = checkContent(pendingPage, search, id, hit);
        if (violation == null) {
            wasPendingSeen = true;
            revisions.add(new Revision(pendingPage, true, hit.version(), nowNanos));
        }
        return violation;
    }

    static @Nullable Promise checkContent(Page page, Search search, PageId id, Hit hit) {
        if (!page.getId().equals(id)
                || !page.getTitle().equals(hit.title())
                || !page.containsText(hit.startByte(), hit.text())) {
            return Promise.CONTENT_MATCHES_VERSION;
        }
        return search.admitsPage(page) ? null : Promise.HIT_IS_PERMITTED;
    }

    /** A late PATCH combines its header with the text of another write, so each part is matched separately. */
    private @Nullable Promise checkUncertainHit(Search search, PageId id, Hit hit) {
        List<Page> candidates = new ArrayList<>(uncertainPages);
        revisions.forEach(revision -> candidates.add(revision.page));
        if (pendingPage != null) {
            candidates.add(pendingPage);
        }
        candidates.removeIf(page -> !page.getId().equals(id));
        if (candidates.stream().noneMatch(page -> page.containsText(hit.startByte(), hit.text()))) {
            return Promise.CONTENT_MATCHES_VERSION;
        }
        candidates.removeIf(page -> !page.getTitle().equals(hit.title()));
        if (candidates.isEmpty()) {
            return Promise.CONTENT_MATCHES_VERSION;
        }
        return search.admitsPage(candidates.getFirst()) ? null : Promise.HIT_IS_PERMITTED;
    }

    private void addUncertainPage(Page page) {
        if (uncertainPages.isEmpty()) {
            uncertainPages = new ArrayList<>();
        }
        uncertainPages.add(page);
    }
}
