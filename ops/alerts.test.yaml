# promtool test rules ops/alerts.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 5s
tests:
  - name: a fault of 10 s with 15 s of recovery pages nobody
    interval: 5s
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment", kind="first"}', values: 0+1000x60}
      - {series: 'tallowpay_edge_unanswered_total{flow="payment"}', values: 0x12 1000+1000x4 5000x40}
      - {series: 'tallowpay_http_responses_total{route="checkout", code="201"}', values: 0+1000x12 12000x4 13000+1000x42}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[5m])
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
            exp_annotations: {summary: 50% of payment attempts are refused or unknown. Look at the gateway tier first., runbook_url: "docs/operations.md#paymentsfailing"}

  - name: a group whose replicas are all dead reports no metric, and still pages
    interval: 5s
    input_series:
      - {series: 'up{job="tallowpay", tier="store", group="0"}', values: 1x20}
      - {series: 'tallowpay_store_leader{group="0"}', values: 1x20}
      - {series: 'up{job="tallowpay", tier="store", group="1"}', values: 0x20}
      # A spare belongs to no group.
      - {series: 'up{job="tallowpay", tier="store"}', values: 1x20}
    alert_rule_test:
      - alertname: ShardWithoutLeader
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, group: "1"}
            exp_annotations: {summary: Store group 1 has no leader., runbook_url: "docs/operations.md#shardwithoutleader"}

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
            exp_annotations: {summary: Store group 1 lacks writes that it once had., runbook_url: "docs/operations.md#historylost"}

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
            exp_annotations: {summary: "store-1 had a state that differed from its group's, and keeps it in outvoted/.", runbook_url: "docs/operations.md#replicaoutvoted"}
      - alertname: ReplicasDisagree
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, group: "1"}
            exp_annotations: {summary: "The replicas of store group 1 differ, and no majority says which is right.", runbook_url: "docs/operations.md#replicasdisagree"}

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
            exp_annotations: {summary: "The gateway certificate expires within 14 days, or has expired.", runbook_url: "docs/operations.md#certificateexpiring"}

  - name: a dead archive is reported with the time that the disk lasts
    interval: 1m
    input_series:
      - {series: 'tallowpay_store_archive_backlog_bytes{instance="store-0"}', values: 0+60000000x30}
      - {series: 'tallowpay_store_disk_free_bytes{instance="store-0"}', values: 7200500000x30}
      - {series: 'tallowpay_store_archive_backlog_bytes{instance="store-1"}', values: 9x5 0 9x5 0 9x5 0 9x5}
      - {series: 'tallowpay_store_disk_free_bytes{instance="store-1"}', values: 7200500000x30}
    alert_rule_test:
      - alertname: ArchiveBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: store-0}
            exp_annotations: {summary: "History stays on store-0, whose log says why. Its disk lasts 2h 0m 0s.", runbook_url: "docs/operations.md#archivebehind"}

  - name: a backup that falls behind pages
    interval: 1m
    input_series:
      - {series: 'tallowpay_store_backup_lag_seconds{group="0", instance="store-0"}', values: 0+60x5}
      - {series: 'tallowpay_store_backup_lag_seconds{group="1", instance="store-3"}', values: 2x5}
    alert_rule_test:
      - alertname: BackupBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, group: "0"}
            exp_annotations: {summary: "The archive lacks the last 2m 0s of store group 0; its leader's log says why.", runbook_url: "docs/operations.md#backupbehind"}

  - name: damage in the continuous backup is reported for an hour
    interval: 1m
    input_series:
      - {series: 'tallowpay_store_backup_damage_found_timestamp_seconds{instance="store-0"}', values: 0 60x70}
      - {series: 'tallowpay_store_backup_damage_found_timestamp_seconds{instance="store-3"}', values: 0x71}
    alert_rule_test:
      - alertname: BackupDamaged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: store-0}
            exp_annotations: {summary: "store-0 has found a wrong or missing object in the archive; its log names it.", runbook_url: "docs/operations.md#backupdamaged"}
      - alertname: BackupDamaged
        eval_time: 65m

  - name: a control group whose members are all down has no leader
    interval: 1m
    input_series:
      - {series: 'up{job="tallowpay", tier="control", instance="control-0"}', values: 0x3}
    alert_rule_test:
      - alertname: ControlGroupWithoutLeader
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The control group has no leader, so nothing is repaired.", runbook_url: "docs/operations.md#controlgroupwithoutleader"}

  - name: a group pages once it has no ready replica beyond a majority of its voters
    interval: 5s
    input_series:
      # Of three, one restarts for a minute.
      - {series: 'tallowpay_node_ready{group="0", instance="a"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="0", instance="b"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="0", instance="c"}', values: 1x25 0x12 1x20}
      - {series: 'tallowpay_store_leader{group="0", instance="a"}', values: 1x60}
      - {series: 'tallowpay_store_voters{group="0", instance="a"}', values: 3x60}
      # Of three, one is lost and voted out.
      - {series: 'tallowpay_node_ready{group="1", instance="d"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="1", instance="e"}', values: 1x60}
      - {series: 'tallowpay_store_leader{group="1", instance="d"}', values: 1x60}
      - {series: 'tallowpay_store_voters{group="1", instance="d"}', values: 3x6 2x53}
      # Of five, two are lost and voted out, so a third may fail.
      - {series: 'tallowpay_node_ready{group="2", instance="f"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="2", instance="g"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="2", instance="h"}', values: 1x60}
      - {series: 'tallowpay_store_leader{group="2", instance="f"}', values: 1x60}
      - {series: 'tallowpay_store_voters{group="2", instance="f"}', values: 5x6 3x53}
      # Of five, two are lost and still have their votes.
      - {series: 'tallowpay_node_ready{group="3", instance="i"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="3", instance="j"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="3", instance="k"}', values: 1x60}
      - {series: 'tallowpay_node_ready{group="3", instance="l"}', values: 0x60}
      - {series: 'tallowpay_store_leader{group="3", instance="i"}', values: 1x60}
      - {series: 'tallowpay_store_voters{group="3", instance="i"}', values: 5x60}
    alert_rule_test:
      - alertname: ShardOneFailureFromStopping
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, group: "1"}
            exp_annotations: {summary: Store group 1 stops if one more replica fails or restarts., runbook_url: "docs/operations.md#shardonefailurefromstopping"}
          - exp_labels: {severity: page, group: "3"}
            exp_annotations: {summary: Store group 3 stops if one more replica fails or restarts., runbook_url: "docs/operations.md#shardonefailurefromstopping"}

  - name: so does a control group that has lost one member of three
    interval: 5s
    input_series:
      - {series: 'up{job="tallowpay", tier="control", instance="a"}', values: 1x100}
      - {series: 'up{job="tallowpay", tier="control", instance="b"}', values: 1x100}
      - {series: 'up{job="tallowpay", tier="control", instance="c"}', values: 1x40 0x59}
      - {series: 'tallowpay_node_ready{tier="control", instance="a"}', values: 1x100}
      - {series: 'tallowpay_node_ready{tier="control", instance="b"}', values: 1x100}
      - {series: 'tallowpay_node_ready{tier="control", instance="c"}', values: 1x40 stale}
    alert_rule_test:
      - {alertname: ControlGroupOneFailureFromStopping, eval_time: 4m, exp_alerts: []}
      - alertname: ControlGroupOneFailureFromStopping
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: The control group has no ready member beyond a majority., runbook_url: "docs/operations.md#controlgrouponefailurefromstopping"}

  - name: but not one that was made with a single member
    interval: 5s
    input_series:
      - {series: 'up{job="tallowpay", tier="control"}', values: 1x60}
      - {series: 'tallowpay_node_ready{tier="control"}', values: 1x60}
    alert_rule_test:
      - {alertname: ControlGroupOneFailureFromStopping, eval_time: 4m, exp_alerts: []}

  - name: a disk pages if it will be full in twelve hours or nearly is, but not for a step or for slow growth
    interval: 1m
    input_series:
      - {series: 'tallowpay_store_disk_free_bytes{instance="fast"}', values: 60000000000-100000000x90}
      - {series: 'tallowpay_store_disk_free_bytes{instance="slow"}', values: 60000000000-10000000x90}
      - {series: 'tallowpay_store_disk_free_bytes{instance="rebuilt"}', values: 90000000000x50 50000000000x39}
      - {series: 'tallowpay_store_disk_free_bytes{instance="nearly"}', values: 500000000x90}
    alert_rule_test:
      - alertname: StoreDiskFillingUp
        eval_time: 80m
        exp_alerts:
          - exp_labels: {severity: page, instance: fast}
            exp_annotations: {summary: The disk of fast will be full within 12 hours., runbook_url: "docs/operations.md#storediskfillingup"}
      - alertname: StoreDiskNearlyFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, instance: nearly}
            exp_annotations: {summary: The disk of nearly has 476.8MiB left., runbook_url: "docs/operations.md#storedisknearlyfull"}
    promql_expr_test:
      - expr: count_over_time(ALERTS{instance=~"slow|rebuilt", alertstate="firing"}[90m])
        eval_time: 90m
        exp_samples: []

  - name: certificate files that stay refused are reported, but not two that are replaced one after the other
    interval: 5s
    input_series:
      - {series: 'tallowpay_certificate_refused{certificate="gateway", host="a"}', values: 1x60}
      - {series: 'tallowpay_certificate_refused{certificate="link", host="a"}', values: 0x34 1 1 0x20}
    alert_rule_test:
      - alertname: CertificateRefused
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: ticket, certificate: gateway, host: a}
            exp_annotations: {summary: "Host a cannot use its new gateway certificate; 'tallowpay status' says why.", runbook_url: "docs/operations.md#certificaterefused"}

  - name: gateways that are all down count no failed payment, and still page
    interval: 5s
    input_series:
      - {series: 'up{job="tallowpay", tier="gateway", instance="a"}', values: 0x80}
      - {series: 'up{job="tallowpay", tier="gateway", instance="b"}', values: 1x20 0x5 1x12 0x40}
      - {series: 'up{job="tallowpay", tier="ledger", instance="c"}', values: 1x80}
      - {series: 'tallowpay_node_ready{tier="gateway", instance="b"}', values: 1x20 stale _x5 1x12 stale}
      - {series: 'tallowpay_node_ready{tier="ledger", instance="c"}', values: 1x80}
    alert_rule_test:
      - {alertname: NoGateway, eval_time: 130s, exp_alerts: []}
      - alertname: NoGateway
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No gateway is ready., runbook_url: "docs/operations.md#nogateway"}

  - name: a lost vote is reported in a group of any size
    interval: 1m
    input_series:
      - {series: 'tallowpay_store_leader{group="0"}', values: 1x10}
      - {series: 'tallowpay_store_seats{group="0"}', values: 1x10}
      - {series: 'tallowpay_store_voters{group="0"}', values: 1x10}
      - {series: 'tallowpay_store_leader{group="1"}', values: 1x10}
      - {series: 'tallowpay_store_seats{group="1"}', values: 3x10}
      - {series: 'tallowpay_store_voters{group="1"}', values: 2x10}
      - {series: 'tallowpay_store_leader{group="2"}', values: 1x10}
      - {series: 'tallowpay_store_seats{group="2"}', values: 5x10}
      - {series: 'tallowpay_store_voters{group="2"}', values: 4x10}
      - {series: 'tallowpay_store_leader{group="3"}', values: 1x10}
      - {series: 'tallowpay_store_seats{group="3"}', values: 5x10}
      - {series: 'tallowpay_store_voters{group="3"}', values: 5x10}
    alert_rule_test:
      - alertname: ReplicaVotedOut
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, group: "1"}
            exp_annotations: {summary: Store group 1 has only 2 voters., runbook_url: "docs/operations.md#replicavotedout"}
          - exp_labels: {severity: ticket, group: "2"}
            exp_annotations: {summary: Store group 2 has only 4 voters., runbook_url: "docs/operations.md#replicavotedout"}

  - name: 3% of payments failing pages within the hour
    interval: 10s
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment"}', values: 0+1000x720}
      - {series: 'tallowpay_http_responses_total{route="checkout", code="201"}', values: 0+1000x360 360970+970x359}
      - {series: 'tallowpay_edge_unanswered_total{flow="payment"}', values: 0x360 30+30x359}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 105m
        exp_samples: [{labels: '{alertname="ErrorBudgetBurningFast"}', value: 1}]

  - name: a blip whose retries spend an hour's allowance does not
    interval: 10s
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment"}', values: 0+1000x360 365000 370000+1000x180}
      - {series: 'tallowpay_edge_unanswered_total{flow="payment"}', values: 0x360 5000 10000x180}
    promql_expr_test:
      - expr: group by (alertstate) (count_over_time(ALERTS{alertname="ErrorBudgetBurningFast"}[90m]))
        eval_time: 90m
        exp_samples: [{labels: '{alertstate="pending"}', value: 1}]

  - name: 0.3% failing for hours is a ticket
    interval: 1m
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment"}', values: 0+1000x130}
      - {series: 'tallowpay_edge_unanswered_total{flow="payment"}', values: 0+3x130}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 130m
        exp_samples: [{labels: '{alertname="ErrorBudgetBurning"}', value: 1}]

  - name: neither a stranger's bad tokens nor a sale that sells out pages
    interval: 5s
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment"}', values: 0+1000x120}
      - {series: 'tallowpay_http_responses_total{route="checkout", code="201"}', values: 0+1000x80 80005+5x39}
      - {series: 'tallowpay_http_responses_total{route="checkout", code="409"}', values: 0x80 995+995x39}
      - {series: 'tallowpay_http_responses_total{route="checkout", code="401"}', values: 0x10 50000+50000x49 2500000x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[10m])', eval_time: 10m, exp_samples: []}

  - name: checkouts that stop coming page within 45 s, and until one is paid
    interval: 5s
    input_series:
      - {series: 'tallowpay_http_responses_total{route="checkout", code="201"}', values: 0+10x84 840x240 850+10x10}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 465s
        exp_samples: [{labels: '{alertname="CheckoutsStopped"}', value: 1}]
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26m
        exp_samples: [{labels: '{alertname="CheckoutsStopped"}', value: 1}]
      - {expr: ALERTS, eval_time: 1650s, exp_samples: []}

  - name: a sixth of checkouts taking over a second pages, and so does a queue that stays
    interval: 5s
    input_series:
      - {series: 'tallowpay_http_request_duration_seconds_bucket{route="checkout", le="1.0"}', values: 0+500x40}
      - {series: 'tallowpay_http_request_duration_seconds_count{route="checkout"}', values: 0+600x40}
      - {series: 'tallowpay_edge_queue_wait_seconds{flow="payment"}', values: 8x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 100s, exp_samples: []}
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150s
        exp_samples: [{labels: '{alertname="CheckoutsSlow"}', value: 1}, {labels: '{alertname="PaymentsWaiting"}', value: 1}]

  - name: the scaling signal stands still under a ceiling, and follows demand down after it
    interval: 5s
    input_series:
      - {series: 'tallowpay_edge_attempts_total{flow="payment", kind="first"}', values: 0+500x24 13500+1500x5 21250+250x60}
      - {series: 'tallowpay_edge_attempts_total{flow="quote", kind="first"}', values: 0+500x92}
      - {series: 'tallowpay_edge_ceiling{flow="payment"}', values: 0x24 1x5 0x60}
    promql_expr_test:
      - expr: round(tier:tallowpay_demand:rate1m{tier=~"pricing|store"})
        eval_time: 160s
        exp_samples: [{labels: '{tier="pricing"}', value: 200}, {labels: '{tier="store"}', value: 100}]
      - expr: round(tier:tallowpay_demand:rate1m{tier="ledger"})
        eval_time: 240s
        exp_samples: [{labels: '{tier="ledger"}', value: 50}]

  - name: a drained host that is down alerts nobody, until another replica of a group of five fails too
    interval: 5s
    input_series:
      - {series: 'tallowpay_host_drained{name="a", host="b"}', values: 1x100}
      - {series: 'up{job="tallowpay", tier="store", group="0", host="a", instance="s0", spare="false"}', values: 0x100}
      - {series: 'up{job="tallowpay", tier="store", group="1", host="a", instance="s3", spare="false"}', values: 0x100}
      - {series: 'up{job="tallowpay", tier="store", group="1", host="e", instance="s7", spare="false"}', values: 1x50 0x49}
      - {series: 'tallowpay_node_ready{tier="store", group="1", instance="s7"}', values: 1x50 stale}
      - {series: 'tallowpay_node_ready{group="0", instance="s1"}', values: 1x100}
      - {series: 'tallowpay_node_ready{group="0", instance="s2"}', values: 1x100}
      - {series: 'tallowpay_node_ready{group="1", instance="s4"}', values: 1x100}
      - {series: 'tallowpay_node_ready{group="1", instance="s5"}', values: 1x100}
      - {series: 'tallowpay_node_ready{group="1", instance="s6"}', values: 1x100}
      - {series: 'tallowpay_store_leader{group="0", instance="s1"}', values: 1x100}
      - {series: 'tallowpay_store_voters{group="0", instance="s1"}', values: 2x100}
      - {series: 'tallowpay_store_seats{group="0", instance="s1"}', values: 3x100}
      - {series: 'tallowpay_store_leader{group="1", instance="s4"}', values: 1x100}
      - {series: 'tallowpay_store_voters{group="1", instance="s4"}', values: 5x100}
      - {series: 'up{job="tallowpay", tier="control", host="a", instance="c0", spare="false"}', values: 0x100}
      - {series: 'up{job="tallowpay", tier="control", host="b", instance="c1"}', values: 1x100}
      - {series: 'up{job="tallowpay", tier="control", host="c", instance="c2"}', values: 1x100}
      - {series: 'tallowpay_node_ready{tier="control", instance="c1"}', values: 1x100}
      - {series: 'tallowpay_node_ready{tier="control", instance="c2"}', values: 1x100}
      - {series: 'tallowpay_control_leader{instance="c1"}', values: 1x100}
      - {series: 'tallowpay_node_ready{tier="gateway", instance="g1"}', values: 1x100}
      - {series: 'tallowpay_gateways_unfit{reason="drained", instance="g1"}', values: 1x100}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: group by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="ShardOneFailureFromStopping", group="1"}', value: 1}
          - {labels: '{alertname="NodeDown", group="1"}', value: 1}
