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
