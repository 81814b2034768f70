package com.worthwise.testkit.bench;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that override the {@link Deployment} of a profile. */
final class DeploymentOptions {
    @Option(
            names = "--zones",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "N",
            description = "Failure domains; 0 for one for each node. Production: 3.")
    private @Nullable Integer zoneCount;

    @Option(
            names = "--tls",
            showDefaultValue = Visibility.NEVER,
            negatable = true,
            description = "TLS for clients and between nodes. Production: on.")
    private @Nullable Boolean tls;

    @Option(
            names = "--erasure-rate",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "MB",
            description =
                    "MB/s that erasure passes rewrite on each node, which sets erasure.max_delay. Production: 20.")
    private @Nullable Double erasureMbPerSecond;

    @Option(
            names = "--backup",
            showDefaultValue = Visibility.NEVER,
            negatable = true,
            description = "A continuous backup, in a release that has backup.url.")
    private @Nullable Boolean backup;

    Deployment createDeployment(Profile profile) {
        Deployment defaults = profile.getDeployment();
        return new Deployment(
                Objects.requireNonNullElse(zoneCount, defaults.zoneCount()),
                Objects.requireNonNullElse(tls, defaults.tls()),
                Objects.requireNonNullElse(erasureMbPerSecond, defaults.erasureMbPerSecond()),
                Objects.requireNonNullElse(backup, defaults.backup()));
    }
}
