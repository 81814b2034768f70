package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.format.StoredFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * A build of these sources with the edits of a next release: a newer cluster version, which brings new versions of the record
 * files and of the metadata rows. This build refuses both.
 */
final class NextRelease {
    static final int CLUSTER_VERSION = ClusterVersion.SUPPORTED.newest() + 1;

    private NextRelease() {}

    /** Compiles the edited classes into {@code directory}, which must then precede this build on the class path. */
    static void compileClasses(Path directory) throws IOException {
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        null,
                        "-proc:none",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "-d",
                        directory.toString(),
                        editSource(
                                directory,
                                "runtime/format/ClusterVersion",
                                "(new Range\\(\\d+), \\d+",
                                "$1, " + CLUSTER_VERSION),
                        editSource(
                                directory,
                                "runtime/format/StoredFormat",
                                "((RECORD_FILE|METADATA_ROWS)\\([\\d, ]+)",
                                "$1, " + CLUSTER_VERSION),
                        editSource(
                                directory,
                                "storage/engine/StorageEngine",
                                "RECORD_FILE.getCurrentVersion\\(\\)",
                                "RECORD_FILE.getVersionAt(clusterVersion.getState().active())"),
                        editSource(
                                directory,
                                "store/metadata/MetadataStoreFactory",
                                "METADATA_ROWS,\\s*Map.of\\(",
                                "$0" + StoredFormat.METADATA_ROWS.getNewestVersion()
                                        + ", com.worthwise.runtime.format.RowMigration.COMPATIBLE, "));
        assertThat(exitCode).as("the compiler's exit code").isZero();
    }

    private static String editSource(Path directory, String className, String pattern, String replacement)
            throws IOException {
        Path source = Path.of(
                "../../server", className.split("/", -1)[0], "src/main/java/com/worthwise", className + ".java");
        String text = Files.readString(source);
        assertThat(text).containsPattern(Pattern.compile(pattern));
        return Files.writeString(directory.resolve(source.getFileName()), text.replaceAll(pattern, replacement))
                .toString();
    }
}
