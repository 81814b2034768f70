package com.worthwise.vector.backup;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.backup.BackupJournal;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.ObjectChain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An increment from a replica's journal. Each record is a {@code VectorBlock}, and concatenated messages parse as one. */
record VectorJournalExport(BackupJournal.Reader journal, ObjectChain chain) implements BackupReplica.BlockReader {
    @Override
    public @Nullable DataBlock readBlock() {
        List<ByteString> messages = journal.readMessages(VectorExport.BLOCK_BYTES);
        return messages.isEmpty()
                ? null
                : DataBlock.newBuilder().setRows(ByteString.copyFrom(messages)).build();
    }

    @Override
    public ObjectChain describeChain() {
        return chain;
    }

    @Override
    public void close() {
        journal.close();
    }
}
