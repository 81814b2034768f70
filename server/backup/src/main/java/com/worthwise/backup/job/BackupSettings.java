package com.worthwise.backup.job;

import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The settings {@code backup.*}.
 *
 * @param url empty if the cluster has no continuous backup
 */
public record BackupSettings(
        Optional<URI> url,
        String s3Endpoint,
        String s3Region,
        boolean usesInstanceCredentials,
        Duration interval,
        Duration retention,
        long baseBytesPerSecond) {
    private static final String URL_FORMS = "s3://BUCKET/PREFIX or file:///DIRECTORY";

    public static final Setting<Optional<URI>> BACKUP_URL = new Setting<>(
            "backup.url",
            "",
            URL_FORMS,
            "Location of the continuous backup. All nodes must share a directory. Empty: no backup.",
            text -> text.isEmpty() ? Optional.empty() : Optional.of(parseUrl(text)));
    private static final Setting<String> S3_ENDPOINT = declareText(
            "backup.s3_endpoint",
            "",
            "(https?://[\\w.:\\[\\]-]+/?)?",
            "http://HOST:PORT or https://HOST:PORT",
            "S3 server for backups and restores. Empty: Amazon S3 in backup.s3_region.");
    private static final Setting<String> S3_REGION = declareText(
            "backup.s3_region", "us-east-1", "[A-Za-z0-9-]+", "the name of a region", "Region of the bucket.");
    private static final Setting<String> CREDENTIALS = declareText(
            "backup.credentials",
            "environment",
            "environment|instance",
            "environment or instance",
            "Source of the S3 credentials: the variables AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, or the metadata service of an EC2 instance.");
    private static final Setting<Duration> INTERVAL =
            declareDuration("backup.interval", "10s", "1d", "Time between restore points.");
    private static final Setting<Duration> RETENTION = declareDuration(
            "backup.retention", "7d", "36500d", "Age up to which restore points are kept. The newest is always kept.");
    private static final Setting<Long> BASE_RATE = Setting.ofSize(
            "backup.max_bytes_per_second",
            "32MiB",
            "Rate at which a node uploads full copies of partitions and vector shards. Increments are not limited. 0: no limit.");

    public static final List<Setting<?>> ALL =
            List.of(BACKUP_URL, S3_ENDPOINT, S3_REGION, CREDENTIALS, INTERVAL, RETENTION, BASE_RATE);

    public static BackupSettings readSettings(Settings settings) {
        long rate = settings.get(BASE_RATE);
        return new BackupSettings(
                settings.get(BACKUP_URL),
                settings.get(S3_ENDPOINT),
                settings.get(S3_REGION),
                settings.get(CREDENTIALS).equals("instance"),
                settings.get(INTERVAL),
                settings.get(RETENTION),
                rate == 0 ? Long.MAX_VALUE : rate);
    }

    /** Returns the URL of a backup without trailing slashes, or throws {@link IllegalArgumentException}. */
    public static URI parseUrl(String text) {
        if (!text.matches("s3://[\\w.-]+(/[^?#]*)?|file:///[^?#/][^?#]*")) {
            throw new IllegalArgumentException("the URL of a backup must be " + URL_FORMS);
        }
        String normalized = URI.create(text + "/").normalize().toString();
        return URI.create(normalized.substring(0, normalized.length() - 1).replaceFirst("^file:/+", "file:///"));
    }

    public URI resolveS3Endpoint() {
        return URI.create(s3Endpoint.isEmpty() ? "https://s3." + s3Region + ".amazonaws.com" : s3Endpoint);
    }

    private static Setting<String> declareText(
            String key, String defaultValue, String pattern, String acceptedValues, String description) {
        return new Setting<>(key, defaultValue, acceptedValues, description, text -> {
            if (!text.matches(pattern)) {
                throw new IllegalArgumentException("the value does not match " + pattern);
            }
            return text;
        });
    }

    private static Setting<Duration> declareDuration(
            String key, String defaultValue, String maxValue, String description) {
        return new Setting<>(key, defaultValue, "a duration from 100ms to " + maxValue, description, text -> {
            Duration duration = Setting.parseDuration(text);
            if (duration.toMillis() < 100 || duration.compareTo(Setting.parseDuration(maxValue)) > 0) {
                throw new IllegalArgumentException("the value is out of range");
            }
            return duration;
        });
    }
}
