#!/bin/sh
# Times each feature through each interface, here and in another checkout, in turns: compare.sh CHECKOUT [RUNS]
# It prints the ratio of the medians, then the other checkout's runs, and then this one's. That one gains a folder.
set -eu
other=$(cd "$1" && pwd) runs=${2:-3} out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
cd "$(dirname "$0")/../.."
cp -r harness/interfaces "$other/harness/"
time_in() {
  go -C "$1" test ./harness/interfaces -run NONE -bench . -benchtime 1x
  go -C "$1" test ./internal/connect/postgres -run NONE -bench BothWays -benchtime 20000x
  go -C "$1" test ./internal/connect/webhook -run NONE -bench BothWays -benchtime 20000x
}
for _ in $(seq "$runs"); do
  time_in "$other" >>"$out/before"
  time_in . >>"$out/after"
done
python3 experiments/interfaces/table.py "$out/before" "$out/after"
