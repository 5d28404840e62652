#!/bin/bash
# ceiling.sh FERRY [FLAGS]: runs scenarios/hub-payments.toml with the hub's validator alone on the first four cores,
# and prints each window's figures. It needs Linux, jq and 20 cores. See journal/decoding-ahead.md.
set -euo pipefail
ferry=$1 report=$(mktemp)
shift
GOMAXPROCS=4 taskset -c "4-$(($(nproc) - 1))" "$ferry" bench scenarios/hub-payments.toml --json "$@" >"$report" &
bench=$!
until hub=$(pgrep -P "$bench" -f 'ledger hub-0.node0'); do
  kill -0 "$bench"
  sleep 0.1
done
taskset -a -p -c 0-3 "$hub" >/dev/null
wait "$bench"
jq -r '"violations \(.violations), unresolved \(.unresolved)", (.windows[] | "\(.name): refused \(.refused), " +
  "p99 \(.latency_ms.p99) ms, \(.outcomes_per_s | floor) outcomes/s")' "$report"
rm "$report"
