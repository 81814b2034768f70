package com.worthwise.launcher;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** Runs a main class until its owner exits, so that a temporary cluster does not outlive a killed owner. */
final class OwnedProcessMain {
    private OwnedProcessMain() {}

    /** {@code arguments} are the main class and its arguments. The owner holds the other end of standard input. */
    static void main(String[] arguments) throws ReflectiveOperationException {
        Thread.ofPlatform().daemon().name("owner-watch").start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                System.err.println("lost the pipe to the owner of this process: " + e);
            }
            Runtime.getRuntime().halt(1);
        });
        var main = Class.forName(arguments[0]).getDeclaredMethod("main", String[].class);
        main.setAccessible(true);
        main.invoke(null, (Object) Arrays.copyOfRange(arguments, 1, arguments.length));
    }
}
