#!/bin/bash
# cost.sh FERRY MEMBERS: what a member with ten peers costs among so many listed members, on Linux.
# Member m0000 and its ten peers run, and the others are down. Each peer calls m0000 and is called by it every 2 s.
# It listens on ports from 2000 up. See journal/many-members.md.
set -eu
ferry=$(realpath "$1") members=$2 settle=${SETTLE:-45} window=${WINDOW:-30}
work=$(mktemp -d) && cd "$work"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

for i in $(seq 0 $((members - 1))); do
	printf 'm%04d --dir %s --base-port %d\n' "$i" "$([ "$i" -le 10 ] && echo net || echo down)" $((2000 + 10 * i))
done | xargs -L 1 -P 8 "$ferry" member init --engine comet --block-ms 1000 >/dev/null
"$ferry" member assemble --dir net net/*.member.toml down/*.member.toml >/dev/null
"$ferry" up --dir net >up.log 2>&1 &
up=$!
until "$ferry" call --dir net m0000/echo m0010/echo hello >/dev/null 2>&1; do sleep 1; done
# A founder goes on asking members that are down for later blocks. A warm start ends that, as their answers would.
for node in 0 1 2 3; do
	kill "$(pgrep -P "$up" -f " ledger m0000[.]node$node")"
	sleep 6
done
for peer in $(seq -f m%04g 10); do
	while sleep 2; do
		"$ferry" call --dir net --detach m0000/echo "$peer/echo" hello
		"$ferry" call --dir net --detach "$peer/echo" m0000/echo hello
	done >/dev/null &
done
sleep "$settle"

# use prints a role's CPU in ms, its private and resident memory in MB, and its sockets.
use() {
	for pid in $(pgrep -P "$up" -f " $1 m0000[.]"); do
		echo "$(awk '{ns += $1} END {print ns / 1e6}' /proc/"$pid"/task/*/schedstat)" \
			"$(awk '/^RssAnon|^VmRSS/ {kB[$1] = $2} END {print kB["RssAnon:"] / 1e3, kB["VmRSS:"] / 1e3}' \
				/proc/"$pid"/status)" "$(find /proc/"$pid"/fd -lname 'socket:*' 2>/dev/null | wc -l)"
	done | awk '{for (i = 1; i <= 4; i++) sum[i] += $i} END {print sum[1], sum[2], sum[3], sum[4]}'
}
roles="ledger gateway relay"
for role in $roles; do use "$role" >"$role.before"; done
sleep "$window"
for role in $roles; do echo "$role $(use "$role") $(cat "$role.before")"; done | awk -v s="$window" -v n="$members" '
	function show(name, cpu, private, resident, sockets) {
		printf "%d %s: %.1f ms/s, %d MB private, %d MB resident, %d sockets\n", n, name, cpu, private, resident, sockets
	}
	{ show($1, ($2 - $6) / s, $3, $4, $5); cpu += ($2 - $6) / s; private += $3; resident += $4; sockets += $5 }
	END { show("member", cpu, private, resident, sockets) }'
${THEN:-}

TIMEFORMAT=%R
read -r address fingerprint < <("$ferry" member list --dir net m0000 | awk 'END {print $(NF - 1), $NF}')
for try in 1 2 3; do
	echo "seconds for join $({ time "$ferry" member join new "$address" "$fingerprint" --dir "new$try" --base-port 1500 >/dev/null; } 2>&1)," \
		"status $({ time "$ferry" status --dir net >/dev/null 2>&1; } 2>&1)," \
		"doctor $({ time "$ferry" doctor --dir net >/dev/null 2>&1; } 2>&1)"
done
