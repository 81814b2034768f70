package com.worthwise.launcher;

import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;

/** A command from a jar of test tools. The command line finds it as a service, and nodes run without its jar. */
public interface ToolCommand extends Callable<Integer> {
    static List<Class<?>> listTypes() {
        return ServiceLoader.load(ToolCommand.class).stream()
                .<Class<?>>map(ServiceLoader.Provider::type)
                .toList();
    }
}
