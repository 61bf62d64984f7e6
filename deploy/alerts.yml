# Example Prometheus alert rules. They expect one scrape job named "plimsoll" for
# one deployment, with a scrape interval of 15 s or less.
groups:
  - name: plimsoll
    rules:
      # The first four rules cover every problem and warning of `plimsoll status` that one site shows.
      - alert: PlimsollProblem
        expr: max by (site, kind, next_step) (plimsoll_finding{level="problem", kind!~"dead_nodes|under_replicated_shards|lagging_control_replicas|witness_.*"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations: &finding
          summary: "Site {{ $labels.site }}: {{ $labels.kind }}. Next: {{ $labels.next_step }}."

      - alert: PlimsollRedundancyReduced
        expr: max by (site, kind, next_step) (plimsoll_finding{kind=~"dead_nodes|under_replicated_shards|lagging_control_replicas"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: *finding

      - alert: PlimsollWitnessNotVoting
        expr: max by (site, kind, next_step) (plimsoll_finding{level="problem", kind=~"witness_.*"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: *finding

      - alert: PlimsollWarning
        expr: max by (site, kind, next_step) (plimsoll_finding{level="warning"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: *finding

      - alert: PlimsollNodeDown
        expr: up{job="plimsoll"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: PlimsollNoAvailablePrimary
        expr: absent(plimsoll_site_available == 1 and on (instance) plimsoll_site_info{role="primary"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node reports an available primary site.

      - alert: PlimsollFailedOver
        expr: time() - max(plimsoll_auto_failover_timestamp_seconds > 0) < 3600
        labels: {severity: critical}
        annotations:
          summary: "The standby took over {{ $value | humanizeDuration }} ago, because neither it nor the witness heard the primary. Next: `plimsoll status` shows the loss window."

      - alert: PlimsollTwoPrimaries
        expr: count(count by (site) (plimsoll_site_info{role="primary"})) > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Both sites report the primary role.

      - alert: PlimsollCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(plimsoll_commit_duration_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency is {{ $value | humanizeDuration }}."

      - alert: PlimsollFrequentElections
        expr: changes(plimsoll_elections_total[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "Leadership keeps moving to {{ $labels.instance }}."

      - alert: PlimsollDiskStalled
        expr: plimsoll_log_sync_stall_seconds > 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A log write on {{ $labels.instance }} has been running for {{ $value | humanizeDuration }}."

      - alert: PlimsollDiskFilling
        expr: predict_linear(plimsoll_disk_free_bytes[30m], 4 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 4 hours."

      - alert: PlimsollCommitArchiveFilling
        expr: min by (site) (plimsoll_commit_archive_remaining_seconds) < 4 * 3600
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} refuses writes in {{ $value | humanizeDuration }}, unless its standby catches up or its commit archive is discarded."

      - alert: PlimsollOutageLogsFilling
        expr: max by (site) (plimsoll_outage_log_usage_ratio) > 0.75
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The outage logs of site {{ $labels.site }} have used {{ $value | humanizePercentage }} of the budget at which writes stop."

      - alert: PlimsollExpiryBehind
        expr: max(plimsoll_expiry_delay_seconds) > 12 * 3600
        labels: {severity: warning}
        annotations:
          summary: "Expiry is {{ $value | humanizeDuration }} behind. Pending reconciliation entries, an unfinished restore and overload pause it."

      - alert: PlimsollClockUnconfirmed
        expr: max(plimsoll_unconfirmed_clock_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Expiry by JSON times ignores a clock jump of {{ $value | humanizeDuration }}. If the clocks are right, run plimsoll policy confirm-clock."

      # This rule also fires for a week after the process has disappeared.
      - alert: PlimsollBackupBehind
        expr: time() - max(max_over_time(plimsoll_backup_restorable_timestamp_seconds[7d])) > 60
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup cannot restore the last {{ $value | humanizeDuration }}."

      # Delete this rule if the deployment has no continuous backup.
      - alert: PlimsollBackupMissing
        expr: absent_over_time(plimsoll_backup_restorable_timestamp_seconds[7d])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No continuous backup has reported its metrics for a week, or ever. Check the process and its scrape job.

      - alert: PlimsollBackupBaseOverdue
        expr: time() - max(plimsoll_backup_base_due_timestamp_seconds > 0) > 86400
        labels: {severity: warning}
        annotations:
          summary: "The next base of the continuous backup is a day late, so nothing expires."
