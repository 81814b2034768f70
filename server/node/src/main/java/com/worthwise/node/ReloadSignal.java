package com.worthwise.node;

import com.worthwise.runtime.NativeFunctions;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/** Counts each SIGHUP from its construction on. The launcher ignores earlier ones, so read the settings afterwards. */
public final class ReloadSignal {
    private static final int SIGHUP = 1;

    private final Semaphore signals = new Semaphore(0);

    public ReloadSignal() {
        try {
            // The JVM installs no handler for a signal that is ignored. SIG_DFL would let one end the process
            // until then, so the handler in between is a C function without an effect.
            long placeholder =
                    Linker.nativeLinker().defaultLookup().findOrThrow("getpid").address();
            Objects.requireNonNull(NativeFunctions.linkFunction("signal", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG))
                    .invokeExact(SIGHUP, placeholder);
            // By reflection, because the compiler's warning about sun.misc cannot be suppressed.
            Class<?> signalClass = Class.forName("sun.misc.Signal");
            Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
            MethodHandle release = MethodHandles.lookup().bind(signals, "release", MethodType.methodType(void.class));
            signalClass
                    .getMethod("handle", signalClass, handlerClass)
                    .invoke(
                            null,
                            signalClass.getConstructor(String.class).newInstance("HUP"),
                            MethodHandleProxies.asInterfaceInstance(
                                    handlerClass, MethodHandles.dropArguments(release, 0, signalClass)));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot handle SIGHUP", e);
        }
    }

    void waitForSignal() {
        signals.acquireUninterruptibly();
    }
}
