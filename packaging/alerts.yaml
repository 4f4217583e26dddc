# Prometheus alert rules, for scrape jobs named "baton" and "baton-gateway" that cover one cluster.
# docs/monitoring.md says what to do about each.
groups:
  - name: baton
    rules:
      - alert: BatonPartitionsDown
        expr: max by (job) (baton_cluster_partitions_down) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions have too few live copies to serve."}
      - alert: BatonActivesNotServing
        expr: baton_actives_not_serving > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} actives on {{ $labels.instance }} are not serving."}
      - alert: BatonNoController
        expr: max by (job) (baton_is_controller) == 0 or (max by (job) (up{job="baton"}) unless max by (job) (baton_is_controller))
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "There is no controller, so a failed node would not be replaced."}
      - alert: BatonRefusingWrites
        expr: baton_refusing_writes == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is at its memory, disk or history limit."}
      - alert: BatonNodeStuck
        expr: baton_stuck == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "A worker on {{ $labels.instance }} makes no progress."}
      - alert: BatonZoneLost
        expr: max by (job) (baton_cluster_zones_lost) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Every node of a zone is down."}
      - alert: BatonNodeDown
        expr: up{job="baton"} == 0 or baton_has_controller == 0 and on (job) max by (job) (baton_is_controller) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, or cut off from the others."}
      - alert: BatonShortOfCopies
        expr: max by (job) (baton_cluster_partitions_short) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} partitions lack a copy."}
      - alert: BatonRoleChangesLate
        expr: increase(baton_role_changes_late_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Role changes on {{ $labels.instance }} took over 4 s."}
      - alert: BatonRepeatedFailovers
        expr: sum by (job) (increase(baton_role_change_seconds_count{cause="failover"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Partitions have kept failing over for 15 minutes."}
      - alert: BatonClockWrong
        expr: abs(baton_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the cluster's."}
      - alert: BatonSlowWrites
        expr: histogram_quantile(0.99, rate(baton_command_seconds_bucket{kind="write"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Write p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."}
      - alert: BatonSlowDisk
        expr: histogram_quantile(0.99, rate(baton_sync_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Sync p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."}
      - alert: BatonReplicaLagging
        expr: baton_replica_lag_records > 10000
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A replica is {{ $value }} records behind {{ $labels.instance }}."}
      - alert: BatonConsumerLagging
        expr: max by (job, consumer) (baton_consumer_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.consumer }} is {{ $value | humanizeDuration }} behind."}
      - alert: BatonArchiveBehind
        expr: max by (job, archive) (baton_archive_age_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The newest mark of {{ $labels.archive }} is {{ $value | humanizeDuration }} old."}
      - alert: BatonStandbyBehind
        expr: min by (job) (baton_standby_mark_age_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The standby's mark is {{ $value | humanizeDuration }} old. It has none if that is infinite."}
      - alert: BatonUnreadHistoryNearLimit
        expr: baton_history_unread_bytes / baton_history_unread_limit_bytes > 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is running out of room for the changes that a named consumer has not read."}
      - alert: BatonMemoryNearLimit
        expr: baton_memory_bytes / baton_memory_limit_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit."}
      - alert: BatonDiskNearlyFull
        expr: baton_disk_free_bytes < 2 * baton_memory_bytes + 2^30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left."}
      - alert: BatonDamagedFiles
        expr: baton_damaged_files_total > 0 unless baton_damaged_files_total == baton_damaged_files_total offset 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged files in the last hour. It mends them, but its disk may be failing."}
      - alert: BatonBuffersNearBudget
        expr: baton_buffer_bytes{use="clients"} > 256 * 2^20
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Clients hold {{ $value | humanize1024 }}B of buffers on {{ $labels.instance }}."}
      - alert: BatonConnectionsNearLimit
        expr: baton_connections / baton_connections_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its connections."}
      - alert: BatonCertificateExpiring
        expr: baton_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}
      - alert: BatonDatabaseNearLimit
        expr: max by (job, database) (baton_database_memory_bytes / baton_database_memory_limit_bytes unless baton_database_evicts == 1) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Database {{ $labels.database }} uses {{ $value | humanizePercentage }} of its limit."}
  - name: baton-gateway
    rules:
      - alert: BatonWritesInDoubt
        expr: increase(baton_gateway_unknown_outcomes_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has answered writes with UNKNOWN."}
      - alert: BatonGatewayRefusing
        expr: rate(baton_gateway_unavailable_total[1m]) + rate(baton_gateway_overloaded_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps answering commands with UNAVAILABLE."}
      - alert: BatonGatewayDown
        expr: up{job="baton-gateway"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The gateway {{ $labels.instance }} is down."}
      - alert: BatonGatewayNearLimit
        expr: baton_gateway_connections / baton_gateway_connections_limit > 0.8 or baton_gateway_buffer_bytes / baton_gateway_buffer_limit_bytes > 0.8
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its connections or buffers."}
