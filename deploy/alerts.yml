# Prometheus alert rules for one cluster, scraped as the job "worthwise". docs/operations.md has the response to each.
groups:
  - name: worthwise
    rules:
      - alert: WorthwiseNodeDown
        expr: up{job="worthwise"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer" }
      - alert: WorthwiseNodeNotReady
        expr: worthwise_node_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} runs, but not all of its replicas serve" }
      - alert: WorthwiseNoController
        expr: absent(worthwise_control_leader == 1)
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "The controller has no leader, so nothing is repaired" }
      - alert: WorthwisePartitionLeaderless
        expr: max(worthwise_control_partitions_leaderless) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} log partitions have no leader" }
      - alert: WorthwiseShardUnavailable
        expr: max(worthwise_control_shards_unavailable) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} store shards have no serving replica" }
      - alert: WorthwiseRedundancyReduced
        expr: max(worthwise_control_shards_degraded) > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} shards or partitions have a replica that does not serve" }
      - alert: WorthwiseStoreLagging
        expr: worthwise_store_lag_seconds > 5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The {{ $labels.store }} store on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind" }
      - alert: WorthwiseWritesRefused
        expr: sum by (code) (rate(worthwise_gateway_writes_failed_total{code=~"backlog_full|overloaded"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Writes are refused with {{ $labels.code }}" }
      - alert: WorthwiseRequestsFailing
        expr: >-
          sum(rate(worthwise_gateway_errors_total{code=~"unavailable|outcome_unknown"}[5m]))
          / sum(rate(worthwise_gateway_requests_seconds_count[5m])) > 0.01
          or sum(rate(worthwise_gateway_batch_errors_total{code=~"unavailable|outcome_unknown"}[5m]))
          / (sum(rate(worthwise_gateway_writes_acknowledged_total[5m])) + sum(rate(worthwise_gateway_writes_failed_total[5m]))) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $value | humanizePercentage }} of requests fail with 503 or 504" }
      - alert: WorthwiseSearchSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(worthwise_gateway_requests_seconds_bucket{endpoint="search"}[5m])))
          > 0.2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Search p99 is {{ $value | humanizeDuration }}" }
      - alert: WorthwiseSearchPartial
        expr: >-
          sum(rate(worthwise_gateway_search_partial_total[5m]))
          / sum(rate(worthwise_gateway_requests_seconds_count{endpoint="search"}[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $value | humanizePercentage }} of searches are partial" }
      - alert: WorthwiseEmbedderMisconfigured
        expr: sum by (pool) (increase(worthwise_embedder_failures_total{kind="configuration"}[5m])) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The embedder of {{ $labels.pool }} refuses the key, the model or the dimensions" }
      - alert: WorthwiseEmbedderModelMismatch
        expr: max by (pool) (max_over_time(worthwise_embedder_model_mismatch[1m])) > 0
        labels: { severity: critical }
        annotations: { summary: "The model or prefix that embeds {{ $labels.pool }} is not that of the stored vectors" }
      - alert: WorthwiseEmbedderFailing
        expr: >-
          sum by (pool) (rate(worthwise_embedder_failures_total{kind="retryable"}[5m]))
          > 0.1 * sum by (pool) (rate(worthwise_embedder_requests_seconds_count[5m]))
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Requests to the embedder of {{ $labels.pool }} time out or are throttled" }
      - alert: WorthwiseEmbedderErrors
        expr: >-
          sum by (pool) (rate(worthwise_embedder_failures_total{kind="input"}[5m]))
          > 0.4 + 2 * sum by (pool) (rate(worthwise_embedder_requests_seconds_count[5m]))
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "The embedder of {{ $labels.pool }} answers most requests with 400, 500 or invalid vectors" }
      - alert: WorthwiseEmbedderRequestsTooLarge
        expr: sum by (pool) (increase(worthwise_embedder_failures_total{kind="request_too_large"}[15m])) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Single requests exceed the token rate limit or size limit of the embedder of {{ $labels.pool }}" }
      - alert: WorthwiseChunksRejected
        expr: max(worthwise_vector_chunks_rejected) > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The embedder refuses {{ $value }} chunks in every form" }
      - alert: WorthwiseDiskLow
        expr: worthwise_disk_free_bytes / worthwise_disk_capacity_bytes < 0.2
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free" }
      - alert: WorthwiseErasureOverdue
        expr: worthwise_erasure_overdue_seconds > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has not erased removed content within erasure.max_delay" }
      - alert: WorthwiseReplicaQuarantined
        expr: worthwise_raft_replicas_quarantined > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has a quarantined log replica, which blocks erasure. worthwise status names it" }
      - alert: WorthwiseDiskFaulty
        expr: >-
          increase(worthwise_store_disk_failures_total[1h]) > 0 or increase(worthwise_store_rebuilds_total[1h]) > 0
          or worthwise_raft_corruptions_total > 0
          or worthwise_log_damaged_texts_total > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} found corrupt data or had a disk error" }
      - alert: WorthwiseStoresDiffer
        expr: increase(worthwise_control_verification_differences_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "A verification found store rows that differ from the log" }
      - alert: WorthwiseBackupLagging
        expr: worthwise_backup_lag_seconds > 300 or worthwise_backup_failing > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The backup is behind or keeps failing" }
      - alert: WorthwiseCertificateExpiring
        expr: worthwise_tls_certificate_expiry_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}" }
