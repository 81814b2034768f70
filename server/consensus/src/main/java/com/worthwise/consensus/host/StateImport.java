package com.worthwise.consensus.host;

import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.state.ReplicaState;
import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.runtime.disk.Database;
import com.worthwise.transfer.FileImport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the empty database of a replica by the files of a member's. The replica is then opened again, with a state that
 * is ahead of its log, as after a crash at the end of a state copy. Confined to the replica's event loop.
 */
final class StateImport {
    private final ReplicaContext context;
    private final Function<String, Database> openDatabase;
    private final Consumer<FileImport> onCopied;
    private @Nullable FileImport fileImport;
    private Runnable copyRows = () -> {};
    private boolean disabled;

    /** {@code onCopied} must close the replica and its argument. */
    StateImport(ReplicaContext context, Function<String, Database> openDatabase, Consumer<FileImport> onCopied) {
        this.context = context;
        this.openDatabase = openDatabase;
        this.onCopied = onCopied;
    }

    /** Copies the files from one of {@code addresses}, in the order of preference, or else runs {@code newCopyRows}. */
    void copyState(List<String> addresses, Runnable newCopyRows) {
        copyRows = newCopyRows;
        if (fileImport != null) {
            return;
        }
        if (disabled || !context.getContent().isEmpty() || !context.usesNodeEpochs()) {
            copyRows.run();
            return;
        }
        DatabaseSelector.Builder selector = DatabaseSelector.newBuilder();
        selector.getRaftGroupBuilder()
                .setGroupId(context.groupId())
                .setTerm(context.getContent().getTerm());
        SequencedMap<String, DatabaseSelector> selectorsByAddress = new LinkedHashMap<>();
        addresses.forEach(address -> selectorsByAddress.put(address, selector.build()));
        selectorsByAddress.remove(context.self().getAddress());
        FileImport started = context.host().fileTransfers.startImport(selectorsByAddress, this::verifyDatabase);
        fileImport = started;
        disabled = true;
        started.getResult()
                .thenAccept(copied -> context.loop().execute(() -> {
                    fileImport = null;
                    if (copied && context.getContent().isEmpty()) {
                        onCopied.accept(started);
                    } else {
                        started.close();
                        copyRows.run();
                    }
                }));
    }

    /** Leaves every copy to the rows, for a replica that has some of them. */
    void disableFileCopy() {
        disabled = true;
    }

    boolean isRunning() {
        return fileImport != null;
    }

    String describeProgress() {
        return "copying the files of another replica: "
                + (int) (100 * Objects.requireNonNull(fileImport).getProgress()) + "% so far";
    }

    void close() {
        if (fileImport != null) {
            fileImport.close();
        }
    }

    /** Without this, damage that the source has not noticed could spread to every replica. */
    private void verifyDatabase(String path) {
        try (Database database = openDatabase.apply(path)) {
            database.verifyChecksums();
            ReplicaState.adoptDatabase(database, context.groupId());
        }
    }
}
