package com.worthwise.runtime;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and verifies classes before a request needs them. It runs no static initializer. */
public final class ClassPreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);
    private static final String SUFFIX = ".class";

    private ClassPreloader() {}

    /** Links every class of the jar that holds {@code className}. It has no effect for a class outside a jar. */
    public static void preloadJar(String className) {
        try (JarFile jar = new JarFile(new File(loadClass(className)
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI()))) {
            int constructorCount = 0;
            for (String name : jar.stream().map(JarEntry::getName).toList()) {
                if (name.endsWith(SUFFIX) && !name.contains("-")) {
                    // Reflection links the class.
                    constructorCount += loadClass(name.substring(0, name.length() - SUFFIX.length())
                                    .replace('/', '.'))
                            .getDeclaredConstructors()
                            .length;
                }
            }
            LOGGER.debug("preloaded the jar of {}: constructorCount={}", className, constructorCount);
        } catch (IOException | URISyntaxException | ClassNotFoundException | LinkageError e) {
            LOGGER.debug("cannot preload the jar of {}", className, e);
        }
    }

    private static Class<?> loadClass(String className) throws ClassNotFoundException {
        return Class.forName(className, false, ClassPreloader.class.getClassLoader());
    }
}
