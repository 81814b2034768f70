package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.PageText;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates operations of every kind on a few documents, with conditions that often hold in the applied state of a replica. */
final class RandomOperations {
    /** One workspace on each side of {@link Operations#SPLIT_KEY}. */
    private static final List<Integer> WORKSPACE_INDEXES = List.of(0, 4);

    private static final String LONG_TEXT = "a".repeat(100) + " " + "b".repeat(100) + " " + "c".repeat(100);
    private static final List<String> TEXTS = List.of(
            "text", "text ", LONG_TEXT, LONG_TEXT + " first", "second " + LONG_TEXT, LONG_TEXT.replace('b', 'x'));

    private final SplittableRandom random;
    private final boolean usesEditedText;
    private long operationCount;

    /** With {@code usesEditedText}, the leader can encode puts as deltas. */
    RandomOperations(SplittableRandom random, boolean usesEditedText) {
        this.random = random;
        this.usesEditedText = usesEditedText;
    }

    static List<ByteString> listDocumentKeys() {
        return WORKSPACE_INDEXES.stream()
                .flatMap(index -> Stream.of("page0", "page1").map(id -> Operations.createKey(index, id)))
                .toList();
    }

    List<WriteOperation> createRequest(TestReplica replica) {
        return IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> createOperation(replica))
                .toList();
    }

    private WriteOperation createOperation(TestReplica replica) {
        operationCount++;
        int workspaceIndex = WORKSPACE_INDEXES.get(random.nextInt(2));
        ByteString key = Operations.createKey(workspaceIndex, "page" + random.nextInt(2));
        WorkspaceRow workspace = replica.read(reader -> reader.readWorkspace(Keys.getWorkspaceKey(key)));
        if (random.nextInt(Changes.isDeleted(workspace) ? 2 : 20) == 0) {
            WriteOperation reopening = Operations.createReopening(workspaceIndex, workspace.getDeletedVersion());
            return workspace.getDeletedVersion() == 0
                    ? reopening.toBuilder().clearIfVersion().build()
                    : reopening;
        }
        if (random.nextInt(25) == 0) {
            return Operations.createWorkspaceDeletion(workspaceIndex).toBuilder()
                    .setIfVersion(pickVersion(workspace.getLatestVersion()))
                    .build();
        }
        WriteOperation.Builder operation = createDocumentOperation(key);
        long version = replica.read(reader -> reader.readDocument(key)).getVersion();
        switch (random.nextInt(7)) {
            case 0, 1 -> operation.setIfVersion(pickVersion(version));
            case 2 ->
                operation
                        .setSourceVersion(operationCount / 30 + random.nextInt(3))
                        .setOperationDigest(ByteString.copyFromUtf8("digest" + random.nextInt(2)));
            case 3 -> operation.setIfDeletedVersion(workspace.getDeletedVersion());
            case 4 -> {
                if (!operation.hasPatch() && !operation.getPut().hasEditedText()) {
                    operation
                            .getRestoreBuilder()
                            .setOverwrite(random.nextBoolean())
                            .setIfUnchangedSince(pickVersion(workspace.getLatestVersion()));
                }
            }
            default -> {}
        }
        return operation.build();
    }

    private WriteOperation.Builder createDocumentOperation(ByteString key) {
        int choice = random.nextInt(8);
        if (choice == 0) {
            return Operations.createDelete(key).toBuilder();
        }
        if (choice == 1) {
            return Operations.createPatch(key, "title" + random.nextInt(2)).toBuilder();
        }
        StringList readers = StringList.newBuilder()
                .addAllValues(Stream.of("*", "alice", "bob")
                        .filter(_ -> random.nextBoolean())
                        .toList())
                .build();
        if (choice == 2) {
            return WriteOperation.newBuilder()
                    .setKey(key)
                    .setPatch(PatchDocument.newBuilder().setReaders(readers));
        }
        String text = TEXTS.get(random.nextInt(TEXTS.size()));
        WriteOperation.Builder put = Operations.createPut(key, text).toBuilder();
        if (usesEditedText && random.nextBoolean()) {
            put.getPutBuilder().setEditedText(PageText.compressText(text.getBytes(StandardCharsets.UTF_8)));
        }
        if (choice == 3) {
            put.getPutBuilder().setReaders(readers);
        }
        return put;
    }

    private long pickVersion(long currentVersion) {
        return Math.max(1, random.nextInt(4) == 0 ? currentVersion + random.nextInt(-1, 3) : currentVersion);
    }
}
