# Prometheus alert rules for one cluster, scraped as the job "worthwise". The description of each has the response.
groups:
  - name: worthwise
    rules:
      - alert: WorthwiseNodeDown
        expr: up{job="worthwise"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: >-
            The cluster has less redundancy, or an outage. The last line of the node's log says why it halted. Start it,
            or replace it. Meanwhile, restart another log node only as docs/recovery.md allows.
      - alert: WorthwiseNodeNotReady
        expr: worthwise_node_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but not all of its replicas serve"
          description: >-
            The node serves only some of its replicas. worthwise status shows the progress of a copy, which
            copy.max_bytes_per_second limits. If the log says that it waits for another node, start that node.
      - alert: WorthwiseNodeSilent
        expr: max(worthwise_problems{kind=~"node_down|state_unknown"}) > 0 unless on () up{job="worthwise"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The controller gets no report from a node, although every scraped node answers"
          description: >-
            worthwise status names it. Check its firewall, certificate and log. If it is gone for good, drain it.
      - alert: WorthwiseNoController
        expr: absent(worthwise_control_leader == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The controller has no leader, so the state of the cluster is unknown"
          description: >-
            Repairs, splits, status and key changes wait, and the requests of each log partition that has lost its
            majority too fail. Start every log node. If one is lost for good, follow docs/recovery.md.
      - alert: WorthwiseNodeIsolated
        expr: worthwise_problems{kind="controller_unreachable"} > 0 and on () worthwise_control_leader == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the controller's leader"
          description: >-
            Its replicas count as down, and its requests can fail. Its log says why.
      # The view of a node that is cut off counts only while no controller has a leader.
      - alert: WorthwisePartitionLeaderless
        expr: >-
          max(worthwise_problems{kind="partition_unavailable"} and on (instance) worthwise_control_leader == 1) > 0
          or (max(worthwise_problems{kind="partition_unavailable"}) > 0 unless on () worthwise_control_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} log partitions have no leader"
          description: >-
            The workspaces of those partitions get 503. Start the nodes of all three replicas, or follow
            docs/recovery.md.
      - alert: WorthwiseRestoreIncomplete
        expr: max(worthwise_problems{kind="restore_incomplete"}) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} log partitions or workspaces refuse requests until their restore has completed"
          description: >-
            worthwise status names them. Unless it also lists a running restore, repeat worthwise restore.
      - alert: WorthwiseTimelineConflict
        expr: max(worthwise_problems{kind="timeline_conflict"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes refuse requests because of a recovery or a restore"
          description: >-
            Their /readyz says why. docs/recovery.md describes timelines.
      - alert: WorthwiseShardUnavailable
        expr: max(worthwise_problems{kind="shard_unavailable"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} store shards have no serving replica"
          description: >-
            Searches in their ranges are partial or get 503, but no write is lost. Start one of their nodes, or add a
            node with that role. The shard is then rebuilt from the log, which embeds its chunks again unless the backup
            has their vectors.
      - alert: WorthwiseRedundancyReduced
        expr: max(worthwise_problems{kind="redundancy_reduced"}) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards or partitions lack a serving replica, or a lost log node is not replaced"
          description: >-
            Another failure could cause an outage. A repair needs a spare node with the role and free disk space, so add
            one.
      - alert: WorthwiseStoreLagging
        expr: worthwise_store_lag_seconds > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.store }} store on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          description: >-
            Edits take longer to become searchable, which is expected during an import. If only the vector store lags,
            add embedder capacity. Otherwise check the CPU and disk of that node, and add nodes with the role.
      - alert: WorthwiseWritesRefused
        expr: sum by (code) (rate(worthwise_gateway_writes_failed_total{code=~"backlog_full|overloaded"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Writes are refused with {{ $labels.code }}"
          description: >-
            Writers get 429 and must retry. For backlog_full, fix the lag, or raise the backlog.* setting that the
            response names. For overloaded, check the free disk space of the log nodes, and add nodes of the role that
            the detail of the response names.
      - alert: WorthwiseRequestsFailing
        expr: >-
          sum(rate(worthwise_gateway_errors_total{code=~"unavailable|outcome_unknown"}[5m]))
          / sum(rate(worthwise_gateway_requests_seconds_count[5m])) > 0.01
          or sum(rate(worthwise_gateway_batch_errors_total{code=~"unavailable|outcome_unknown"}[5m]))
          / (sum(rate(worthwise_gateway_writes_acknowledged_total[5m])) + sum(rate(worthwise_gateway_writes_failed_total[5m]))) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail with 503 or 504"
          description: >-
            Look for a leaderless partition, a failing query embedder or a slow log disk.
      - alert: WorthwiseRequestsRefused
        expr: max(worthwise_problems{kind="requests_failing"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of the requests get 429 or 5xx"
          description: >-
            worthwise_gateway_errors_total has their codes, and worthwise top names the busiest workspaces.
      - alert: WorthwiseSearchSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(worthwise_gateway_requests_seconds_bucket{endpoint="search"}[5m])))
          > 0.2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Search p99 is {{ $value | humanizeDuration }}"
          description: >-
            Compare worthwise_embedder_requests_seconds_max{pool="queries"}. If worthwise_vector_extents_reads_total
            rises, add memory. Otherwise add vector nodes. The latency of a search with min_version includes its wait.
      - alert: WorthwiseSearchPartial
        expr: >-
          sum(rate(worthwise_gateway_search_partial_total[5m]))
          / sum(rate(worthwise_gateway_requests_seconds_count{endpoint="search"}[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of searches are partial"
          description: >-
            Responses lack hits, and say so. A store is down, lagging or overloaded, and worthwise status shows which.
      - alert: WorthwiseEmbedderDown
        expr: max(worthwise_problems{kind="embedder_failing"}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No embedder call of {{ $value }} nodes succeeds"
          description: >-
            Nothing new becomes searchable, or text queries fail. Waiting chunks are kept. worthwise status names the
            nodes, and their logs have the cause.
      - alert: WorthwiseEmbedderMisconfigured
        expr: sum by (pool) (increase(worthwise_embedder_failures_total{kind="configuration"}[5m])) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The embedder of {{ $labels.pool }} refuses the key, the model or the dimensions"
          description: >-
            Nothing new becomes searchable, or text queries fail. Waiting chunks are kept. Correct the key, quota, URL
            or model, as the log of the node says.
      - alert: WorthwiseEmbedderModelMismatch
        expr: max by (pool) (max_over_time(worthwise_embedder_model_mismatch[1m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "The model or prefix that embeds {{ $labels.pool }} is not that of the stored vectors"
          description: >-
            Nothing new becomes searchable, or text queries fail. Restore the model of the server or the prefix, as
            worthwise status says. docs/embedders.md describes the model check.
      - alert: WorthwiseEmbedderFailing
        expr: >-
          sum by (pool) (rate(worthwise_embedder_failures_total{kind="retryable"}[5m]))
          > 0.1 * sum by (pool) (rate(worthwise_embedder_requests_seconds_count[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Requests to the embedder of {{ $labels.pool }} time out or are throttled"
          description: >-
            The lag grows, or searches fail. Add embedder capacity, or lower embedder.max_batch_inputs if requests time
            out.
      - alert: WorthwiseEmbedderErrors
        expr: >-
          sum by (pool) (rate(worthwise_embedder_failures_total{kind="input"}[5m]))
          > 0.4 + 2 * sum by (pool) (rate(worthwise_embedder_requests_seconds_count[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The embedder of {{ $labels.pool }} answers most requests with 400, 500 or invalid vectors"
          description: >-
            Nothing new becomes searchable, or text queries fail. Waiting chunks are kept. The log of the node has the
            status. Repair the embedding server.
      - alert: WorthwiseEmbedderRequestsTooLarge
        expr: sum by (pool) (increase(worthwise_embedder_failures_total{kind="request_too_large"}[15m])) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Single requests exceed the token rate limit or size limit of the embedder of {{ $labels.pool }}"
          description: >-
            Batches are divided and sent again. Lower embedder.max_batch_bytes, or raise the limit of the server.
      - alert: WorthwiseChunksRejected
        expr: max(worthwise_vector_chunks_rejected) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The embedder refuses {{ $value }} chunks in every form"
          description: >-
            Only keyword search finds those chunks. worthwise verify names their documents. Edit those, or repair the
            embedder.
      - alert: WorthwiseDiskLow
        expr: worthwise_disk_free_bytes / worthwise_disk_capacity_bytes < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
          description: >-
            The node halts once its disk is full. Puts get 429 when a second voter is below log.min_free_disk_bytes. Add
            a node, or grow the disk. After large deletions, run worthwise compact, which waits for each replica that
            does not fit into the free space.
      - alert: WorthwiseErasureBlocked
        expr: max(worthwise_problems{kind="erasure_blocked"}) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes cannot erase a replica, and may miss erasure.max_delay"
          description: >-
            worthwise status names the replica and the cause.
      - alert: WorthwiseErasureOverdue
        expr: worthwise_erasure_overdue_seconds > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not erased removed content within erasure.max_delay"
          description: >-
            Run worthwise compact, which names the replica that it waits for.
      - alert: WorthwiseReplicaQuarantined
        expr: worthwise_raft_replicas_quarantined > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a quarantined log replica, which blocks erasure. worthwise status names it"
          description: >-
            Restore or delete the replica with worthwise quarantine, as docs/recovery.md describes.
      - alert: WorthwiseDiskFaulty
        expr: >-
          increase(worthwise_store_disk_failures_total[1h]) > 0 or increase(worthwise_store_rebuilds_total[1h]) > 0
          or worthwise_raft_corruptions_total > 0
          or worthwise_log_damaged_texts_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found corrupt data or had a disk error"
          description: >-
            The replica is repaired automatically from any intact copy. Check the kernel log, and replace the disk if the error recurs.
      - alert: WorthwiseDocumentsDamaged
        expr: max(worthwise_problems{kind="documents_damaged"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Some documents have no intact copy"
          description: >-
            They get 500 document_damaged, and searches can omit them. worthwise export names them. Put or delete each,
            as docs/recovery.md describes. Empty no data directory.
      - alert: WorthwiseStoresDiffer
        expr: increase(worthwise_control_verification_differences_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A verification found store rows that differ from the log"
          description: >-
            Hits can be missing, but the version check still drops stale ones. Run worthwise verify again. If the
            difference persists, keep a copy of the data directory of the store node for a bug report, and start the
            node with an empty one.
      - alert: WorthwiseBackupLagging
        # The window bridges a change of the controller's leader.
        expr: max(max_over_time(worthwise_problems{kind=~"backup_failing|backup_lagging"}[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The backup is behind or keeps failing"
          description: >-
            A disaster would lose more writes than usual. worthwise status names the cause.
      - alert: WorthwiseCertificateExpiring
        expr: worthwise_tls_certificate_expiry_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          description: >-
            When the certificate of the node or of one of its issuers expires, clients and nodes can no longer connect.
            Renew it as docs/security.md describes.
