package com.worthwise.vector.extent;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A selection of an {@link EntryBuffer} as a layer. The first reader sorts it. Thread-safe. */
final class BufferSnapshot implements Layer {
    private final EntryBuffer.Selection selection;
    private @Nullable BufferedDocuments sortedDocuments;

    BufferSnapshot(EntryBuffer.Selection selection) {
        this.selection = selection;
    }

    synchronized BufferedDocuments getDocuments() {
        if (sortedDocuments == null) {
            sortedDocuments = new BufferedDocuments(selection, 0);
        }
        return sortedDocuments;
    }

    @Override
    public boolean deletesWorkspace(byte[] workspaceKey) {
        EntryCursor cursor = openCursor();
        cursor.seek(workspaceKey);
        return Arrays.equals(cursor.getKey(), workspaceKey);
    }

    @Override
    public EntryCursor openCursor() {
        BufferedDocuments documents = getDocuments();
        return new EntryCursor() {
            private int index;
            private byte @Nullable [] key;

            @Override
            public void seek(byte[] targetKey) {
                moveToDocument(documents.findKey(targetKey));
            }

            @Override
            public byte @Nullable [] getKey() {
                return key;
            }

            @Override
            public DocumentEntry takeEntry() {
                moveToDocument(index + 1);
                return documents.decodeEntry(index - 1);
            }

            private void moveToDocument(int documentIndex) {
                index = documentIndex;
                key = index < documents.getDocumentCount() ? documents.copyKey(index) : null;
            }
        };
    }
}
