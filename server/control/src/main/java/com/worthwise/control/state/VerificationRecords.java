package com.worthwise.control.state;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.SweepProgress;
import com.worthwise.protocol.Keys;
import java.util.regex.Pattern;

/** Converts the record of a verification to the form that the controller stores. */
public final class VerificationRecords {
    public static final String EXAMPLES_PREFIX = ", such as: ";
    private static final Pattern FORMATTED_DOCUMENT_KEY = Pattern.compile("[0-9a-f]{40,}");

    private VerificationRecords() {}

    /**
     * Examples, cursors and error messages name documents, whose IDs must not outlive their workspace in the
     * controller's files. A cursor keeps the hash of its ID. A record of another kind is returned as it is.
     */
    public static OperationRecord removeDocumentIds(OperationRecord record) {
        if (!record.hasVerification()) {
            return record;
        }
        OperationRecord.Builder durable = record.toBuilder();
        for (SweepProgress.Cursor.Builder cursor :
                durable.getVerificationBuilder().clearFindings().getCursorsBuilderList()) {
            ByteString startKey = cursor.getRemainingRange().getStartKey();
            if (!Keys.isWorkspaceBoundary(startKey)) {
                cursor.getRemainingRangeBuilder().setStartKey(Keys.removeDocumentId(startKey));
            }
        }
        String detail = record.getStatus().getDetail().split(EXAMPLES_PREFIX, 2)[0];
        durable.getStatusBuilder()
                .setDetail(FORMATTED_DOCUMENT_KEY.matcher(detail).replaceAll("(not stored)"));
        durable.getStatusBuilder().getVerificationBuilder().clearRejectedDocuments();
        return durable.build();
    }
}
