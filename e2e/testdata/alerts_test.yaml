# For promtool: node b is cut off at 2m, and at 6m the other two lose their controller too.
rule_files: [../../packaging/alerts.yaml]
evaluation_interval: 15s
tests:
  - interval: 1m
    input_series:
      - {series: 'baton_is_controller{job="baton",instance="a"}', values: 1x5 0x3}
      - {series: 'baton_has_controller{job="baton",instance="a"}', values: 1x5 0x3}
      - {series: 'baton_is_controller{job="baton",instance="b"}', values: 0x9}
      - {series: 'baton_has_controller{job="baton",instance="b"}', values: 1 1 0x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: BatonNodeDown}
      - {eval_time: 4m, alertname: BatonNoController}
      - eval_time: 4m
        alertname: BatonNodeDown
        exp_alerts:
          - exp_labels: {job: baton, instance: b, severity: warning}
            exp_annotations: {summary: "b is down, or cut off from the others."}
      - {eval_time: 8m, alertname: BatonNodeDown}
      - eval_time: 8m
        alertname: BatonNoController
        exp_alerts:
          - exp_labels: {job: baton, severity: critical}
            exp_annotations: {summary: "There is no controller, so a failed node would not be replaced."}
  # The only node stops at 2m.
  - interval: 1m
    input_series:
      - {series: 'baton_is_controller{job="baton",instance="a"}', values: 1 1 stale}
      - {series: 'up{job="baton",instance="a"}', values: 1 1 0x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: BatonNoController}
      - eval_time: 4m
        alertname: BatonNoController
        exp_alerts:
          - exp_labels: {job: baton, severity: critical}
            exp_annotations: {summary: "There is no controller, so a failed node would not be replaced."}
  # The only node that answers has an empty folder, and so no metrics of a cluster.
  - interval: 1m
    input_series:
      - {series: 'up{job="baton",instance="a"}', values: 1x4}
    alert_rule_test:
      - eval_time: 4m
        alertname: BatonNoController
        exp_alerts:
          - exp_labels: {job: baton, severity: critical}
            exp_annotations: {summary: "There is no controller, so a failed node would not be replaced."}
  # A gateway leaves a write in doubt at 3m and refuses from then on, as a database fills.
  - interval: 30s
    input_series:
      - {series: 'baton_gateway_unknown_outcomes_total{instance="g"}', values: 0x5 1x20}
      - {series: 'baton_gateway_unavailable_total{instance="g"}', values: 0x25}
      - {series: 'baton_gateway_overloaded_total{instance="g"}', values: 0x5 5+5x20}
      - {series: 'baton_database_memory_bytes{job="baton",instance="a",database="3"}', values: 10x5 90x20}
      - {series: 'baton_database_memory_limit_bytes{job="baton",instance="a",database="3"}', values: 100x25}
    alert_rule_test:
      - {eval_time: 2m, alertname: BatonWritesInDoubt}
      - {eval_time: 2m, alertname: BatonDatabaseNearLimit}
      - {eval_time: 4m, alertname: BatonGatewayRefusing}
      - eval_time: 4m
        alertname: BatonWritesInDoubt
        exp_alerts:
          - exp_labels: {instance: g, severity: critical}
            exp_annotations: {summary: "g has answered writes with UNKNOWN."}
      - eval_time: 6m
        alertname: BatonGatewayRefusing
        exp_alerts:
          - exp_labels: {instance: g, severity: warning}
            exp_annotations: {summary: "g keeps answering commands with UNAVAILABLE."}
      - eval_time: 6m
        alertname: BatonDatabaseNearLimit
        exp_alerts:
          - exp_labels: {job: baton, database: "3", severity: warning}
            exp_annotations: {summary: "Database 3 uses 90% of its limit."}
      - {eval_time: 10m, alertname: BatonWritesInDoubt}
  # At 2m one gateway goes down, another fills its connections and a third its buffers.
  - interval: 30s
    input_series:
      - {series: 'up{job="baton-gateway",instance="a"}', values: 1x3 0x10}
      - {series: 'baton_gateway_connections{instance="b"}', values: 70x3 90x10}
      - {series: 'baton_gateway_connections_limit{instance="b"}', values: 100x14}
      - {series: 'baton_gateway_buffer_bytes{instance="c"}', values: 70x3 85x10}
      - {series: 'baton_gateway_buffer_limit_bytes{instance="c"}', values: 100x14}
    alert_rule_test:
      - {eval_time: 2m, alertname: BatonGatewayDown}
      - {eval_time: 3m, alertname: BatonGatewayNearLimit}
      - eval_time: 4m
        alertname: BatonGatewayDown
        exp_alerts:
          - exp_labels: {job: baton-gateway, instance: a, severity: warning}
            exp_annotations: {summary: "The gateway a is down."}
      - eval_time: 5m
        alertname: BatonGatewayNearLimit
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: "b uses 90% of its connections or buffers."}
          - exp_labels: {instance: c, severity: warning}
            exp_annotations: {summary: "c uses 85% of its connections or buffers."}
  # A standby follows, and at 2m starts to load.
  - interval: 30s
    input_series:
      - {series: 'baton_standby_mark_age_seconds{job="west",instance="w"}', values: 0.5x3 Inf Inf Inf Inf}
    alert_rule_test:
      - {eval_time: 2m, alertname: BatonStandbyBehind}
      - eval_time: 3m
        alertname: BatonStandbyBehind
        exp_alerts:
          - exp_labels: {job: west, severity: warning}
            exp_annotations: {summary: "The standby's mark is +Inf old. It has none if that is infinite."}
