package com.worthwise.extent;

import java.util.List;

/** Buffered documents of a workspace, or those of one extent. */
public class DocumentSource {
    /** Higher for each older layer. */
    public final int layerIndex;

    public final DocumentList documents;
    public final int itemCount;

    public DocumentSource(int layerIndex, DocumentList documents) {
        this.layerIndex = layerIndex;
        this.documents = documents;
        itemCount = documents.getFirstItemIndex(documents.getDocumentCount());
    }

    /** Adds the entries with {@code documentHash} to {@code entries}. */
    public final void addEntries(long documentHash, List<EntryReference> entries) {
        for (int index = documents.findDocument(documentHash);
                index < documents.getDocumentCount() && documents.getDocumentHash(index) == documentHash;
                index++) {
            entries.add(new EntryReference(this, index));
        }
    }
}
