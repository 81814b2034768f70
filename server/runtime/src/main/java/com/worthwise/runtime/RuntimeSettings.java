package com.worthwise.runtime;

import com.worthwise.runtime.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of the node process itself. */
public final class RuntimeSettings {
    public static final long MIN_NODE_MEMORY_BYTES = 512 << 20;

    public static final Setting<String> CLUSTER_NAME = Setting.ofString(
            "cluster.name",
            "worthwise",
            "With the secret, identifies the cluster. Nodes and disks of another cluster are refused.");
    public static final Setting<String> SECRET_FILE = Setting.ofString(
            "security.secret_file",
            "",
            "File with the secret that all nodes share; created if missing. Empty: .worthwise/cluster-secret in the home directory.");
    public static final Setting<Integer> ADMINISTRATOR_KEY_VERSION = Setting.ofInteger(
            "security.administrator_key_version",
            1,
            1,
            1_000_000,
            "Selects the administrator key that is derived from the secret. Raise it to replace a leaked key.");
    public static final Setting<Boolean> ALLOW_PLAINTEXT = Setting.ofBoolean(
            "security.allow_plaintext",
            false,
            "Allows listening beyond loopback without TLS, which exposes keys and page text to the network.");
    public static final Setting<String> TLS_CERTIFICATE_FILE = Setting.ofString(
            "tls.certificate_file",
            "",
            "PEM certificate chain of this node. Setting it turns on TLS for clients and between nodes.");
    public static final Setting<String> TLS_KEY_FILE =
            Setting.ofString("tls.key_file", "", "PEM (PKCS #8) private key of this node.");
    public static final Setting<String> TLS_CA_FILE = Setting.ofString(
            "tls.ca_file", "", "PEM certificate of the authority that signed the certificates of the nodes.");
    public static final Setting<String> EMBEDDER_CA_FILE = Setting.ofString(
            "tls.embedder_ca_file",
            "",
            "PEM certificates to trust for an https embedder. Empty: the trust store of the JDK.");
    public static final Setting<Integer> NETWORK_THREAD_COUNT = Setting.ofInteger(
            "network.thread_count",
            0,
            0,
            256,
            "Threads for HTTP, writes and replication. 0: half of the node's cores, at least 2.");
    public static final Setting<Duration> POLL_INTERVAL = Setting.ofDuration(
            "network.poll_interval",
            "2ms",
            "Least interval between the polls of a busy network thread. It saves CPU and delays a message by at most this long.");
    public static final Setting<Duration> BUSY_POLL_INTERVAL = Setting.ofDuration(
            "network.busy_poll_interval",
            "5ms",
            "What `network.poll_interval` grows to as the node's CPU utilization rises from 45% to 60%. Timers and workers then batch more too.");

    public static final Setting<Integer> SEARCH_THREAD_COUNT = Setting.ofInteger(
            "network.search_thread_count",
            0,
            0,
            256,
            "Threads for the RPCs of searches, each for about 400 `hybrid` searches a second. 0: a quarter of the node's cores, at least 1.");

    /** It is off for the latency of searches. Try 1ms where a wake-up is costly and CPU matters more; see journal/search-path.md. */
    public static final Setting<Duration> SEARCH_POLL_INTERVAL = Setting.ofDuration(
            "network.search_poll_interval",
            "0ms",
            "Least interval between the polls of a busy thread for searches. It delays each step of a search, and saves at most 2% of the CPU.");

    public static final Setting<Long> NODE_MEMORY = new Setting<>(
            "node.memory",
            "0",
            "0, or a size of at least 512MiB",
            "All memory of a node, page cache included, from which its heap and every budget follow. 0: that of the machine or container.",
            text -> {
                long sizeBytes = Setting.parseSize(text);
                if (sizeBytes != 0 && sizeBytes < RuntimeSettings.MIN_NODE_MEMORY_BYTES) {
                    throw new IllegalArgumentException("size is below the minimum");
                }
                return sizeBytes;
            });

    public static final Setting<Long> STORAGE_MEMORY = Setting.ofSize(
            "storage.memory",
            "0",
            "Memory outside the Java heap for the memtables and caches of all replicas on the node. 0: derived from `node.memory`.");

    /**
     * It saves about 90 bytes of disk for a chunk, and is off because it costs about 45 µs of CPU for an edit. Turn it on where
     * short chunks and small vectors make rows a large part of the disk. See journal/storage-compact-rows.md.
     */
    public static final Setting<Boolean> COMPRESS_ALL_ROWS = Setting.ofBoolean(
            "storage.compress_all_rows",
            false,
            "Also compress the rows that requests read, as they are compacted. It trades CPU for disk space.");

    public static final List<Setting<?>> ALL = List.of(
            CLUSTER_NAME,
            SECRET_FILE,
            ADMINISTRATOR_KEY_VERSION,
            ALLOW_PLAINTEXT,
            TLS_CERTIFICATE_FILE,
            TLS_KEY_FILE,
            TLS_CA_FILE,
            EMBEDDER_CA_FILE,
            NETWORK_THREAD_COUNT,
            POLL_INTERVAL,
            BUSY_POLL_INTERVAL,
            SEARCH_THREAD_COUNT,
            SEARCH_POLL_INTERVAL,
            NODE_MEMORY,
            STORAGE_MEMORY,
            COMPRESS_ALL_ROWS);

    private RuntimeSettings() {}
}
