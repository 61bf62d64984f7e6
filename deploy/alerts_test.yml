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

  # Lag rises, and then an operator suspends the standby.
  - interval: 1m
    input_series:
      - series: plimsoll_standby_lag_seconds{instance="east-1"}
        values: 0.2 0.2 4 4 4 60
      - series: plimsoll_standby_lag_limit_seconds{instance="east-1"}
        values: 10x5
      - series: plimsoll_standby_limit_lifted{instance="east-1"}
        values: 0 0 0 0 0 1
    alert_rule_test:
      - {eval_time: 2m, alertname: PlimsollStandbyLagHigh}
      - eval_time: 4m
        alertname: PlimsollStandbyLagHigh
        exp_alerts:
          - exp_labels: {severity: warning, instance: east-1}
            exp_annotations: {summary: "The standby is 4s behind. `plimsoll status` names what pins the cut."}
      - {eval_time: 5m, alertname: PlimsollStandbyLagHigh}
