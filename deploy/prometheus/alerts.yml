# Rules for one member's processes, scraped by the job "ferry" with a "process" label. The times suit
# blocks of a few seconds at most. `ferry doctor` names the cause of each; docs/on-call/runbook.md has the cure.
groups:
  - name: ferry
    rules:
      - alert: FerryProcessDown
        expr: up{job="ferry"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} does not answer. Its log ends with the reason."

      # Each node counts all of its ledger's calls. A series begins with its first call, and again when its node
      # restarts. So one counts whole if it has fallen, or if a scrape that succeeded lacked it. `increase` would miss
      # the first calls, and count some that were never made.
      - record: ledger:peer_calls:5m
        expr: >-
          max by (ledger, peer, direction, verdict, reason) (
          ferry_peer_calls_total and (
            resets(ferry_peer_calls_total[5m]) > 0
            or count_over_time(ferry_peer_calls_total[5m]) < on (job, instance) group_left sum_over_time(up[5m]))
          or ferry_peer_calls_total - min_over_time(ferry_peer_calls_total[5m]))

      # A restart that shows in one bucket holds for all.
      - record: ledger:peer_call_seconds_bucket:5m
        expr: >-
          max by (ledger, peer, le) (
          ferry_peer_call_seconds_bucket and ignoring (le) (
            resets(ferry_peer_call_seconds_bucket[5m]) > 0
            or count_over_time(ferry_peer_call_seconds_bucket[5m]) < on (job, instance) group_left sum_over_time(up[5m]))
          or ferry_peer_call_seconds_bucket - min_over_time(ferry_peer_call_seconds_bucket[5m]))

      # For a target of 10 s, put 10 in the place of the 5 in le.
      - alert: FerryCallsLate
        expr: >-
          ledger:peer_call_seconds_bucket:5m{le="+Inf"} - ignoring (le) ledger:peer_call_seconds_bucket:5m{le=~"5(.0)?"}
          > ignoring (le) clamp_min(ledger:peer_call_seconds_bucket:5m{le="+Inf"} / 1000, 2)
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} calls from {{ $labels.ledger }} to {{ $labels.peer }} took over 5 s in five minutes."

      - alert: FerryCallsRolledBack
        expr: >-
          sum by (ledger, peer, direction) (ledger:peer_calls:5m{verdict="rolled_back", reason!="cancelled"})
          > clamp_min(sum by (ledger, peer, direction) (ledger:peer_calls:5m) / 2, 9)
        labels: { severity: page }
        annotations:
          summary: "Most calls of {{ $labels.ledger }} with {{ $labels.peer }} ({{ $labels.direction }}) are rolled back."

      # An idle CometBFT ledger rests for ten minutes, and a simulated one with empty_blocks = false for ever.
      - alert: FerryLedgerHalted
        expr: >-
          changes(ferry_ledger_height[1m]) == 0 and
          (ferry_ledger_mempool_transactions > 0 or ferry_ledger_block_overdue == 1 or ferry_ledger_tolerated_failures < 0)
          or changes(ferry_ledger_height[12m]) == 0 and ferry_ledger_height offset 12m unless ferry_sim_rests == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} has finalized no block for two minutes or more, though one is due."

      - alert: FerryHandlerStuck
        expr: ferry_ledger_stuck_handler == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A handler has not returned on {{ $labels.process }}, and holds up its pair or its ledger."

      - alert: FerryNodeNotServing
        expr: ferry_ledger_serving == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} is still catching up, or is cut off from its validators."

      - alert: FerryRedundancyLost
        expr: ferry_comet_signing_validators < ferry_comet_validators
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} sees a validator that does not sign. Restart no other until it does."

      - alert: FerryOneFailureFromHalt
        expr: ferry_ledger_tolerated_failures == 0 and ferry_comet_signing_validators < ferry_comet_validators
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} sees so few validators sign that one more failure halts its ledger."

      - alert: FerryDoubleSigner
        expr: increase(ferry_comet_double_signatures_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} has seen one validator key sign two conflicting votes."

      - alert: FerryDiskFilling
        expr: >
          predict_linear(ferry_ledger_disk_free_bytes[6h], 2 * 86400) < ferry_ledger_disk_reserve_bytes
          or ferry_ledger_disk_free_bytes < 4 * ferry_ledger_disk_reserve_bytes
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.process }} is filling, and it will soon refuse new calls."

      - alert: FerryDiskLow
        expr: ferry_ledger_disk_free_bytes < ferry_ledger_disk_reserve_bytes
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.process }} is nearly full, and its blocks refuse new calls."

      - alert: FerryCallsBlocked
        expr: ferry_ledger_troubles{kind=~"blocked_adapter|expired_trust_root"} > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} reports {{ $labels.kind }}, which has stopped calls."

      - alert: FerryRunningOut
        expr: ferry_ledger_troubles{kind=~"low_funds|expiring_trust_root|outdated_node|outvoted_node"} > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} reports {{ $labels.kind }}, which will soon stop calls."

      - alert: FerryHistoryAtRisk
        expr: ferry_ledger_troubles{kind=~"few_copies|lost_block|unversioned_archive|waiting_archive|retired_key"} > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} reports {{ $labels.kind }}. Run `ferry doctor` before you replace any disk."

      - alert: FerryPeerFrozen
        expr: ferry_ledger_peer_frozen == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} has frozen {{ $labels.peer }}."

      - alert: FerryPeerSuspended
        expr: ferry_ledger_peer_suspended == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} has suspended {{ $labels.peer }}, and refuses every call to and from it."

      # Segments also stay unacked on a quiet route, so the age counts only while an answer is due.
      - alert: FerryRouteUnanswered
        expr: >-
          ferry_ledger_oldest_unacked_seconds > 60 and (ferry_ledger_unsettled_calls > 0 or ferry_ledger_unacked_ending == 1)
          or ferry_ledger_past_deadline_seconds > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Calls from {{ $labels.process }} to {{ $labels.peer }} get no answer: lost relays, a partition or a stall."

      # The stall limit, 30 s by default, ends each hold. So holds that are often long count as well.
      - alert: FerryPairStalled
        expr: avg_over_time(ferry_ledger_oldest_held_seconds[2m]) > 10
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "Calls wait at the head of a pair on {{ $labels.process }}: a worker is down, or a contract is not ready."

      - alert: FerryHandlerFailing
        expr: ferry_ledger_failing_handlers > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A callback or rollback handler on {{ $labels.process }} keeps failing, and will not time out."

      - alert: FerryCallsOverdue
        expr: ferry_ledger_overdue_calls > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Calls from {{ $labels.peer }} stay pending on {{ $labels.process }}, since Abandon, Commit or Abort fails."

      - alert: FerryDealsInDoubt
        expr: ferry_ledger_legs_in_doubt > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Deals between {{ $labels.process }} and {{ $labels.peer }} are open past their deadlines."

      # A service is refused at 524,288 calls under the default terms.
      - alert: FerryRouteFilling
        expr: ferry_ledger_window_calls > 250000
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} has {{ $value }} unsettled calls to {{ $labels.peer }}."

      - alert: FerryBlocksFull
        expr: rate(ferry_ledger_steps_total[5m]) / deriv(ferry_ledger_height[5m]) > 0.8 * ferry_ledger_block_steps_limit
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The blocks of {{ $labels.process }} are over 80% full, so a backlog would clear slowly."

      - alert: FerryGatewayCutOff
        expr: ferry_gateway_ledger_unreachable == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.process }} cannot reach its ledger, and refuses calls."

      - alert: FerryCertificateExpiring
        expr: ferry_gateway_certificate_expiring == 1
        labels: { severity: ticket }
        annotations:
          summary: "The certificate that {{ $labels.process }} serves to browsers is near or past its end."

      - alert: FerryGatewayFilling
        expr: ferry_gateway_held_calls / ferry_gateway_held_calls_limit > 0.4 or ferry_gateway_held_bytes / ferry_gateway_held_bytes_limit > 0.4 or ferry_gateway_throttle_calls > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} takes calls faster than its ledger saves them."

      - alert: FerryArchiveBehind
        expr: ferry_history_unarchived_blocks > 1000
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} cannot move blocks to its archive, so its disk is filling. Its log says why."

      - alert: FerryRelayCutOff
        expr: ferry_relay_ledger_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} cannot reach ledger {{ $labels.ledger }}, or is not registered there."

      - alert: FerryRelayCannotVerify
        expr: increase(ferry_relay_deliveries_total{result=~"unverified|invalid"}[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.process }} keeps getting deliveries that fail verification. Its log names the route."
