package com.worthwise.store.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.store.ReplicaHandle;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BaseRowEraserTest {
    private static final ByteString KEY = Keys.createDocumentKey(Keys.createWorkspaceKey("notes"), "page");
    private static final String FILLER = IntStream.range(0, 30)
            .mapToObj(index -> ("word" + index + " ").repeat(120).strip())
            .collect(Collectors.joining("\n\n"));

    private final SimulatedNode node = new Simulation(1).startNode("a:1", Settings.DEFAULTS);
    private final Database database =
            node.getDisk().openDatabase("text", List.of(TextStore.DOCUMENTS, TextStore.TEXTS));

    /** The steps that have been read and not yet written. */
    private final List<Runnable> commits = new ArrayList<>();

    private Change document = Change.getDefaultInstance();

    @Test
    void slowErasureDoesNotRestoreWhatAConcurrentOneHasErased() {
        putText("first " + FILLER + " secret");
        putText("other " + FILLER + " secret");
        BaseRowEraser.eraseBaseRows(createReplica(), 0);
        putText("other " + FILLER + " public");
        BaseRowEraser.eraseBaseRows(createReplica(), 0);

        assertThat(commits).hasSize(2);
        commits.reversed().forEach(Runnable::run);

        ByteString base = BaseRows.findRow(database, KEY.toByteArray()).content();
        assertThat(new String(new PageText(base).readText(), UTF_8)).doesNotContain("first", "secret");
        assertThat(new String(
                        DocumentText.fromChange(
                                        document.toBuilder().setPageText(base).build())
                                .readText(),
                        UTF_8))
                .isEqualTo("other " + FILLER + " public");
    }

    /** Each text after the first is a delta. */
    private void putText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        ChunkList chunks = Chunker.splitText(bytes);
        long version = document.getVersion() + 1;
        Change.Builder next = Change.newBuilder()
                .setKey(KEY)
                .setVersion(version)
                .setTextVersion(version)
                .setHeader(DocumentHeader.newBuilder().setChunkList(chunks.toBytes()));
        WriteBatch batch = new WriteBatch();
        byte[] key = KEY.toByteArray();
        if (version == 1) {
            document = next.setPageText(PageText.compressText(bytes)).build();
            BaseRows.putBase(batch, key, TextRow.createBaseRow(document), 0);
        } else {
            document = next.setDelta(TextDeltas.encodeText(bytes, chunks, document))
                    .build();
            batch.put(
                    TextStore.TEXTS,
                    TextDeltas.createRowKey(key),
                    TextRow.createDeltaRow(document).encodeRow());
        }
        batch.put(TextStore.DOCUMENTS, key, TextLayout.fromDocument(document).encodeRow(document));
        database.write(batch);
    }

    private ReplicaHandle createReplica() {
        ClassLoader loader = getClass().getClassLoader();
        Object loop = Proxy.newProxyInstance(
                loader, new Class<?>[] {EventLoop.class}, (_, _, arguments) -> commits.add((Runnable) arguments[0]));
        return (ReplicaHandle) Proxy.newProxyInstance(
                loader, new Class<?>[] {ReplicaHandle.class}, (_, method, arguments) -> switch (method.getName()) {
                    case "getDatabase" -> database;
                    case "getLoop" -> loop;
                    case "getAppliedVersion" -> document.getVersion();
                    case "runInBackground" -> {
                        ((Runnable) arguments[0]).run();
                        yield true;
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
