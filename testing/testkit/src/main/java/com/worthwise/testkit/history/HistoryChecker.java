package com.worthwise.testkit.history;

import com.worthwise.client.model.Document;
import com.worthwise.runtime.Clock;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records writes, and checks their outcomes and each observation of a document. Ticks order the starts and ends of
 * requests. A check runs when a response arrives, when everything that ended before the request began is recorded.
 */
public final class HistoryChecker {
    /** Hits of documents whose ID starts with this are checked for duplicates and scores only. */
    public static final String UNTRACKED_ID_PREFIX = "bulk-";

    static final String WRITE_ATTRIBUTE = "write";
    static final String GROUP_ATTRIBUTE = "group";

    private final Clock clock;
    private final Violations violations;
    private final int paragraphBytes;
    private final List<Write> writes = new ArrayList<>();
    private long tick;
    private long newChunkCount;

    /** The moment at which a read began, and the highest version that clients had seen in its workspace. */
    public record ReadStart(long tick, long nanos, long observedVersion) {}

    /** The writes that a response names: the one that made the version, and the put that gave the text. */
    record Origin(Write write, Write put) {}

    public HistoryChecker(Clock clock, Violations violations, int paragraphBytes) {
        this.clock = clock;
        this.violations = violations;
        this.paragraphBytes = paragraphBytes;
    }

    public Violations getViolations() {
        return violations;
    }

    /** Returns the number of chunks in all puts that the latest known text of their document lacked. */
    public long getNewChunkCount() {
        return newChunkCount;
    }

    /** Records a put that is about to be sent. {@code ifVersion} is 0 for an unconditional write. */
    public Write beginPut(DocumentHistory document, int[] paragraphIds, Access access, long ifVersion) {
        Write latest = document.findLatestChange(write -> write.kind != Write.Kind.PATCH);
        document.draft = new PageContent(document.getPageSeed(), paragraphIds, paragraphBytes);
        newChunkCount += document.draft.countChunksMissingFrom(latest == null ? PageContent.EMPTY : latest.content);
        return beginWrite(new Write(
                writes.size(), Write.Kind.PUT, document.workspace, document, access, ifVersion, document.draft));
    }

    public Write beginPatch(DocumentHistory document, Access access, long ifVersion) {
        return beginWrite(new Write(
                writes.size(), Write.Kind.PATCH, document.workspace, document, access, ifVersion, PageContent.EMPTY));
    }

    public Write beginDelete(DocumentHistory document, long ifVersion) {
        return beginWrite(new Write(
                writes.size(),
                Write.Kind.DELETE,
                document.workspace,
                document,
                Access.PUBLIC,
                ifVersion,
                PageContent.EMPTY));
    }

    public Write beginWorkspaceDeletion(WorkspaceHistory workspace) {
        return beginWrite(new Write(
                writes.size(), Write.Kind.WORKSPACE_DELETION, workspace, null, Access.PUBLIC, 0, PageContent.EMPTY));
    }

    public ReadStart beginRead(WorkspaceHistory workspace) {
        return new ReadStart(++tick, clock.getMonotonicNanos(), workspace.latestObservedVersion);
    }

    long getElapsedMillis(ReadStart start) {
        return (clock.getMonotonicNanos() - start.nanos) / 1_000_000;
    }

    public void recordAck(Write write, long version) {
        // A repeated deletion of a workspace returns the version of the first.
        boolean repeatable = write.kind == Write.Kind.WORKSPACE_DELETION;
        if (version < write.precedingVersion + (repeatable ? 0 : 1)) {
            violations.addViolation(
                    Promise.VERSIONS_NEVER_GO_BACKWARDS,
                    write + " was acknowledged with version " + version + " after version " + write.precedingVersion
                            + " was seen");
        }
        observeVersion(write, version);
        write.ackedTick = ++tick;
        write.workspace.recordAck(version, clock.getMonotonicNanos());
    }

    /** Records a response that promises no effect. {@code absent} says that it reported the document as absent. */
    public void recordRefusal(Write write, boolean absent) {
        getSequence(write).removeUnresolved(write);
        write.refused = true;
        if (write.version != 0) {
            violations.addViolation(Promise.REFUSED_WRITE_HAS_NO_EFFECT, write + " was refused after it was seen");
        }
        if (absent && write.document != null) {
            checkAbsence(write.document, write.startTick);
        }
    }

    /** Checks the response to a GET. {@code response} is null if the document was reported as absent. */
    public void checkDocument(DocumentHistory document, ReadStart start, @Nullable Document response) {
        if (response == null) {
            checkAbsence(document, start.tick);
            return;
        }
        Origin origin = observeDocument(document, response.version(), response.title(), response.attributes());
        Write newer = findNewerChange(document, start, response.version());
        if (newer != null) {
            violations.addViolation(
                    newer.ackedTick < start.tick ? Promise.ACKED_WRITE_SURVIVES : Promise.VERSIONS_NEVER_GO_BACKWARDS,
                    "GET returned version " + response.version() + " after " + newer);
        }
        if (origin != null
                && !(response.text().equals(origin.put.content.renderText())
                        && response.readers().equals(origin.write.access.listReaders()))) {
            violations.addViolation(
                    Promise.CONTENT_MATCHES_VERSION, "GET returned other text or readers than " + origin.write);
        }
    }

    /** Returns the latest change above {@code version} that a client had seen before {@code start}. */
    static @Nullable Write findNewerChange(DocumentHistory document, ReadStart start, long version) {
        Write latest = document.findLatestChange(write -> write.observedTick < start.tick);
        return latest != null && latest.version > version ? latest : null;
    }

    /** Records that a response showed {@code document} at {@code version}. Returns null if no writes explain it. */
    @Nullable
    Origin observeDocument(DocumentHistory document, long version, String title, Map<String, Object> attributes) {
        Write write = findWrite(document, String.valueOf(attributes.get(WRITE_ATTRIBUTE)));
        Write put = findWrite(document, title);
        if (write == null
                || put == null
                || put.kind != Write.Kind.PUT
                || !Integer.valueOf(write.access.group()).equals(attributes.get(GROUP_ATTRIBUTE))) {
            violations.addViolation(
                    Promise.CONTENT_MATCHES_VERSION,
                    "no write gave " + document + " the title " + title + " and " + attributes);
            return null;
        }
        if (write.refused || put.refused) {
            violations.addViolation(Promise.REFUSED_WRITE_HAS_NO_EFFECT, (write.refused ? write : put) + " is visible");
            return null;
        }
        observeVersion(write, version);
        Write lastTextChange =
                document.findLatestChange(other -> other.kind != Write.Kind.PATCH && other.version <= version);
        boolean consistent = write.kind == Write.Kind.PUT
                ? write.id == put.id
                : put.version == 0 || (lastTextChange != null && lastTextChange.id == put.id);
        if (!consistent) {
            violations.addViolation(
                    Promise.CONTENT_MATCHES_VERSION, write + " has the title of " + put + ", not of " + lastTextChange);
        }
        return new Origin(write, put);
    }

    private Write beginWrite(Write write) {
        write.startTick = ++tick;
        write.precedingVersion = write.workspace.latestObservedVersion;
        writes.add(write);
        getSequence(write).addUnresolved(write);
        return write;
    }

    private void observeVersion(Write write, long version) {
        write.workspace.latestObservedVersion = Math.max(write.workspace.latestObservedVersion, version);
        if (write.version != 0) {
            if (write.version != version) {
                violations.addViolation(Promise.WRITE_APPLIES_ONCE, write + " also has version " + version);
            }
            return;
        }
        WriteSequence sequence = getSequence(write);
        if (write.document != null
                && sequence.findLatestAbove(version - 1, other -> other.version == version) != null) {
            violations.addViolation(
                    Promise.ACKED_WRITE_SURVIVES, write + " got version " + version + ", which another write has");
        }
        Write interleaved = write.ifVersion == 0
                ? null
                : sequence.findLatestAbove(write.ifVersion, other -> other.version < version);
        if (interleaved != null) {
            violations.addViolation(
                    Promise.CONDITION_IS_ENFORCED,
                    write + " required version " + write.ifVersion + " but follows " + interleaved);
        }
        write.version = version;
        write.observedTick = ++tick;
        sequence.removeUnresolved(write);
        sequence.addApplied(write);
    }

    private void checkAbsence(DocumentHistory document, long startTick) {
        Write latest = document.findLatestChange(write -> write.observedTick < startTick);
        if (latest != null
                && !latest.kind.isDeletion()
                && !document.mayHaveChangeAbove(latest.version, write -> write.kind.isDeletion())) {
            violations.addViolation(Promise.ACKED_WRITE_SURVIVES, "the document is absent after " + latest);
        }
    }

    private @Nullable Write findWrite(DocumentHistory document, String writeId) {
        int index = writeId.matches("\\d{1,9}") ? Integer.parseInt(writeId) : writes.size();
        return index < writes.size() && document.equals(writes.get(index).document) ? writes.get(index) : null;
    }

    private static WriteSequence getSequence(Write write) {
        return write.document == null ? write.workspace.deletions : write.document;
    }
}
