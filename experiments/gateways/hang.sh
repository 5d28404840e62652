#!/bin/bash
# hang.sh FERRY SCENARIO REPORT SEED runs a bench. It pauses every ledger's first gateway for 6 s, and later every second.
"$1" bench "$2" --seed "$4" > "$3" 2>&1 &
bench=$!
until sleep 0.1; grep -q 'offering the load' "$3"; do
	kill -0 $bench || exit
done
for gateway in 0 1; do
	sleep $((gateway ? 8 : 12)).$((RANDOM % 10))
	paused=$(pgrep -P $bench -f "gateway$gateway")
	kill -STOP $paused
	sleep 6
	kill -CONT $paused
done
wait $bench
