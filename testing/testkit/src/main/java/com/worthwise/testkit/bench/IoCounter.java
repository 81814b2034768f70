package com.worthwise.testkit.bench;

/** A count of the nodes' disk or network work, which a report gives for one edit. */
public enum IoCounter {
    DISK_READS("worthwise_disk_reads_total", "disk_reads_per_edit", 1),
    DISK_READ_BYTES("worthwise_disk_read_bytes_total", "disk_kb_read_per_edit", 1000),
    DISK_WRITE_BYTES("worthwise_disk_write_bytes_total", "disk_kb_written_per_edit", 1000),
    RPC_FRAMES("worthwise_rpc_sent_frames_total", "rpc_frames_per_edit", 1),
    RPC_BYTES("worthwise_rpc_sent_bytes_total", "rpc_kb_per_edit", 1000),
    NETWORK_BYTES("worthwise_rpc_peer_bytes_total", "kb_between_nodes_per_edit", 1000),
    /** Counts only the peers in other failure domains. */
    ZONE_BYTES("worthwise_rpc_peer_bytes_total", "kb_between_zones_per_edit", 1000),
    /** Counts each pass with the size of its node's data. */
    ERASED_BYTES("worthwise_erasure_passes_total", "erasure_kb_per_edit", 1000),
    BACKUP_BYTES("worthwise_backup_uploaded_bytes_total", "backup_kb_per_edit", 1000),
    SOCKET_WRITES("worthwise_rpc_socket_writes_total", "socket_writes_per_edit", 1),
    STORAGE_READS("worthwise_storage_reads_total", "reads_per_edit", 1),
    STORAGE_READ_BYTES("worthwise_storage_read_bytes_total", "kb_read_per_edit", 1000),
    STORAGE_WRITTEN_BYTES("worthwise_storage_written_bytes_total", "kb_written_per_edit", 1000),
    STORAGE_SYNCS("worthwise_storage_syncs_total", "fsyncs_per_edit", 1);

    final String metricName;
    final String figureName;
    final int figureDivisor;

    IoCounter(String metricName, String figureName, int figureDivisor) {
        this.metricName = metricName;
        this.figureName = figureName;
        this.figureDivisor = figureDivisor;
    }
}
