# Unit tests of alerts.yml: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  # Site east is primary, is lost after 2 minutes, and returns as a second primary
  # after west has been promoted.
  - interval: 1m
    input_series:
      - series: plimsoll_site_info{instance="east-1", site="east", role="primary"}
        values: 1 1 stale _ _ _ 1 1
      - series: plimsoll_site_available{instance="east-1"}
        values: 1 1 stale _ _ _ 1 1
      - series: plimsoll_site_info{instance="west-1", site="west", role="standby"}
        values: 1 1 1 1 stale
      - series: plimsoll_site_info{instance="west-1", site="west", role="primary"}
        values: _ _ _ _ 1 1 1 1
      - series: plimsoll_site_available{instance="west-1"}
        values: 1x7
    alert_rule_test:
      - {eval_time: 1m, alertname: PlimsollNoAvailablePrimary}
      - eval_time: 3m
        alertname: PlimsollNoAvailablePrimary
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No node reports an available primary site.}
      - {eval_time: 5m, alertname: PlimsollNoAvailablePrimary}
      - {eval_time: 5m, alertname: PlimsollTwoPrimaries}
      - eval_time: 7m
        alertname: PlimsollTwoPrimaries
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Both sites report the primary role.}

  # Two nodes report the same findings. The disk is freed after 2 minutes.
  - interval: 1m
    input_series:
      - series: plimsoll_finding{instance="east-1", site="east", kind="low_disk_space", level="problem", next_step="free space"}
        values: 1 1 stale
      - series: plimsoll_finding{instance="east-2", site="east", kind="low_disk_space", level="problem", next_step="free space"}
        values: 1 1 stale
      - series: plimsoll_finding{instance="east-1", site="east", kind="dead_nodes", level="problem", next_step="start it"}
        values: 1x6
      - series: plimsoll_finding{instance="east-1", site="east", kind="pending_lost_transactions", level="warning", next_step="review them"}
        values: 1x6
      - series: plimsoll_finding{instance="east-1", site="east", kind="overload", level="warning"}
        values: 0x6
    alert_rule_test:
      - eval_time: 30s
        alertname: PlimsollProblem
        exp_alerts:
          - exp_labels: {severity: critical, site: east, kind: low_disk_space, next_step: free space}
            exp_annotations: {summary: "Site east: low_disk_space. Next: free space."}
      - {eval_time: 3m, alertname: PlimsollProblem}
      - {eval_time: 30s, alertname: PlimsollWarning}
      - eval_time: 2m
        alertname: PlimsollWarning
        exp_alerts:
          - exp_labels: {severity: warning, site: east, kind: pending_lost_transactions, next_step: review them}
            exp_annotations: {summary: "Site east: pending_lost_transactions. Next: review them."}
      - {eval_time: 3m, alertname: PlimsollRedundancyReduced}
      - eval_time: 6m
        alertname: PlimsollRedundancyReduced
        exp_alerts:
          - exp_labels: {severity: warning, site: east, kind: dead_nodes, next_step: start it}
            exp_annotations: {summary: "Site east: dead_nodes. Next: start it."}
  - name: the witness is lost, which stops nothing
    interval: 1m
    input_series:
      - series: plimsoll_finding{instance="east-1", site="east", kind="witness_unreachable", level="problem", next_step="start it"}
        values: 1x3
    alert_rule_test:
      - {eval_time: 2m, alertname: PlimsollProblem}
      - eval_time: 2m
        alertname: PlimsollWitnessNotVoting
        exp_alerts:
          - exp_labels: {severity: warning, site: east, kind: witness_unreachable, next_step: start it}
            exp_annotations: {summary: "Site east: witness_unreachable. Next: start it."}
  - name: the standby promotes itself in the second minute
    interval: 1m
    input_series:
      - {series: plimsoll_auto_failover_timestamp_seconds, values: 0 0 120x70}
    alert_rule_test:
      - {eval_time: 1m, alertname: PlimsollFailedOver}
      - eval_time: 3m
        alertname: PlimsollFailedOver
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The standby took over 1m 0s ago, because neither it nor the witness heard the primary. Next: `plimsoll status` shows the loss window."
      - {eval_time: 65m, alertname: PlimsollFailedOver}
  - name: two nodes report one failover, and the other site takes over again after 70 minutes
    interval: 1m
    input_series:
      - series: plimsoll_auto_failover_timestamp_seconds{instance="west-1"}
        values: 0 0 120x67 0x5
      - series: plimsoll_auto_failover_timestamp_seconds{instance="west-2"}
        values: 0 0 120x73
      - series: plimsoll_auto_failover_timestamp_seconds{instance="east-1"}
        values: 0x69 4200x5
    alert_rule_test:
      - eval_time: 61m
        alertname: PlimsollFailedOver
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The standby took over 59m 0s ago, because neither it nor the witness heard the primary. Next: `plimsoll status` shows the loss window."
      - {eval_time: 62m, alertname: PlimsollFailedOver}
      - eval_time: 72m
        alertname: PlimsollFailedOver
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The standby took over 2m 0s ago, because neither it nor the witness heard the primary. Next: `plimsoll status` shows the loss window."
  - name: automatic failover is not armed from the second to the fourth minute
    interval: 1m
    input_series:
      - series: plimsoll_finding{instance="west-1", site="west", kind="auto_failover_not_armed", level="warning", next_step="remove that cause"}
        values: _ 1 1 1 stale
    alert_rule_test:
      - {eval_time: 90s, alertname: PlimsollWarning}
      - eval_time: 3m
        alertname: PlimsollWarning
        exp_alerts:
          - exp_labels: {severity: warning, site: west, kind: auto_failover_not_armed, next_step: remove that cause}
            exp_annotations: {summary: "Site west: auto_failover_not_armed. Next: remove that cause."}
      - {eval_time: 5m, alertname: PlimsollWarning}
  - name: a continuous backup stops after 5 minutes
    interval: 1m
    input_series:
      - {series: plimsoll_backup_restorable_timestamp_seconds, values: 0+60x5}
    alert_rule_test:
      - {eval_time: 5m, alertname: PlimsollBackupBehind}
      - eval_time: 7m
        alertname: PlimsollBackupBehind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The continuous backup cannot restore the last 2m 0s."}
      - eval_time: 20m
        alertname: PlimsollBackupBehind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The continuous backup cannot restore the last 15m 0s."}
  - name: a continuous backup is first scraped after 10 minutes
    interval: 1m
    input_series:
      - {series: plimsoll_backup_restorable_timestamp_seconds, values: _x10 600+60x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: PlimsollBackupMissing}
      - eval_time: 6m
        alertname: PlimsollBackupMissing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No continuous backup has reported its metrics for a week, or ever. Check the process and its scrape job."}
      - {eval_time: 11m, alertname: PlimsollBackupMissing}
      - {eval_time: 30m, alertname: PlimsollBackupMissing}
  - name: the commit archive has less than 4 hours left from the fifth minute on
    interval: 1m
    input_series:
      - series: plimsoll_commit_archive_remaining_seconds{instance="east-1", site="east"}
        values: Inf Inf 20000 20000 20000 3600 3600 3600
    alert_rule_test:
      - {eval_time: 4m, alertname: PlimsollCommitArchiveFilling}
      - eval_time: 7m
        alertname: PlimsollCommitArchiveFilling
        exp_alerts:
          - exp_labels: {severity: critical, site: east}
            exp_annotations: {summary: "Site east refuses writes in 1h 0m 0s, unless its standby catches up or its commit archive is discarded."}
  - name: the outage logs pass three quarters of their budget in the third minute
    interval: 1m
    input_series:
      - series: plimsoll_outage_log_usage_ratio{instance="west-1", site="west"}
        values: 0 0.5 0.7 0.8 0.8 0.8
    alert_rule_test:
      - {eval_time: 2m, alertname: PlimsollOutageLogsFilling}
      - eval_time: 5m
        alertname: PlimsollOutageLogsFilling
        exp_alerts:
          - exp_labels: {severity: critical, site: west}
            exp_annotations: {summary: "The outage logs of site west have used 80% of the budget at which writes stop."}
  - name: a node is down from the second to the fifth minute, as is a target of another job
    interval: 1m
    input_series:
      - {series: 'up{job="plimsoll", instance="east-1"}', values: 1 1 0 0 0 1}
      - {series: 'up{job="plimsoll", instance="east-2"}', values: 1x5}
      - {series: 'up{job="other", instance="web-1"}', values: 0x5}
    alert_rule_test:
      - {eval_time: 150s, alertname: PlimsollNodeDown}
      - eval_time: 3m
        alertname: PlimsollNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: plimsoll, instance: east-1}
            exp_annotations: {summary: east-1 does not answer.}
      - {eval_time: 5m, alertname: PlimsollNodeDown}
  - name: all commits take under 50 ms for 10 minutes, and then 2% take up to 100 ms
    interval: 1m
    input_series:
      - {series: 'plimsoll_commit_duration_seconds_bucket{le="0.05"}', values: 0+1000x10 10980+980x9}
      - {series: 'plimsoll_commit_duration_seconds_bucket{le="0.1"}', values: 0+1000x20}
      - {series: 'plimsoll_commit_duration_seconds_bucket{le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: PlimsollCommitLatencyHigh}
      - {eval_time: 14m, alertname: PlimsollCommitLatencyHigh}
      - eval_time: 18m
        alertname: PlimsollCommitLatencyHigh
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The p99 commit latency is 75ms.}
  - name: one node wins elections every 30 s for 10 minutes, and another wins many at once
    interval: 30s
    input_series:
      - {series: 'plimsoll_elections_total{instance="east-1"}', values: 0+1x20 20x20}
      - {series: 'plimsoll_elections_total{instance="east-2"}', values: 0 0 64x39}
    alert_rule_test:
      - {eval_time: 5m, alertname: PlimsollFrequentElections}
      - eval_time: 6m
        alertname: PlimsollFrequentElections
        exp_alerts:
          - exp_labels: {severity: warning, instance: east-1}
            exp_annotations: {summary: Leadership keeps moving to east-1.}
      - {eval_time: 20m, alertname: PlimsollFrequentElections}
  - name: one log write takes 2 s, and a later one stalls for 30 s
    interval: 15s
    input_series:
      - {series: 'plimsoll_log_sync_stall_seconds{instance="east-1"}', values: 0 2 0 0 15 30 0}
    alert_rule_test:
      - {eval_time: 15s, alertname: PlimsollDiskStalled}
      - {eval_time: 30s, alertname: PlimsollDiskStalled}
      - eval_time: 75s
        alertname: PlimsollDiskStalled
        exp_alerts:
          - exp_labels: {severity: critical, instance: east-1}
            exp_annotations: {summary: A log write on east-1 has been running for 30s.}
      - {eval_time: 90s, alertname: PlimsollDiskStalled}
  - name: one disk is full in 200 minutes, and another in 400
    interval: 1m
    input_series:
      - {series: 'plimsoll_disk_free_bytes{instance="east-1"}', values: 200000-1000x30}
      - {series: 'plimsoll_disk_free_bytes{instance="east-2"}', values: 400000-1000x30}
    alert_rule_test:
      - {eval_time: 10m, alertname: PlimsollDiskFilling}
      - eval_time: 20m
        alertname: PlimsollDiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: east-1}
            exp_annotations: {summary: The disk of east-1 will be full within 4 hours.}
  - name: a base is due after 1 hour, and completes after 27
    interval: 5m
    input_series:
      - {series: plimsoll_backup_base_due_timestamp_seconds, values: 3600x323 183600x24}
    alert_rule_test:
      - {eval_time: 25h, alertname: PlimsollBackupBaseOverdue}
      - eval_time: 26h
        alertname: PlimsollBackupBaseOverdue
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The next base of the continuous backup is a day late, so nothing expires."}
      - {eval_time: 28h, alertname: PlimsollBackupBaseOverdue}
