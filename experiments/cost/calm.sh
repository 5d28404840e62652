#!/bin/sh
# Runs only a scenario's calm start, with no faults, and prints its cost: calm.sh FERRY SCENARIO SEED SECONDS
set -eu
cut=$(mktemp --suffix .toml)
trap 'rm "$cut"' EXIT
sed -e '/^hot /d; /^windows /,$d' -e "s/^load_s .*/load_s = $4/" "$2" >"$cut"
echo "windows = [ { name = \"calm\", window_s = [14, $4] } ]" >>"$cut"
"$1" bench "$cut" --seed "$3" |
  grep -E '^ *(latency p|CPU a call|ledgers  |gateways  |relays  |cores busy|peak mem|less the|uploaded|disk written|refused|no violation)' |
  tr -s ' '
