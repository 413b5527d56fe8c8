# A blip must not page anybody: a rule about a passing fault waits longer than 10 s and its 15 s of recovery.
# Those without `for` report damage, lost history or a failed archive read at once, or have their wait in the threshold.
# docs/operations.md has a runbook entry for every alert.
groups:
  - name: tallowpay-signals
    rules:
      # The signal to scale on. Retries and refusals do not move it.
      - record: tallowpay:organic_requests:rate1m
        expr: sum(rate(tallowpay_edge_attempts_total{kind="first"}[1m]))
      - record: tier:tallowpay_amplification:ratio1m
        expr: >
          sum by (tier) (rate(tallowpay_calls_received_total{flow!~"settlement|price_feed|event_wait"}[1m]))
          / sum by (tier) (rate(tallowpay_calls_received_total{flow!~"settlement|price_feed|event_wait", attempt="first"}[1m]))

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
      # Only gateways count payments, so PaymentsFailing is silent without them.
      - alert: NoGateway
        expr: count(up{job="tallowpay"}) unless sum(tallowpay_node_ready{tier="gateway"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No gateway is ready."
      - alert: ShardWithoutLeader
        expr: max by (group) (up{job="tallowpay", tier="store"}) unless on (group) (tallowpay_store_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Store group {{ $labels.group }} has no leader."
      # It waits for longer than a restart takes, and for less than a repair, which may find no place.
      - alert: ShardOneFailureFromStopping
        expr: >
          sum by (group) (tallowpay_node_ready)
          <= floor(max by (group) (tallowpay_store_voters and tallowpay_store_leader == 1) / 2) + 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Store group {{ $labels.group }} stops if one more replica fails or restarts."
      # The long window passes over merges, which give their room back. The short one passes over a single step.
      - alert: StoreDiskFillingUp
        expr: >
          predict_linear(tallowpay_store_disk_free_bytes[1h], 12 * 3600) < 0
          and predict_linear(tallowpay_store_disk_free_bytes[10m], 12 * 3600) < 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 12 hours."
      - alert: StoreDiskNearlyFull
        expr: tallowpay_store_disk_free_bytes < 2 * 1024 ^ 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanize1024 }}B left."
      - alert: StoreDiskFailing
        expr: tallowpay_store_disk_failing == 1 or tallowpay_store_state_blocked == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
      - alert: BackupBehind
        expr: tallowpay_store_backup_lag_seconds > 60
        labels: {severity: ticket}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }} of {{ $labels.instance }}'s group; its log says why."
      - alert: BackupDamaged
        expr: tallowpay_store_backup_damage_found_timestamp_seconds > 0 and time() - tallowpay_store_backup_damage_found_timestamp_seconds < 3600
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found a wrong or missing object in the archive; its log names it."
      # The value is the seconds that the disk lasts, if history goes on growing as it has.
      - alert: ArchiveBehind
        expr: >
          tallowpay_store_disk_free_bytes / clamp_min(deriv(tallowpay_store_archive_backlog_bytes[10m]), 1000)
          and min_over_time(tallowpay_store_archive_backlog_bytes[10m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "History stays on {{ $labels.instance }}, whose log says why. Its disk lasts {{ $value | humanizeDuration }}."
      - alert: ArchiveUnreadable
        expr: increase(tallowpay_store_archive_operations_total{operation="read", result="failed"}[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} could not read old history from the archive; its log names the object."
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

      - alert: ControlGroupWithoutLeader
        expr: count(up{job="tallowpay", tier="control"}) unless sum(tallowpay_control_leader) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The control group has no leader, so nothing is repaired."
      - alert: ControlGroupOneFailureFromStopping
        expr: >
          sum(tallowpay_node_ready{tier="control"})
          <= floor((count(up{job="tallowpay", tier="control"}) > 1) / 2) + 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The control group has no ready member beyond a majority."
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
        expr: min by (group) (tallowpay_store_voters < tallowpay_store_seats and tallowpay_store_leader == 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Store group {{ $labels.group }} has only {{ $value }} voters."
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
      - alert: CertificateRefused
        expr: max by (host, certificate) (tallowpay_certificate_refused) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.host }} cannot use its new {{ $labels.certificate }} certificate; 'tallowpay status' says why."
