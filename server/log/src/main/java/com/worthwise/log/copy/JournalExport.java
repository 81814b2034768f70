package com.worthwise.log.copy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.message.WorkspaceUpdate;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.backup.BackupJournal;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An increment from the {@link WriteOutcomes} in a partition's journal. Each block is what a {@link BackupSnapshot} would have read
 * at its last version, but rows and texts are copied as bytes.
 */
public final class JournalExport implements BackupReplica.BlockReader {
    private static final int BLOCK_BYTES = 256 << 10;

    private final BackupJournal.Reader journal;
    private final ObjectChain chain;

    /** A document's last change in a block, and the text values that its changes there have written. */
    private record Document(RowChange change, StoredText text) {
        /** A tombstone has a live version of 0. */
        Document retainUsedText() {
            boolean live = change.getRow().asReadOnlyByteBuffer().getLong() != 0;
            return new Document(
                    change,
                    new StoredText(live ? text.page() : null, change.getUsesLiterals() ? text.literals() : null));
        }

        int computeSize() {
            return computeFieldSize(CopyBatch.Document.KEY_FIELD_NUMBER, change.getKey())
                    + computeFieldSize(CopyBatch.Document.ROW_FIELD_NUMBER, getRow())
                    + computeFieldSize(CopyBatch.Document.PAGE_TEXT_FIELD_NUMBER, text.page())
                    + computeFieldSize(CopyBatch.Document.LITERALS_FIELD_NUMBER, text.literals());
        }

        /** Writes a {@link CopyBatch.Document}, whose builder would need the parsed row. */
        void writeTo(CodedOutputStream output) throws IOException {
            output.writeTag(CopyBatch.DOCUMENTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(computeSize());
            output.writeBytes(CopyBatch.Document.KEY_FIELD_NUMBER, change.getKey());
            output.writeBytes(CopyBatch.Document.ROW_FIELD_NUMBER, getRow());
            if (text.page() != null) {
                output.writeBytes(CopyBatch.Document.PAGE_TEXT_FIELD_NUMBER, text.page());
            }
            if (text.literals() != null) {
                output.writeBytes(CopyBatch.Document.LITERALS_FIELD_NUMBER, text.literals());
            }
        }

        private ByteString getRow() {
            return change.getRow().substring(Long.BYTES);
        }

        private static int computeFieldSize(int fieldNumber, @Nullable ByteString value) {
            return value == null ? 0 : CodedOutputStream.computeBytesSize(fieldNumber, value);
        }
    }

    /** {@code journal} ends at the version of {@code chain}. */
    public JournalExport(BackupJournal.Reader journal, ObjectChain chain) {
        this.journal = journal;
        this.chain = chain;
    }

    @Override
    public @Nullable DataBlock readBlock() {
        long afterVersion = journal.getPosition();
        List<ByteString> messages = journal.readMessages(BLOCK_BYTES);
        return messages.isEmpty()
                ? null
                : createBlock(
                        messages.stream()
                                .map(message -> LogTables.parseMessage(WriteOutcomes.parser(), message))
                                .toList(),
                        afterVersion,
                        journal.getPosition(),
                        chain.getRange());
    }

    /**
     * Returns the block after {@code afterVersion} from {@code commands}, which are in log order. That is the default instance unless
     * their later versions are consecutive, and no restore or split is among them.
     */
    public static DataBlock createBlockFromLog(List<ByteString> commands, long afterVersion, KeyRange range) {
        Deque<WriteOutcomes> later = new ArrayDeque<>();
        for (ByteString bytes : commands.reversed()) {
            LogCommand command = LogTables.parseMessage(LogCommand.parser(), bytes);
            WriteOutcomes outcomes = command.getOutcomes();
            if (command.hasRestore()
                    || command.getSkipVersions()
                    || command.getChange().hasSplitPartition()
                    || command.getSalvaged()) {
                return DataBlock.getDefaultInstance();
            }
            if (outcomes.getLastVersion() > outcomes.getPreviousVersion()) {
                if (outcomes.getLastVersion() <= afterVersion) {
                    break;
                }
                later.addFirst(outcomes);
            }
        }
        List<WriteOutcomes> selected = new ArrayList<>();
        long version = afterVersion;
        long selectedBytes = 0;
        for (WriteOutcomes outcomes : later) {
            if (outcomes.getPreviousVersion() != version || !outcomes.getRange().equals(range)) {
                return DataBlock.getDefaultInstance();
            }
            version = outcomes.getLastVersion();
            if (selectedBytes < BLOCK_BYTES) {
                selected.add(outcomes);
                selectedBytes += outcomes.getSerializedSize();
            }
        }
        return selected.isEmpty()
                ? DataBlock.getDefaultInstance()
                : createBlock(selected, afterVersion, selected.getLast().getLastVersion(), range);
    }

    private static DataBlock createBlock(
            List<WriteOutcomes> entries, long afterVersion, long throughVersion, KeyRange range) {
        Map<ByteString, Document> documents = new LinkedHashMap<>();
        Map<ByteString, WorkspaceRow> workspaces = new LinkedHashMap<>();
        entries.forEach(outcomes -> addOutcomes(outcomes, range, documents, workspaces));
        return DataBlock.newBuilder()
                .setAfterVersion(afterVersion)
                .setThroughVersion(throughVersion)
                .setRows(encodeBatch(throughVersion, documents, workspaces))
                .build();
    }

    @Override
    public ObjectChain describeChain() {
        return chain;
    }

    @Override
    public void close() {
        journal.close();
    }

    private static void addOutcomes(
            WriteOutcomes outcomes,
            KeyRange range,
            Map<ByteString, Document> documents,
            Map<ByteString, WorkspaceRow> workspaces) {
        for (RowChange change : outcomes.getChangesList()) {
            if (change.getRow().isEmpty()) {
                documents.keySet().removeIf(key -> Keys.getWorkspaceKey(key).equals(change.getKey()));
            } else if (KeyRanges.containsKey(range, change.getKey())) {
                documents.compute(
                        change.getKey(),
                        (_, earlier) -> new Document(
                                        change,
                                        (earlier == null ? StoredText.NONE : earlier.text()).applyChange(change))
                                .retainUsedText());
            }
        }
        for (WorkspaceUpdate workspace : outcomes.getWorkspacesList()) {
            if (workspace.getRow().getLatestVersion() > outcomes.getPreviousVersion()
                    && KeyRanges.containsKey(range, workspace.getKey())) {
                workspaces.put(workspace.getKey(), workspace.getRow());
            }
        }
    }

    private static ByteString encodeBatch(
            long throughVersion, Map<ByteString, Document> documents, Map<ByteString, WorkspaceRow> workspaces) {
        List<CopyBatch.Workspace> workspaceRows = new ArrayList<>();
        workspaces.forEach((key, row) -> workspaceRows.add(
                CopyBatch.Workspace.newBuilder().setKey(key).setRow(row).build()));
        CopyBatch head = CopyBatch.newBuilder()
                .setThroughVersion(throughVersion)
                .addAllWorkspaces(workspaceRows)
                .build();
        int sizeBytes = head.getSerializedSize();
        for (Document document : documents.values()) {
            int documentBytes = document.computeSize();
            sizeBytes += CodedOutputStream.computeTagSize(CopyBatch.DOCUMENTS_FIELD_NUMBER)
                    + CodedOutputStream.computeUInt32SizeNoTag(documentBytes)
                    + documentBytes;
        }
        byte[] batch = new byte[sizeBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(batch);
        try {
            head.writeTo(output);
            for (Document document : documents.values()) {
                document.writeTo(output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.checkNoSpaceLeft();
        return UnsafeByteOperations.unsafeWrap(batch);
    }
}
