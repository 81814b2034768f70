package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.state.LogTables;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.disk.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The state machine of an earlier release, loaded from the log module's JAR that the property {@code released.log.jar} names. */
final class ReleasedReplica {
    private static final String JAR_PATH = System.getProperty("released.log.jar");
    private static final ClassLoader LOADER = JAR_PATH == null ? null : createLoader();

    private final Database database = TestReplica.createSimulatedDisk().openDatabase("released", LogTables.ALL);
    private final Object state;
    private long index;

    ReleasedReplica() {
        Object listener = Proxy.newProxyInstance(
                LOADER, new Class<?>[] {loadType("state.PartitionState$Listener")}, (_, _, _) -> null);
        state = createInstance(
                "state.PartitionState",
                Operations.PARTITION_ID,
                database,
                createInstance("state.VersionMap", new AtomicLong(1 << 20)),
                listener);
        applyChange(Operations.createInitialization());
    }

    static boolean isAvailable() {
        return LOADER != null;
    }

    void split() {
        applyChange(Operations.createSplit(1, Operations.SPLIT_KEY, TestReplica.ADDRESSES));
    }

    /** The release's own preparer makes the hint. */
    WriteResult write(WriteOperation operation) {
        Object prepared = callMethod(
                createInstance("write.WritePreparer", state),
                "prepareWrite",
                List.of(operation),
                CompletableFuture.completedFuture(true));
        MessageLite hint = (MessageLite) ((List<?>) callMethod(prepared, "hints")).getFirst();
        return applyLegacyCommand(LogCommand.newBuilder()
                        .setOrdersFields(true)
                        .setTracksLostSources(true)
                        .addOperations(operation.toByteString())
                        .addHints(LogTables.parseMessage(RowHint.parser(), hint.toByteString()))
                        .build())
                .getFirst();
    }

    List<WriteResult> applyLegacyCommand(LogCommand command) {
        return ((WriteResponse) callMethod(state, "applyWrites", ++index, convertCommand(command))).getResultsList();
    }

    ByteString readStoredRow(ByteString key) {
        return (ByteString) callMethod(state, "readStoredRow", key);
    }

    private void applyChange(ChangePartitionRequest change) {
        callMethod(
                state,
                "applyChange",
                ++index,
                convertCommand(LogCommand.newBuilder().setChange(change).build()),
                TestReplica.MEMBERSHIP);
    }

    private static Object convertCommand(LogCommand command) {
        try {
            return loadType("message.LogCommand")
                    .getMethod("parseFrom", ByteString.class)
                    .invoke(null, command.toByteString());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object callMethod(Object target, String name, Object... arguments) {
        Method method = Arrays.stream(target.getClass().getMethods())
                .filter(candidate -> candidate.getName().equals(name))
                .findFirst()
                .orElseThrow();
        try {
            return method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object createInstance(String name, Object... arguments) {
        try {
            return loadType(name).getConstructors()[0].newInstance(arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Class<?> loadType(String name) {
        try {
            return LOADER.loadClass("com.worthwise.log." + name);
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }

    private static ClassLoader createLoader() {
        try {
            return new URLClassLoader(
                    new URL[] {Path.of(JAR_PATH).toUri().toURL()}, ReleasedReplica.class.getClassLoader()) {
                @Override
                protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                    if (!name.startsWith("com.worthwise.log.")) {
                        return super.loadClass(name, resolve);
                    }
                    Class<?> loaded = findLoadedClass(name);
                    return loaded != null ? loaded : findClass(name);
                }
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
