#!/bin/bash
# floods.sh FERRY SEED SCENARIO...: runs the scenarios at once, each on four cores of its own, and prints each window.
set -eu
ferry=$1 seed=$2 out=$(mktemp -d) core=0
shift 2
for scenario; do
  taskset -c $core-$((core + 3)) "$ferry" bench "$scenario" --seed "$seed" --json >"$out/$(basename "$scenario")" 2>/dev/null &
  core=$((core + 4))
done
wait
python3 - "$out"/* <<'END'
import json, sys
for path in sys.argv[1:]:
    r = json.load(open(path))
    print(r["name"], "seed", r["seed"], {k: r[k] for k in ("saved", "refused", "expired", "stalled", "violations")})
    for w in r["windows"]:
        print(f"  {w['name']}: saved {w['saved']}, refused {w['refused']}, {w['outcomes_per_s']:.0f}/s,",
              f"p99 excess {w['heard_excess_ms']['p99']} ms")
END
rm -r "$out"
