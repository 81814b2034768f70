package com.worthwise.gateway.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.NodeTraffic;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.RejectedDocument;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.routing.health.ClusterProblems;
import com.worthwise.routing.health.Problem;
import com.worthwise.routing.health.ProblemKind;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Writes the controller's status messages in the form of the API. */
final class StatusJson {
    private StatusJson() {}

    static void writeCluster(JsonGenerator json, ClusterStatus status) throws IOException {
        writeProblems(json, ClusterProblems.listProblems(status));
        writeOptionalName(json, "controller_leader", status.getControllerLeaderName());
        JsonOutput.writeOptionalField(
                json, "cluster_version", status.getClusterVersion() != 0, status.getClusterVersion());
        json.writeArrayFieldStart("controller_voters");
        for (String name : status.getControllerVoterNamesList()) {
            json.writeString(name);
        }
        json.writeEndArray();
        JsonOutput.writeObjectsField(json, "nodes", status.getNodesList(), StatusJson::writeNode);
        JsonOutput.writeObjectsField(json, "failure_domains", status.getFailureDomainsList(), (_, domain) -> {
            json.writeStringField("name", domain.getName());
            json.writeBooleanField("survives_loss", domain.getLossProblem().isEmpty());
            writeOptionalName(json, "detail", domain.getLossProblem());
        });
        JsonOutput.writeObjectsField(json, "shards", status.getShardsList(), StatusJson::writeShard);
        JsonOutput.writeObjectsField(json, "operations", status.getOperationsList(), StatusJson::writeOperation);
        JsonOutput.writeObjectsField(
                json, "finished_operations", status.getFinishedOperationsList(), StatusJson::writeOperation);
    }

    static void writeProblems(JsonGenerator json, List<Problem> problems) throws IOException {
        JsonOutput.writeObjectsField(json, "problems", problems, (_, problem) -> {
            json.writeStringField("kind", problem.kind().formatName());
            json.writeStringField("severity", problem.kind().formatSeverity());
            json.writeNumberField("count", problem.count());
            json.writeStringField("summary", problem.summary());
            json.writeStringField("detail", problem.detail());
        });
    }

    static void writeOperation(JsonGenerator json, OperationStatus status) throws IOException {
        json.writeStringField("operation_id", status.getOperationId());
        json.writeStringField("kind", status.getKind());
        json.writeStringField("state", status.getState().name().toLowerCase(Locale.ROOT));
        json.writeStringField("detail", status.getDetail());
        json.writeNumberField("progress", status.getProgress());
        JsonOutput.writeOptionalField(
                json, "remaining_seconds", status.hasRemainingSeconds(), status.getRemainingSeconds());
        JsonOutput.writeOptionalField(json, "shard_id", status.getShardId() != 0, status.getShardId());
        if (!status.hasVerification()) {
            json.writeNullField("result");
            return;
        }
        VerificationCounts counts = status.getVerification();
        json.writeObjectFieldStart("result");
        json.writeNumberField("checked_document_count", counts.getCheckedDocumentCount());
        json.writeNumberField("missing_count", counts.getMissingCount());
        json.writeNumberField("orphaned_count", counts.getOrphanedCount());
        json.writeNumberField("mismatched_count", counts.getMismatchedCount());
        json.writeNumberField("pending_chunk_count", counts.getPendingChunkCount());
        json.writeNumberField("rejected_chunk_count", counts.getRejectedChunkCount());
        json.writeArrayFieldStart("rejected_documents");
        for (RejectedDocument document : counts.getRejectedDocumentsList()) {
            json.writeStartObject();
            json.writeStringField("workspace_id", Keys.getWorkspaceId(document.getDocumentKey()));
            json.writeStringField("document_id", Keys.getDocumentId(document.getDocumentKey()));
            json.writeNumberField("chunk_count", document.getChunkCount());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static void writeNode(JsonGenerator json, ClusterStatus.Node status) throws IOException {
        NodeDescriptor node = status.getNode();
        json.writeStringField("name", node.getName());
        JsonOutput.writeStringsField(
                json,
                "roles",
                node.getRolesList().stream().map(ShardTables::formatRole).toList());
        json.writeStringField("state", status.getState());
        writeOptionalName(json, "version", status.getVersions().getRelease());
        int newestVersion = status.getVersions().getNewestVersion();
        JsonOutput.writeOptionalField(json, "max_cluster_version", newestVersion != 0, newestVersion);
        json.writeStringField("address", node.getAddress());
        json.writeStringField("failure_domain", node.getFailureDomain());
        json.writeNumberField("free_disk_bytes", status.getFreeDiskBytes());
        json.writeNumberField("total_disk_bytes", status.getTotalDiskBytes());
        NodeTraffic traffic = status.getTraffic();
        JsonOutput.writeOptionalField(
                json, "resident_memory_bytes", traffic.getResidentMemoryBytes() > 0, traffic.getResidentMemoryBytes());
        JsonOutput.writeOptionalField(
                json, "memory_limit_bytes", traffic.getMemoryLimitBytes() > 0, traffic.getMemoryLimitBytes());
        JsonOutput.writeStringsField(json, "quarantined_replicas", status.getQuarantinedReplicasList());
        String modelMismatch = traffic.getModelMismatch();
        if (!modelMismatch.isEmpty()) {
            json.writeStringField("model_mismatch", modelMismatch);
        }
        writeTraffic(json, traffic);
    }

    private static void writeTraffic(JsonGenerator json, NodeTraffic traffic) throws IOException {
        json.writeObjectFieldStart("traffic");
        json.writeNumberField("writes_per_second", traffic.getWritesPerSecond());
        json.writeNumberField("searches_per_second", traffic.getSearchesPerSecond());
        json.writeNumberField("failures_per_second", traffic.getFailuresPerSecond());
        JsonOutput.writeObjectsField(
                json, "search_latency_buckets", traffic.getSearchLatencyBucketsList(), (_, bucket) -> {
                    json.writeNumberField("max_ms", bucket.getMaxMillis());
                    json.writeNumberField("searches_per_second", bucket.getSearchesPerSecond());
                });
        json.writeNumberField("slowest_search_ms", traffic.getSlowestSearchMillis());
        json.writeBooleanField("embedder_failing", traffic.getEmbedderFailing());
        json.writeEndObject();
    }

    private static void writeShard(JsonGenerator json, ClusterStatus.Shard shard) throws IOException {
        json.writeStringField("store", ShardTables.formatRole(shard.getStore()));
        json.writeNumberField("shard_id", shard.getShardId());
        json.writeNumberField("epoch", shard.getEpoch());
        json.writeStringField("start_key", KeyRanges.formatKey(shard.getRange().getStartKey()));
        json.writeStringField("end_key", KeyRanges.formatKey(shard.getRange().getEndKey()));
        writeOptionalName(json, "leader", shard.getLeaderName());
        writeOptionalName(
                json,
                "problem_severity",
                ClusterProblems.classifyShard(shard)
                        .map(ProblemKind::formatSeverity)
                        .orElse(""));
        writeOptionalName(
                json, "embedder", shard.getStore() == Role.VECTOR ? EmbedderNames.formatName(shard.getEmbedder()) : "");
        json.writeNumberField("writes_per_second", shard.getWritesPerSecond());
        json.writeNumberField("reads_per_second", shard.getReadsPerSecond());
        JsonOutput.writeObjectsField(json, "replicas", shard.getReplicasList(), StatusJson::writeReplica);
    }

    private static void writeReplica(JsonGenerator json, ClusterStatus.ShardReplica replica) throws IOException {
        json.writeStringField("node", replica.getNodeName());
        json.writeStringField("state", replica.getState());
        json.writeNumberField("applied_version", replica.getAppliedVersion());
        json.writeNumberField("size_bytes", replica.getSizeBytes());
        json.writeNumberField("chunk_count", replica.getChunkCount());
        json.writeNumberField("pending_count", replica.getPendingCount());
        json.writeNumberField("lag_ms", replica.getLagMillis());
        json.writeNumberField("log_term", replica.getLogTerm());
        json.writeNumberField("log_index", replica.getLogIndex());
        json.writeBooleanField("fenced", replica.getFenced());
    }

    private static void writeOptionalName(JsonGenerator json, String field, String name) throws IOException {
        json.writeStringField(field, name.isEmpty() ? null : name);
    }
}
