# promtool test rules alerts_test.yml
rule_files:
  - alerts.yml

tests:
  - name: a burst of rollbacks pages once for a ledger, though its series begins with it, and then clears
    interval: 1m
    input_series:
      - { series: up, values: 1x20 }
      - series: 'ferry_peer_calls_total{process="port.node0",ledger="port",peer="bank",direction="out",verdict="rolled_back",reason="refused"}'
        values: _x9 300x10
      - series: 'ferry_peer_calls_total{process="port.node1",ledger="port",peer="bank",direction="out",verdict="rolled_back",reason="refused"}'
        values: _x9 300x10
      - series: 'ferry_peer_calls_total{process="port.node0",ledger="port",peer="busy",direction="out",verdict="rolled_back",reason="refused"}'
        values: 0+30x20
      - series: 'ferry_peer_calls_total{process="port.node0",ledger="port",peer="busy",direction="out",verdict="executed",reason="none"}'
        values: 0+70x20
    alert_rule_test:
      - eval_time: 11m
        alertname: FerryCallsRolledBack
        exp_alerts:
          - exp_labels: { severity: page, ledger: port, peer: bank, direction: out }
            exp_annotations: { summary: "Most calls of port with bank (out) are rolled back." }
      - { eval_time: 18m, alertname: FerryCallsRolledBack, exp_alerts: [] }

  - name: only the peer with more than one late call in a thousand misses its target
    interval: 1m
    input_series:
      - { series: 'ferry_peer_call_seconds_bucket{ledger="port",peer="slow",le="5"}', values: 0+998x10 }
      - { series: 'ferry_peer_call_seconds_bucket{ledger="port",peer="slow",le="+Inf"}', values: 0+1000x10 }
      - { series: 'ferry_peer_call_seconds_bucket{ledger="port",peer="fine",le="5"}', values: 0+9999x10 }
      - { series: 'ferry_peer_call_seconds_bucket{ledger="port",peer="fine",le="+Inf"}', values: 0+10000x10 }
    alert_rule_test:
      - eval_time: 10m
        alertname: FerryCallsLate
        exp_alerts:
          - exp_labels: { severity: page, ledger: port, peer: slow }
            exp_annotations: { summary: "10 calls from port to slow took over 5 s in five minutes." }

  - name: an old segment alone is a quiet route, but with open calls it is an unanswered one
    interval: 1m
    input_series:
      - { series: 'ferry_ledger_oldest_unacked_seconds{process="port.node0",peer="quiet"}', values: 0+60x5 }
      - { series: 'ferry_ledger_unsettled_calls{process="port.node0",peer="quiet"}', values: 0 0 0 1 0 1 }
      - { series: 'ferry_ledger_oldest_unacked_seconds{process="port.node0",peer="cut"}', values: 0+60x5 }
      - { series: 'ferry_ledger_unsettled_calls{process="port.node0",peer="cut"}', values: 1+1x5 }
    alert_rule_test:
      - eval_time: 5m
        alertname: FerryRouteUnanswered
        exp_alerts:
          - exp_labels: { severity: page, process: port.node0, peer: cut }
            exp_annotations:
              summary: "Calls from port.node0 to cut get no answer: lost relays, a partition or a stall."

  - name: only the ledger whose height stands is halted, and only the one with full blocks is full
    interval: 15s
    input_series:
      - { series: 'ferry_ledger_height{process="halted"}', values: 7+0x80 }
      - { series: 'ferry_ledger_steps_total{process="halted"}', values: 9+0x80 }
      - { series: 'ferry_ledger_block_steps_limit{process="halted"}', values: 100+0x80 }
      - { series: 'ferry_ledger_mempool_transactions{process="halted"}', values: 1+0x80 }
      - { series: 'ferry_ledger_height{process="idle"}', values: 7+0x39 8+0x40 }
      - { series: 'ferry_ledger_mempool_transactions{process="idle"}', values: 0+0x80 }
      - { series: 'ferry_ledger_height{process="asleep"}', values: 7+0x80 }
      - { series: 'ferry_ledger_height{process="busy"}', values: 0+15x80 }
      - { series: 'ferry_ledger_steps_total{process="busy"}', values: 0+1400x80 }
      - { series: 'ferry_ledger_block_steps_limit{process="busy"}', values: 100+0x80 }
    alert_rule_test:
      - eval_time: 3m
        alertname: FerryLedgerHalted
        exp_alerts:
          - exp_labels: { severity: page, process: halted }
            exp_annotations:
              summary: halted has finalized no block for two minutes or more, though one is due.
      - eval_time: 19m
        alertname: FerryLedgerHalted
        exp_alerts:
          - exp_labels: { severity: page, process: halted }
            exp_annotations:
              summary: halted has finalized no block for two minutes or more, though one is due.
          - exp_labels: { severity: page, process: asleep }
            exp_annotations:
              summary: asleep has finalized no block for two minutes or more, though one is due.
      - eval_time: 19m
        alertname: FerryBlocksFull
        exp_alerts:
          - exp_labels: { severity: ticket, process: busy }
            exp_annotations:
              summary: The blocks of busy are over 80% full, so a backlog would clear slowly.

  - name: a dead worker is a stall although the stall limit keeps ending it, and a busy worker is none
    interval: 15s
    input_series:
      - { series: 'ferry_ledger_oldest_held_seconds{process="dead"}', values: 5 20 5 20 5 20 5 20 5 20 5 20 5 20 5 20 5 20 5 20 5 }
      - { series: 'ferry_ledger_oldest_held_seconds{process="busy"}', values: 2+0x20 }
    alert_rule_test:
      - eval_time: 5m
        alertname: FerryPairStalled
        exp_alerts:
          - exp_labels: { severity: ticket, process: dead }
            exp_annotations:
              summary: "Calls wait at the head of a pair on dead: a worker is down, or a contract is not ready."

  - name: a filling disk is reported long before it is low, and a steady one is not
    interval: 1m
    input_series:
      - { series: 'ferry_ledger_disk_free_bytes{process="filling"}', values: 100000-50x60 }
      - { series: 'ferry_ledger_disk_free_bytes{process="steady"}', values: 100000+0x60 }
      - { series: 'ferry_ledger_disk_reserve_bytes{process="filling"}', values: 1000+0x60 }
      - { series: 'ferry_ledger_disk_reserve_bytes{process="steady"}', values: 1000+0x60 }
    alert_rule_test:
      - eval_time: 45m
        alertname: FerryDiskFilling
        exp_alerts:
          - exp_labels: { severity: ticket, process: filling }
            exp_annotations:
              summary: The disk of filling is filling, and it will soon refuse new calls.
      - eval_time: 45m
        alertname: FerryDiskLow

  - name: low funds are a ticket, and an expired root is a page
    interval: 1m
    input_series:
      - { series: 'ferry_ledger_troubles{process="bank.node0",kind="low_funds"}', values: 1+0x15 }
      - { series: 'ferry_ledger_troubles{process="bank.node0",kind="blocked_adapter"}', values: 0+0x15 }
      - { series: 'ferry_ledger_troubles{process="port.node0",kind="expired_trust_root"}', values: 1+0x15 }
    alert_rule_test:
      - eval_time: 15m
        alertname: FerryRunningOut
        exp_alerts:
          - exp_labels: { severity: ticket, process: bank.node0, kind: low_funds }
            exp_annotations:
              summary: bank.node0 reports low_funds, which will soon stop calls.
      - eval_time: 15m
        alertname: FerryCallsBlocked
        exp_alerts:
          - exp_labels: { severity: page, process: port.node0, kind: expired_trust_root }
            exp_annotations:
              summary: port.node0 reports expired_trust_root, which has stopped calls.
