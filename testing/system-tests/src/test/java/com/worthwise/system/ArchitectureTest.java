package com.worthwise.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("com.worthwise");

    /** The modules that each module may use, together with everything that those may use. */
    private static final Map<String, List<String>> DEPENDENCIES = Map.ofEntries(
            Map.entry("runtime", List.of()),
            Map.entry("index", List.of()),
            Map.entry("client", List.of()),
            Map.entry("storage", List.of("runtime")),
            Map.entry("simulator", List.of("storage")),
            Map.entry("protocol", List.of("runtime")),
            Map.entry("embedder", List.of("protocol")),
            Map.entry("transfer", List.of("protocol")),
            Map.entry("routing", List.of("transfer")),
            Map.entry("consensus", List.of("transfer")),
            Map.entry("log", List.of("consensus", "routing")),
            Map.entry("control", List.of("consensus", "routing")),
            Map.entry("keyword", List.of("protocol", "index")),
            Map.entry("extent", List.of("protocol", "index")),
            Map.entry("store", List.of("routing", "keyword", "extent")),
            Map.entry("vector", List.of("store", "index", "embedder")),
            Map.entry("gateway", List.of("routing", "embedder", "keyword")),
            Map.entry("backup", List.of("log")),
            Map.entry("node", List.of("backup", "control", "vector", "gateway", "storage")),
            Map.entry("launcher", List.of("client", "runtime")),
            Map.entry("testkit", List.of("launcher", "embedder", "keyword")),
            Map.entry("benchmarks", List.of("testkit")),
            Map.entry("cli", List.of("node", "launcher")));

    private static final String[] SIMULATED_PACKAGES = Stream.of(
                    "routing",
                    "consensus",
                    "log",
                    "control",
                    "store",
                    "vector",
                    "index",
                    "keyword",
                    "extent",
                    "gateway",
                    "transfer",
                    "backup.bucket",
                    "backup.continuous",
                    "backup.job",
                    "backup.operation",
                    "backup.task",
                    "storage.blob",
                    "storage.cache")
            .map(module -> "com.worthwise." + module + "..")
            .toArray(String[]::new);

    private static final Set<String> NONDETERMINISTIC_METHODS = Set.of(
            "System.nanoTime",
            "System.currentTimeMillis",
            "Instant.now",
            "Math.random",
            "UUID.randomUUID",
            "ThreadLocalRandom.current",
            "Thread.sleep",
            "Thread.start",
            "CompletableFuture.get",
            "CompletableFuture.orTimeout",
            "CompletableFuture.completeOnTimeout",
            "CompletableFuture.delayedExecutor");

    @Test
    void modulesDependInOneDirection() {
        Set<String> forbiddenEdges = new TreeSet<>();
        Set<String> seenModules = new TreeSet<>();
        for (JavaClass source : CLASSES) {
            seenModules.add(getModule(source));
            source.getDirectDependenciesFromSelf().stream()
                    .map(dependency -> dependency.getTargetClass().getBaseComponentType())
                    .filter(target -> target.getPackageName().startsWith("com.worthwise."))
                    .filter(target -> !mayUse(getModule(source), getModule(target)))
                    .forEach(target -> forbiddenEdges.add(source.getName() + " -> " + target.getName()));
        }
        assertThat(seenModules).containsExactlyInAnyOrderElementsOf(DEPENDENCIES.keySet());
        assertThat(forbiddenEdges).isEmpty();
    }

    /** The packages of {@code runtime} count as one, because {@code NodeEnvironment} both exposes and serves them. */
    @Test
    void packagesHaveNoDependencyCycle() {
        slices().matching("com.worthwise.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(
                        resideInAPackage("com.worthwise.runtime.."), resideInAPackage("com.worthwise.runtime.."))
                .check(CLASSES);
    }

    @Test
    void protocolCodeUsesNoSystemClockThreadOrUnseededRandomness() {
        DescribedPredicate<JavaMethodCall> nondeterministic = DescribedPredicate.describe(
                "nondeterministic",
                call -> NONDETERMINISTIC_METHODS.contains(
                        call.getTargetOwner().getSimpleName() + "." + call.getName()));
        noClasses()
                .that()
                .resideInAnyPackage(SIMULATED_PACKAGES)
                .should()
                .callMethodWhere(nondeterministic)
                .check(CLASSES);
    }

    @Test
    void protocolCodeUsesNoFileOrSocket() {
        noClasses()
                .that()
                .resideInAnyPackage(SIMULATED_PACKAGES)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "io.netty.channel..", "org.rocksdb..")
                .check(CLASSES);
    }

    @Test
    void onePackageUsesTheRaftLibraryAndItsInternals() {
        noClasses()
                .that()
                .resideOutsideOfPackage("com.worthwise.consensus.microraft")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(CLASSES);
    }

    private static boolean mayUse(String module, String usedModule) {
        return module.equals(usedModule)
                || DEPENDENCIES.getOrDefault(module, List.of()).stream().anyMatch(next -> mayUse(next, usedModule));
    }

    private static String getModule(JavaClass type) {
        return type.getPackageName().split("\\.", -1)[2];
    }
}
