# Prometheus alert rules for Millpond. Every manager reports on the whole cluster, so the rules fold
# their answers into one. Give each cluster a job of its own, with a name that starts "millpond".
groups:
  - name: millpond
    rules:
      # A manager that is cut off has its own story. So only those that reach etcd count, if any does.
      - record: millpond:informed
        expr: millpond_cluster_etcd_up == on (job) group_left max by (job) (millpond_cluster_etcd_up)
      - record: millpond:unavailable
        expr: >
          min by (job) (millpond_cluster_health{health="unavailable"}
          and on (job, instance) millpond:informed) == 1
      # Machines are away on purpose, and nothing else counts against health.
      - record: millpond:maintenance
        expr: min by (job) (millpond_cluster_maintenance and on (job, instance) millpond:informed) == 1
      - alert: MillpondUnavailable
        expr: millpond:unavailable
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Some disks cannot be read or written. Run `millpond status`.
      - alert: MillpondNoManager
        expr: count by (job) (up{job=~"millpond.*"}) unless count by (job) (millpond_cluster_health)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No manager answers. Attached disks go on only until the log fills.
      - alert: MillpondEtcdDown
        expr: max by (job) (millpond_cluster_etcd_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No manager reaches etcd. Attached disks go on only until the log fills.
      - alert: MillpondRequestsStuck
        expr: >
          millpond_write_in_flight > 0 and rate(millpond_write_latency_seconds_count[1m]) == 0
          or millpond_read_in_flight > 0 and rate(millpond_read_latency_seconds_count[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Guests on {{ $labels.host }} are waiting, and no request completes.
      - alert: MillpondPoolFull
        expr: max by (job) (millpond_cluster_writable_bytes and on (job, instance) millpond:informed) == 0
        labels: {severity: critical}
        annotations:
          summary: Writes are refused. Remove disks or snapshots, or add a node.
      - alert: MillpondDeviceFailed
        expr: >
          max by (job, node) (millpond_log_failure == 1 or millpond_pool_failure == 1
          or millpond_log_damaged == 1 or millpond_cluster_node_failed == 1)
        labels: {severity: critical}
        annotations:
          summary: A device of {{ $labels.node }} has failed or lost data. Read the node's log.
      - alert: MillpondRepairStalled
        expr: >
          min by (job) (millpond_cluster_degraded_bytes and on (job, instance) millpond:informed) > 0
          unless sum by (job) (rate(millpond_pool_repaired_bytes_total[5m])) > 0
          unless millpond:maintenance
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize1024 }}B lack a copy, and nothing is being repaired."
      - alert: MillpondDegraded
        expr: >
          max by (job) (millpond_cluster_health{health="ok"}) == 0
          unless millpond:unavailable unless millpond:maintenance
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: It is not safe to stop a machine. Run `millpond status`.
      - alert: MillpondNodeDown
        expr: >
          min by (job, node) (millpond_cluster_node_up and on (job, instance) millpond:informed) == 0
          unless max by (job, node) (millpond_cluster_node_away and on (job, instance) millpond:informed) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is down, or a manager does not hear it.
      - alert: MillpondNodeUseless
        expr: min by (job, node) (millpond_cluster_node_useless and on (job, instance) millpond:informed) == 1
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} runs, but hosts cannot use it. Run `millpond status`.
      - alert: MillpondNodeSlow
        expr: min by (job, node) (millpond_cluster_node_slow and on (job, instance) millpond:informed) == 1
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is slow, or loses packets. Run `millpond status`.
      - alert: MillpondNoRoomToRebuild
        expr: min by (job, node) (millpond_cluster_node_indispensable and on (job, instance) millpond:informed) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: If node {{ $labels.node }} were lost, its copies would not fit on the others.
      - alert: MillpondHostDown
        expr: >
          min by (job, host) (millpond_cluster_host_up and on (job, instance) millpond:informed) == 0
          unless max by (job, host) (millpond_cluster_host_away and on (job, instance) millpond:informed) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} is down, or a manager does not hear it.
      - alert: MillpondManagerDown
        expr: >
          max by (job, manager) (millpond_cluster_manager_up and on (job, instance) millpond:informed) == 0
          unless max by (job, manager) (millpond_cluster_manager_away and on (job, instance) millpond:informed) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The manager at {{ $labels.manager }} is down.
      - alert: MillpondEtcdMemberDown
        expr: >
          max by (job, etcd_member) (millpond_cluster_etcd_member_up and on (job, instance) millpond:informed) == 0
          unless max by (job, etcd_member) (millpond_cluster_etcd_member_away and on (job, instance) millpond:informed) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The member of etcd at {{ $labels.etcd_member }} is down.
      - alert: MillpondPoolNearlyFull
        expr: >
          max by (job) (millpond_cluster_writable_bytes * millpond_cluster_copies
          / millpond_cluster_pool_capacity_bytes) < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the pool is left for writes.
      - alert: MillpondPoolFilling
        expr: >
          max by (job) (millpond_cluster_capacity_left_seconds and on (job, instance) millpond:informed)
          < 30 * 86400 unless millpond:maintenance
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: At the present trend the pool is full in {{ $value | humanizeDuration }}.
      - alert: MillpondBackupLate
        expr: max by (job) (millpond_cluster_backup_late_disks and on (job, instance) millpond:informed) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The scheduled backup of {{ $value }} disks is late.
      - alert: MillpondStandbyLate
        expr: max by (job) (millpond_cluster_standby_late_disks and on (job, instance) millpond:informed) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The bucket has not been read lately for {{ $value }} standby disks.
      # A standby cannot know how often its source is backed up. This limit suits once a day.
      - alert: MillpondStandbyLags
        expr: >
          max by (job) (millpond_cluster_standby_longest_lag_seconds
          and on (job, instance) millpond:informed) > 30 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A standby disk is {{ $value | humanizeDuration }} behind.
      - alert: MillpondThrottling
        expr: millpond_log_share > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Writes reach {{ $labels.node }} faster than they are destaged.
      - alert: MillpondSlowWrites
        expr: >
          histogram_quantile(0.99, sum by (job, le) (rate(millpond_write_latency_seconds_bucket[5m])))
          > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One write in 100 takes over {{ $value | humanizeDuration }}.
