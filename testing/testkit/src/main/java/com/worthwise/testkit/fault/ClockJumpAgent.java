package com.worthwise.testkit.fault;

import com.worthwise.runtime.SystemClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that shifts the wall clock of one node by the milliseconds in a file, so that the node itself needs no
 * option for it and the machine's clock stays untouched. It redirects the call that {@link SystemClock} makes.
 */
public final class ClockJumpAgent {
    private static final String CLOCK_CLASS = "com/worthwise/runtime/SystemClock";
    private static final long POLL_INTERVAL_MILLIS = 50;

    private static volatile long offsetMillis;

    private ClockJumpAgent() {}

    /** Writes the agent's jar into {@code directory}, which also holds the offsets, and returns the JVM option. */
    static String createJavaOption(Path directory) {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", ClockJumpAgent.class.getName());
        Path jar = directory.resolve("clock-agent.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            for (Class<?> type : ClockJumpAgent.class.getNestMembers()) {
                String name = type.getName().replace('.', '/') + ".class";
                output.putNextEntry(new JarEntry(name));
                try (InputStream input = Objects.requireNonNull(type.getResourceAsStream("/" + name))) {
                    input.transferTo(output);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + jar, e);
        }
        return "-javaagent:" + jar + "=" + directory;
    }

    static void shiftClock(Path directory, String nodeName, Duration offset) {
        Path file = directory.resolve(nodeName);
        try {
            Path temporaryFile =
                    Files.writeString(directory.resolve("next"), String.valueOf(readOffset(file) + offset.toMillis()));
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    public static void premain(String directory, Instrumentation instrumentation) {
        List<String> arguments = List.of(System.getProperty("sun.java.command").split(" "));
        Path file = Path.of(directory, arguments.get(arguments.indexOf("--name") + 1));
        offsetMillis = readOffset(file);
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
                .scheduleWithFixedDelay(
                        () -> offsetMillis = readOffset(file), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        instrumentation.addTransformer(new ClassFileTransformer() {
            @Override
            public byte @Nullable [] transform(
                    ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
                return CLOCK_CLASS.equals(name) ? redirectClockCall(bytes) : null;
            }
        });
    }

    public static long getWallClockMillis() {
        return System.currentTimeMillis() + offsetMillis;
    }

    private static byte[] redirectClockCall(byte[] classBytes) {
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(classBytes), ClassTransform.transformingMethodBodies((code, element) -> {
                            if (element instanceof InvokeInstruction call
                                    && call.name().equalsString("currentTimeMillis")) {
                                code.invokestatic(
                                        ClockJumpAgent.class.describeConstable().orElseThrow(),
                                        "getWallClockMillis",
                                        call.typeSymbol());
                            } else {
                                code.with(element);
                            }
                        }));
    }

    private static long readOffset(Path file) {
        try {
            return Files.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }
}
