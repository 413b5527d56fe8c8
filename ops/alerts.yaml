# A blip must not page anybody: each rule waits longer than a 10 s fault and its 15 s of recovery.
# docs/operations.md has a runbook entry for every alert.
groups:
  - name: tallowpay-signals
    rules:
      # The signal to scale on. Retries and refusals do not move it.
      - record: tallowpay:organic_requests:rate1m
        expr: sum(rate(tallowpay_edge_attempts_total{kind="first"}[1m]))
      - record: tier:tallowpay_amplification:ratio1m
        expr: >
          sum by (tier) (rate(tallowpay_calls_received_total{flow!~"settlement|price_feed"}[1m]))
          / sum by (tier) (rate(tallowpay_calls_received_total{flow!~"settlement|price_feed", attempt="first"}[1m]))

  - name: tallowpay-alerts
    rules:
      - alert: PaymentsFailing
        expr: >
          sum(rate(tallowpay_edge_unanswered_total{flow="payment"}[30s]))
          / sum(rate(tallowpay_edge_attempts_total{flow="payment"}[30s])) > 0.05
        for: 90s
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of payment attempts are refused or unknown."
      - alert: ShardWithoutLeader
        expr: max by (group) (up{job="tallowpay", tier="store"}) unless on (group) (tallowpay_store_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Store group {{ $labels.group }} has no leader."
      - alert: StoreDiskFailing
        expr: tallowpay_store_disk_failing == 1 or tallowpay_store_state_blocked == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
      - alert: StoreFolderProblem
        expr: tallowpay_store_folder_problem == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use its data folder; 'tallowpay status' says why."
      - alert: StoreDamaged
        expr: tallowpay_store_damaged == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk, and is copying a peer's data."
      - alert: ReplicaOutvoted
        expr: tallowpay_store_outvoted == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} had a state that differed from its group's, and keeps it in outvoted/."
      # Until the third replica has finished its scan, any difference is a dispute.
      - alert: ReplicasDisagree
        expr: max by (group) (tallowpay_store_disputed) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The replicas of store group {{ $labels.group }} differ, and no majority says which is right."
      - alert: SettlementLagging
        expr: max by (group) (tallowpay_store_settlement_lag_seconds and on (instance) tallowpay_store_leader == 1) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Credits have waited {{ $value | humanizeDuration }} in the outbox of group {{ $labels.group }}."
      # No blip sets this, so it does not wait.
      - alert: HistoryLost
        expr: max by (group) (tallowpay_store_history_lost and on (instance) tallowpay_store_leader == 1) == 1
        labels: {severity: page}
        annotations:
          summary: "Store group {{ $labels.group }} lacks writes that it once had."

      - alert: NodeDown
        expr: up{job="tallowpay", spare="false"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: ReplicaBehind
        expr: tallowpay_store_rejoining == 1 or tallowpay_store_lag_entries > 10000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its group."
      - alert: ReplicaVotedOut
        expr: min by (group) (tallowpay_store_voters and tallowpay_store_leader == 1) < 3
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Store group {{ $labels.group }} has only two voters."
      - alert: LeaderFlapping
        expr: max by (group) (changes(tallowpay_store_term[10m])) > 5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Store group {{ $labels.group }} keeps holding elections."
      - alert: RouteStalled
        expr: max by (to, shard) (tallowpay_route_stalled) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Calls to the {{ $labels.to }} tier for shard {{ $labels.shard }} do not complete."
      - alert: RetriesOverBudget
        expr: tier:tallowpay_amplification:ratio1m > 1.2 and on () tallowpay:organic_requests:rate1m > 20
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.tier }} tier gets {{ $value | humanize }} attempts for each first attempt."
      - alert: CatalogStale
        expr: tallowpay_catalog_age_seconds > 20
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot keep its copy of the catalog current."
      - alert: CertificateExpiring
        expr: min by (certificate) (tallowpay_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate expires within 14 days, or has expired."
