# A blip must not page anybody: a rule about a passing fault waits longer than 10 s and its 15 s of recovery.
# Those without `for` report damage, lost history or a failed archive read at once, or have their wait in the threshold.
# Put the address of your copy of the manual before each runbook_url.
groups:
  - name: tallowpay-shoppers
    rules:
      - record: tallowpay:organic_requests:rate1m
        expr: sum(rate(tallowpay_edge_attempts_total{kind="first"}[1m]))
      - record: tier:tallowpay_amplification:ratio1m
        expr: >
          sum by (tier) (rate(tallowpay_calls_received_total{flow!~"settlement|price_feed|event_wait"}[1m]))
          / sum by (tier) (rate(tallowpay_calls_received_total{flow!~"settlement|price_feed|event_wait", attempt="first"}[1m]))
      - record: tallowpay:paid_checkouts:rate30s
        expr: sum(rate(tallowpay_http_responses_total{route="checkout", code="201"}[30s])) or vector(0)
      # The tiers that have no ready node, or a shard that takes no writes, or leave calls unanswered.
      - record: tier:tallowpay_failing
        expr: >
          group by (tier) (
            (up{job="tallowpay", tier=~"gateway|pricing|ledger"} unless on (tier) tallowpay_node_ready == 1)
            or (up{job="tallowpay", tier="store", group!=""}
              unless on (group) (tallowpay_store_leader == 1 unless on (instance) tallowpay_store_history_lost == 1))
            or label_replace(
              sum by (to) (rate(tallowpay_calls_unanswered_total{flow="payment"}[30s]))
              / sum by (to) (rate(tallowpay_calls_made_total{flow="payment"}[30s])) > 0.04,
              "tier", "$1", "to", "(.*)"))
      # A tier seems to fail whenever one behind it does, so the deepest is the suspect.
      - record: tier:tallowpay_suspect
        expr: >
          tier:tallowpay_failing{tier="store"} or on () tier:tallowpay_failing{tier="ledger"}
          or on () tier:tallowpay_failing{tier="pricing"} or on () label_replace(vector(1), "tier", "gateway", "", "")
      # What callers ask of each tier. It is counted at the gateways, since a stall keeps calls from the tiers behind them.
      - record: tier:tallowpay_first_attempts:rate1m
        expr: >
          label_replace(tallowpay:organic_requests:rate1m, "tier", "gateway", "", "")
          or label_replace(tallowpay:organic_requests:rate1m, "tier", "pricing", "", "")
          or label_replace(sum(rate(tallowpay_edge_attempts_total{kind="first", flow=~"payment|account"}[1m])), "tier", "ledger", "", "")
          or label_replace(sum(rate(tallowpay_edge_attempts_total{kind="first", flow!="quote"}[1m])), "tier", "store", "", "")
      # The signal to scale on. It stands still under a ceiling, when first attempts may be retries in disguise.
      # While a tier fails or a gateway goes, callers wait or go uncounted, so it can only rise.
      - record: tier:tallowpay_demand:rate1m
        expr: >
          (tier:tallowpay_demand:rate1m and on () max_over_time(tallowpay_edge_ceiling[75s]) == 1)
          or ((tier:tallowpay_demand:rate1m unless tier:tallowpay_demand:rate1m < tier:tallowpay_first_attempts:rate1m)
            and on () (max_over_time(tier:tallowpay_failing[75s]) or changes(up{job="tallowpay", tier="gateway"}[75s]) > 0))
          or tier:tallowpay_first_attempts:rate1m

      # These follow the signals in one group, or each would be an evaluation late.
      # The window is the wait: 25 s of failure can fill it once, but not twice.
      - alert: PaymentsDown
        expr: >
          (sum(increase(tallowpay_http_responses_total{route=~"checkout|refund|capture|void_hold|fund|payout|top_up|close_key", code!~"401|429|5.."}[30s])) or vector(0))
          < 0.1 * (sum(increase(tallowpay_edge_attempts_total{flow="payment"}[30s])) > 5)
        for: 5s
        labels: {severity: page}
        annotations:
          summary: "Hardly any payment gets an answer. Look at the {{ range query \"tier:tallowpay_suspect\" }}{{ .Labels.tier }}{{ end }} tier first."
          runbook_url: docs/operations.md#paymentsdown
      # Anybody can send bad tokens, so paid checkouts must have fallen too.
      - alert: TokensRejected
        expr: >
          sum(increase(tallowpay_http_responses_total{route="checkout", code="401"}[30s])) > 5
          and sum(rate(tallowpay_http_responses_total{route="checkout", code="401"}[30s])) > tallowpay:paid_checkouts:rate30s
          and tallowpay:paid_checkouts:rate30s < 0.5 * avg_over_time(tallowpay:paid_checkouts:rate30s[1h])
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "Most checkouts get 401, and paid ones have fallen by over half."
          runbook_url: docs/operations.md#tokensrejected
      # For causes that nothing here counts, such as a dead balancer. It fires until a checkout is paid.
      - alert: CheckoutsStopped
        expr: >
          tallowpay:paid_checkouts:rate30s == 0
          and on () (min_over_time(tallowpay:paid_checkouts:rate30s[5m] offset 35s) > 0.5 or ALERTS{alertname="CheckoutsStopped"})
        for: 5s
        labels: {severity: page}
        annotations:
          summary: "Checkouts were being paid steadily, and now none is. Look at the {{ range query \"tier:tallowpay_suspect\" }}{{ .Labels.tier }}{{ end }} tier first."
          runbook_url: docs/operations.md#checkoutsstopped
      # After a blip, callers who waited take up to a minute to be let through.
      - alert: CheckoutsSlow
        expr: >
          1 - sum(rate(tallowpay_http_request_duration_seconds_bucket{route="checkout", le="1.0"}[30s]))
          / sum(rate(tallowpay_http_request_duration_seconds_count{route="checkout"}[30s])) > 0.05
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of checkouts take over a second."
          runbook_url: docs/operations.md#checkoutsslow
      - alert: PaymentsWaiting
        expr: max(tallowpay_edge_queue_wait_seconds{flow="payment"}) > 5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Payments wait {{ $value | humanizeDuration }} in a gateway's queue. Look at the {{ range query \"tier:tallowpay_suspect\" }}{{ .Labels.tier }}{{ end }} tier first."
          runbook_url: docs/operations.md#paymentswaiting
      - alert: PaymentsFailing
        expr: >
          sum(rate(tallowpay_edge_unanswered_total{flow="payment"}[30s]))
          / sum(rate(tallowpay_edge_attempts_total{flow="payment"}[30s])) > 0.05
        for: 90s
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of payment attempts are refused or unknown. Look at the {{ range query \"tier:tallowpay_suspect\" }}{{ .Labels.tier }}{{ end }} tier first."
          runbook_url: docs/operations.md#paymentsfailing

  # The budget is one failed payment attempt in 1,000. The short window keeps a past incident from alerting.
  - name: tallowpay-error-budget
    interval: 1m
    rules:
      - record: tallowpay:payment_attempts:rate5m
        expr: sum(rate(tallowpay_edge_attempts_total{flow="payment"}[5m]))
      - record: tallowpay:payment_failures:rate5m
        expr: sum(rate(tallowpay_edge_unanswered_total{flow="payment"}[5m])) or 0 * tallowpay:payment_attempts:rate5m
      # At this rate an hour spends 2% of a month's budget.
      - alert: ErrorBudgetBurningFast
        expr: >
          sum_over_time(tallowpay:payment_failures:rate5m[1h]) / sum_over_time(tallowpay:payment_attempts:rate5m[1h]) > 0.0144
          and tallowpay:payment_failures:rate5m / tallowpay:payment_attempts:rate5m > 0.0144
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the last hour's payment attempts failed, and it goes on."
          runbook_url: docs/operations.md#errorbudgetburningfast
      - alert: ErrorBudgetBurning
        expr: >
          sum_over_time(tallowpay:payment_failures:rate5m[1d]) / sum_over_time(tallowpay:payment_attempts:rate5m[1d]) > 0.001
          and sum_over_time(tallowpay:payment_failures:rate5m[1h]) / sum_over_time(tallowpay:payment_attempts:rate5m[1h]) > 0.001
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the last day's payment attempts failed, and it goes on."
          runbook_url: docs/operations.md#errorbudgetburning

  - name: tallowpay-alerts
    rules:
      - record: instance:tallowpay_drained
        expr: group by (instance, tier, group) (up{job="tallowpay"} and on (host) label_replace(tallowpay_host_drained == 1, "host", "$1", "name", "(.*)"))
      - record: instance:tallowpay_missed
        expr: group by (instance, tier, group) (up{job="tallowpay"} unless on (instance, tier, group) (tallowpay_node_ready == 1 or instance:tallowpay_drained))
      # Only gateways count payments, so PaymentsDown is silent without them.
      - alert: NoGateway
        expr: count(up{job="tallowpay"}) unless sum(tallowpay_node_ready{tier="gateway"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No gateway is ready."
          runbook_url: docs/operations.md#nogateway
      - alert: ShardWithoutLeader
        expr: max by (group) (up{job="tallowpay", tier="store", group!=""}) unless on (group) (tallowpay_store_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Store group {{ $labels.group }} has no leader."
          runbook_url: docs/operations.md#shardwithoutleader
      # It waits for longer than a restart takes, and for less than a repair, which may find no place.
      - alert: ShardOneFailureFromStopping
        expr: >
          sum by (group) (tallowpay_node_ready)
          <= floor(max by (group) (tallowpay_store_voters and tallowpay_store_leader == 1) / 2) + 1
          unless on (group) (instance:tallowpay_drained unless on (group) instance:tallowpay_missed)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Store group {{ $labels.group }} stops if one more replica fails or restarts."
          runbook_url: docs/operations.md#shardonefailurefromstopping
      # The long window passes over merges, which give their room back. The short one passes over a single step.
      - alert: StoreDiskFillingUp
        expr: >
          predict_linear(tallowpay_store_disk_free_bytes[1h], 12 * 3600) < 0
          and predict_linear(tallowpay_store_disk_free_bytes[10m], 12 * 3600) < 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 12 hours."
          runbook_url: docs/operations.md#storediskfillingup
      - alert: StoreDiskNearlyFull
        expr: tallowpay_store_disk_free_bytes < 2 * 1024 ^ 3
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanize1024 }}B left."
          runbook_url: docs/operations.md#storedisknearlyfull
      - alert: StoreDiskFailing
        expr: tallowpay_store_disk_failing == 1 or tallowpay_store_state_blocked == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
          runbook_url: docs/operations.md#storediskfailing
      - alert: BackupBehind
        expr: max by (group) (tallowpay_store_backup_lag_seconds) > 60
        labels: {severity: page}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }} of store group {{ $labels.group }}; its leader's log says why."
          runbook_url: docs/operations.md#backupbehind
      - alert: BackupDamaged
        expr: tallowpay_store_backup_damage_found_timestamp_seconds > 0 and time() - tallowpay_store_backup_damage_found_timestamp_seconds < 3600
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found a wrong or missing object in the archive; its log names it."
          runbook_url: docs/operations.md#backupdamaged
      # The value is the seconds that the disk lasts, if history goes on growing as it has.
      - alert: ArchiveBehind
        expr: >
          tallowpay_store_disk_free_bytes / clamp_min(deriv(tallowpay_store_archive_backlog_bytes[10m]), 1000)
          and min_over_time(tallowpay_store_archive_backlog_bytes[10m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "History stays on {{ $labels.instance }}, whose log says why. Its disk lasts {{ $value | humanizeDuration }}."
          runbook_url: docs/operations.md#archivebehind
      - alert: ArchiveUnreadable
        expr: increase(tallowpay_store_archive_operations_total{operation="read", result="failed"}[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} could not read old history from the archive; its log names the object."
          runbook_url: docs/operations.md#archiveunreadable
      - alert: StoreFolderProblem
        expr: tallowpay_store_folder_problem == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use its data folder; 'tallowpay status' says why."
          runbook_url: docs/operations.md#storefolderproblem
      - alert: StoreDamaged
        expr: tallowpay_store_damaged == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk, and is copying a peer's data."
          runbook_url: docs/operations.md#storedamaged
      - alert: ReplicaOutvoted
        expr: tallowpay_store_outvoted == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} had a state that differed from its group's, and keeps it in outvoted/."
          runbook_url: docs/operations.md#replicaoutvoted
      # Until the third replica has finished its scan, any difference is a dispute.
      - alert: ReplicasDisagree
        expr: max by (group) (tallowpay_store_disputed) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The replicas of store group {{ $labels.group }} differ, and no majority says which is right."
          runbook_url: docs/operations.md#replicasdisagree
      - alert: SettlementLagging
        expr: max by (group) (tallowpay_store_settlement_lag_seconds and on (instance) tallowpay_store_leader == 1) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Credits have waited {{ $value | humanizeDuration }} in the outbox of group {{ $labels.group }}."
          runbook_url: docs/operations.md#settlementlagging
      # No blip sets this, so it does not wait.
      - alert: HistoryLost
        expr: max by (group) (tallowpay_store_history_lost and on (instance) tallowpay_store_leader == 1) == 1
        labels: {severity: page}
        annotations:
          summary: "Store group {{ $labels.group }} lacks writes that it once had."
          runbook_url: docs/operations.md#historylost

      - alert: ControlGroupWithoutLeader
        expr: count(up{job="tallowpay", tier="control"}) unless sum(tallowpay_control_leader) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The control group has no leader, so nothing is repaired."
          runbook_url: docs/operations.md#controlgroupwithoutleader
      - alert: ControlGroupOneFailureFromStopping
        expr: >
          sum(tallowpay_node_ready{tier="control"})
          <= floor((count(up{job="tallowpay", tier="control"}) > 1) / 2) + 1
          unless on () (instance:tallowpay_drained{tier="control"} unless on (tier) instance:tallowpay_missed)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The control group has no ready member beyond a majority."
          runbook_url: docs/operations.md#controlgrouponefailurefromstopping
      - alert: NodeDown
        expr: up{job="tallowpay", spare="false"} == 0 unless on (instance) instance:tallowpay_drained
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook_url: docs/operations.md#nodedown
      - alert: HostStillDrained
        expr: max by (name) (tallowpay_host_drained) == 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.name }} has been drained for a day, and its replicas are not repaired."
          runbook_url: docs/operations.md#hoststilldrained
      - alert: GatewayUnfit
        expr: max by (reason) (tallowpay_gateways_unfit{reason=~"slow|stuck"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Callers are kept away from gateways that are {{ $labels.reason }}."
          runbook_url: docs/operations.md#gatewayunfit
      - alert: ReplicaBehind
        expr: tallowpay_store_rejoining == 1 or tallowpay_store_lag_entries > 10000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its group."
          runbook_url: docs/operations.md#replicabehind
      - alert: ReplicaVotedOut
        expr: >
          min by (group) (tallowpay_store_voters < tallowpay_store_seats and tallowpay_store_leader == 1)
          unless on (group) (instance:tallowpay_drained unless on (group) instance:tallowpay_missed)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Store group {{ $labels.group }} has only {{ $value }} voters."
          runbook_url: docs/operations.md#replicavotedout
      - alert: LeaderFlapping
        expr: max by (group) (changes(tallowpay_store_term[10m])) > 5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Store group {{ $labels.group }} keeps holding elections."
          runbook_url: docs/operations.md#leaderflapping
      - alert: RouteStalled
        expr: max by (to, shard) (tallowpay_route_stalled) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Calls to the {{ $labels.to }} tier for shard {{ $labels.shard }} do not complete."
          runbook_url: docs/operations.md#routestalled
      - alert: RetriesOverBudget
        expr: tier:tallowpay_amplification:ratio1m > 1.2 and on () tallowpay:organic_requests:rate1m > 20
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.tier }} tier gets {{ $value | humanize }} attempts for each first attempt."
          runbook_url: docs/operations.md#retriesoverbudget
      - alert: CatalogStale
        expr: tallowpay_catalog_age_seconds > 20
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot keep its copy of the catalog current."
          runbook_url: docs/operations.md#catalogstale
      - alert: CertificateExpiring
        expr: min by (certificate) (tallowpay_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate expires within 14 days, or has expired."
          runbook_url: docs/operations.md#certificateexpiring
      - alert: CertificateRefused
        expr: max by (host, certificate) (tallowpay_certificate_refused) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Host {{ $labels.host }} cannot use its new {{ $labels.certificate }} certificate; 'tallowpay status' says why."
          runbook_url: docs/operations.md#certificaterefused
