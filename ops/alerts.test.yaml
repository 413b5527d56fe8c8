# promtool test rules ops/alerts.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 5s
tests:
  - name: a fault of 10 s with 15 s of recovery pages nobody
    interval: 5s
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment", kind="first"}', values: 0+1000x60}
      - {series: 'tallowpay_edge_unanswered_total{flow="payment"}', values: 0x12 1000+1000x4 5000x40}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="PaymentsFailing", alertstate="firing"}[5m])
        eval_time: 280s
        exp_samples: []

  - name: an outage that lasts does
    interval: 5s
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment", kind="first"}', values: 0+1000x60}
      - {series: 'tallowpay_edge_unanswered_total{flow="payment"}', values: 0+500x60}
    alert_rule_test:
      - alertname: PaymentsFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 50% of payment attempts are refused or unknown.}

  - name: a group whose replicas are all dead reports no metric, and still pages
    interval: 5s
    input_series:
      - {series: 'up{job="tallowpay", tier="store", group="0"}', values: 1x20}
      - {series: 'tallowpay_store_leader{group="0"}', values: 1x20}
      - {series: 'up{job="tallowpay", tier="store", group="1"}', values: 0x20}
    alert_rule_test:
      - alertname: ShardWithoutLeader
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, group: "1"}
            exp_annotations: {summary: Store group 1 has no leader.}

  - name: a leader that has lost history pages at once
    interval: 5s
    input_series:
      - {series: 'tallowpay_store_leader{group="1", instance="store-3"}', values: 1x20}
      - {series: 'tallowpay_store_history_lost{group="1", instance="store-3"}', values: 1x20}
    alert_rule_test:
      - alertname: HistoryLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, group: "1"}
            exp_annotations: {summary: Store group 1 lacks writes that it once had.}

  - name: a difference that a majority settles is a ticket, and one that lasts pages
    interval: 5s
    input_series:
      - {series: 'tallowpay_store_disputed{group="0", instance="store-1"}', values: 1x2 0x30}
      - {series: 'tallowpay_store_outvoted{group="0", instance="store-1"}', values: 0x2 1x30}
      - {series: 'tallowpay_store_disputed{group="1", instance="store-3"}', values: 1x32}
    alert_rule_test:
      - alertname: ReplicaOutvoted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: ticket, group: "0", instance: store-1}
            exp_annotations: {summary: "store-1 had a state that differed from its group's, and keeps it in outvoted/."}
      - alertname: ReplicasDisagree
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, group: "1"}
            exp_annotations: {summary: "The replicas of store group 1 differ, and no majority says which is right."}

  - name: a certificate is reported 14 days before it expires
    interval: 1m
    input_series:
      - {series: 'tallowpay_certificate_expiry_timestamp_seconds{certificate="gateway", instance="gateway-0"}', values: 1200000x2}
      - {series: 'tallowpay_certificate_expiry_timestamp_seconds{certificate="link", instance="gateway-0"}', values: 1300000x2}
    alert_rule_test:
      - alertname: CertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: ticket, certificate: gateway}
            exp_annotations: {summary: "The gateway certificate expires within 14 days, or has expired."}
