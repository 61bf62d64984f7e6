# Example Prometheus alert rules. They expect one scrape job named "plimsoll" for
# one deployment, with a scrape interval of 15 s or less.
groups:
  - name: plimsoll
    rules:
      - alert: PlimsollNodeDown
        expr: up{job="plimsoll"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: PlimsollShardsWithoutLeader
        expr: plimsoll_site_leaderless_shards > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees {{ $value }} shards without a leader."

      - alert: PlimsollNoAvailablePrimary
        expr: absent(plimsoll_site_available == 1 and on (instance) plimsoll_site_info{role="primary"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node reports an available primary site.

      - alert: PlimsollTwoPrimaries
        expr: count(count by (site) (plimsoll_site_info{role="primary"})) > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Both sites report the primary role.

      - alert: PlimsollShardsUnderReplicated
        expr: plimsoll_site_under_replicated_shards + plimsoll_site_lagging_control_replicas > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees {{ $value }} shards or control replicas with a copy behind or missing."

      - alert: PlimsollStandbyLagHigh
        expr: plimsoll_standby_lag_seconds > plimsoll_standby_lag_limit_seconds / 5 and plimsoll_standby_limit_lifted == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind. `plimsoll status` names what pins the cut."

      - alert: PlimsollWritesRefused
        expr: plimsoll_writes_refused == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes because the standby is at the lag limit."

      # Remove this rule in a deployment without a standby site.
      - alert: PlimsollLagLimitLifted
        expr: plimsoll_standby_limit_lifted == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The lag limit is lifted, so the loss in a forced failover has no bound.

      - alert: PlimsollRequestsThrottled
        expr: sum by (cause) (rate(plimsoll_throttled_requests_total[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests are being refused for {{ $labels.cause }}."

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

      - alert: PlimsollDiskSpaceLow
        expr: plimsoll_disk_space_low == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of disk space."

      - alert: PlimsollCertificateExpiring
        expr: plimsoll_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
