#!/usr/bin/env bash
# Runs a small network with a released binary, stops it in the middle of its work, and packs its directory
# together with what its gateways answered. The keys in the archive are made here and guard nothing.
#
# Usage: make.sh FERRY RULES sim|comet ARCHIVE.tar.xz
# FERRY is a release's build of examples/trade/ferry-trade, and RULES is the newest version of the rules that it has.
# It needs curl, jq, tar and xz, and takes up to five minutes.
set -euo pipefail
ferry=$1 rules=$2 engine=$3 archive=$(realpath "$4")
FERRY_DIR=$(mktemp -d)
export FERRY_DIR
cd "$FERRY_DIR"
declare -A pids
trap 'kill -KILL $(jobs -pr) 2>/dev/null || true; rm -rf "$FERRY_DIR"' EXIT

start() {
	"$ferry" "$@" >>"logs/$2.log" 2>&1 &
	pids[$2]=$!
}

# stop SIGNAL NAME...
stop() {
	local signal=$1 name
	shift
	for name; do kill "-$signal" "${pids[$name]}"; done
	for name; do
		wait "${pids[$name]}" 2>/dev/null || true
		unset "pids[$name]"
	done
}

# rpc LEDGER METHOD JSON
rpc() {
	local address
	address=$(sed -n "s/.*'$1.gateway0', address = '\([^']*\)'.*/\1/p" network.toml)
	curl --silent --show-error --fail-with-body --cacert "certs/$1.gateway0.pem" --json "$3" \
		--header "Authorization: Bearer $(cat "keys/ledgers/$1/tokens/app.token")" "https://$address/ferry.v1.GatewayService/$2"
}

# await TEXT COMMAND... runs the command until it prints the text.
await() {
	local text=$1
	shift
	for _ in $(seq 150); do
		if [[ $("$@" 2>&1) == *"$text"* ]]; then return; fi
		sleep 0.2
	done
	echo "$* never printed $text" >&2
	return 1
}

# call KEY FROM TO PAYLOAD [FLAG...] saves a call with the longest timeout, and notes how to send it again.
call() {
	local key=$1
	shift
	"$ferry" call "$@" --key "$key" --timeout 168h --detach >/dev/null
	jq --null-input --compact-output --arg key "$key" --arg from "$1" --arg payload "$3" '$ARGS.named' >>sent.jsonl
}

settle() {
	call "$@"
	await STAGE_SETTLED lookup "$2" "$1"
}

lookup() { rpc "${1%/*}" Lookup '{"service": "'"$1"'", "key": "'"$2"'"}'; }

payment() { echo '{"shipment":"'"$1"'","buyer":"ann","seller":"bob","amount":'"$2"'}'; }

# ballot CALLER LANE VOTE
ballot() {
	rpc carrier Vote '{"ballots": [{"pair": {"from": "'"$1"'", "to": "carrier/desk", "lane": '"$2"'}, "votes": ['"$3"']}]}' >/dev/null
}

# vote LANE INDEX executes a call to the worker.
vote() { ballot bank/echo "$1" '{"index": '"$2"', "text": "stamped"}'; }

# await_span returns once bank's archive has every block that bank has made so far. A span has 64 blocks.
await_span() {
	local height
	height=$(rpc bank Info '{}' | jq --raw-output .height)
	until (($(find archive -path 'archive/bank/*.manifest' -printf '%.12f\n' | sort --unique | wc --lines) * 64 >= height)); do
		sleep 0.5
	done
}

member() { "$ferry" member init "$@" --engine "$engine" --block-ms 400 >/dev/null; }
member bank --relays 1 --service payments=bank
member carrier --relays 0 --service cargo=carrier --service desk=worker
member port --relays 0 --validators 1 --service gate=echo
sed -i 's/^payload_bytes = .*/payload_bytes = 262000/' bank.member.toml
"$ferry" member assemble ./*.member.toml >/dev/null
mkdir logs proofs archive
if ((rules >= 2)); then sed -i "s/^\[\[ledgers\]\]$/&\narchive = 'archive'/" network.toml; fi
if ((rules == 4)); then sed -i 's/^\[\[ledgers\]\]$/&\narchive_versioned = true/' network.toml; fi
if ((rules >= 5)) && [[ $engine == comet ]]; then
	sed -i '/^empty_blocks/d; s/^\[\[ledgers\]\]$/&\nempty_blocks = true/' network.toml
	sed -i "/^\[\[ledgers\]\]$/,/^name = /s/^name = 'carrier'$/&\noff_site = true/" network.toml
fi
# port founds its ledger on a file that has bank accept more than it does.
sed 's/^payload_bytes = .*/payload_bytes = 262144/' network.toml >mistaken.toml
start ledger port.node0 --network mistaken.toml
await gate "$ferry" admin show port
stop TERM port.node0
for node in $(grep -o '[a-z]*\.node[0-9]' network.toml); do start ledger "$node"; done
for ledger in bank carrier port; do start gateway "$ledger.gateway0"; done
start relay bank.relay-0
for ledger in bank carrier port; do await height rpc "$ledger" Info '{}'; done
for service in cargo desk; do
	"$ferry" admin caller add "carrier/$service" "*"
	"$ferry" admin service set "carrier/$service" --stall-limit 168h
done

echo "Settled calls, on both sides of a rotation."
settle clear-1 port/gate carrier/cargo s1
settle paid bank/payments carrier/cargo "$(payment s1 100)"
settle refused bank/payments carrier/cargo "$(payment s1 50)"
"$ferry" withdraw bank/echo withdrawn >/dev/null
"$ferry" proof bank/payments paid --out proofs/paid.json
if ((rules >= 2)); then await_span; fi
"$ferry" admin rotate bank --replace 1
settle echoed bank/echo carrier/echo hello --lane 3
"$ferry" proof bank/echo echoed --out proofs/echoed.json

if ((rules >= 2)) || [[ $engine == sim ]]; then
	echo "Enough bytes for a checkpoint, so that the state is partly in tables and partly in the log."
	head -c 250000 /dev/zero >filler
	for batch in $(seq 11); do
		fillers=()
		for n in $(seq 10); do
			"$ferry" call bank/echo port/nobody --payload-file filler --key "filler-$batch-$n" --detach >/dev/null &
			fillers+=($!)
		done
		wait "${fillers[@]}"
	done
	rm filler
	await .sst find data/bank.node0
fi

if ((rules >= 2)); then await_span; fi
if ((rules >= 2)) && [[ $engine == comet ]]; then
	echo "New disks for bank, which leave the blocks so far to the archive."
	for node in bank.node{0..3}; do
		stop TERM "$node"
		rm --recursive "data/$node"
		start ledger "$node"
		sleep 8
	done
	# Each has the blocks from before its copy in one file, which it deletes once they have all been archived for a while.
	# From rules 5 on, nodes leave nothing to a directory.
	while ((rules < 5)) && compgen -G 'data/bank.node?/ledger/history' >/dev/null; do sleep 1; done
fi

echo "Open calls: one that a contract holds, and a worker's, with a vote that waits behind an unanswered call."
call held bank/payments carrier/cargo "$(payment s2 200)"
for n in 1 2 3; do call "desk-$n" bank/echo carrier/desk "form $n"; done
call decided bank/echo carrier/desk "form 4" --lane 1
await '"received":"1"' rpc carrier Pairs '{"pairs": [{"from": "bank/echo", "to": "carrier/desk", "lane": 1}]}'
vote 0 1
vote 0 3
await STAGE_SETTLED lookup bank/echo desk-1

if ((rules >= 5)); then
	echo "A long call that the worker has deferred, and a deal of which one leg has prepared."
	"$ferry" call port/echo carrier/desk "form 6" --lane 5 --long --key deferred --timeout 168h --detach >/dev/null
	await '"received":"1"' rpc carrier Pairs '{"pairs": [{"from": "port/echo", "to": "carrier/desk", "lane": 5}]}'
	ballot port/echo 5 '{"index": 1, "defer": true}'
	await port/echo "$ferry" pending carrier/desk
	"$ferry" deal port/echo bank/echo half carrier/desk "form 7" --lane 6 --key deal --timeout 168h --detach >/dev/null
	await port/echo "$ferry" pending bank/echo
fi

echo "A frozen peer: port sends more than bank accepts."
head -c 262144 /dev/zero | "$ferry" call port/echo bank/echo --payload-file - --key oversized --timeout 168h --detach >/dev/null
await "frozen route" "$ferry" doctor

echo "In flight: a receipt, calls and a cancel."
stop KILL bank.relay-0
vote 1 1
call sealed bank/echo carrier/echo "on its way" --lane 3
call cancelled bank/echo carrier/desk "form 5" --lane 2
"$ferry" cancel bank/echo cancelled >/dev/null

for ledger in bank carrier port; do "$ferry" admin show "$ledger" --json >"$ledger.registry.json"; done
rpc carrier Pairs '{"pairs": [{"from": "bank/payments", "to": "carrier/cargo"}, {"from": "bank/echo", "to": "carrier/desk"},
	{"from": "bank/echo", "to": "carrier/desk", "lane": 1}, {"from": "bank/echo", "to": "carrier/echo", "lane": 3}]}' >carrier.pairs.json
rpc bank Pairs '{"pairs": [{"from": "bank/payments", "to": "carrier/cargo"}, {"from": "bank/echo", "to": "carrier/desk"},
	{"from": "bank/echo", "to": "carrier/desk", "lane": 1}, {"from": "bank/echo", "to": "carrier/echo", "lane": 3}]}' >bank.pairs.json
jq --raw-output '.from + " " + .key' sent.jsonl | while read -r from key; do
	lookup "$from" "$key" | jq --compact-output .call
done >records.jsonl

echo "The stop. The last call is saved in the last block, which on CometBFT one validator of bank does not get."
call next-to-last bank/echo carrier/echo before --lane 4 &
first=$!
sleep 0.4
call last bank/echo carrier/echo after --lane 4 &
second=$!
wait "$first"
if [[ $engine == comet ]]; then
	sleep 0.1
	stop KILL bank.node3
fi
wait "$second"
for key in next-to-last last; do lookup bank/echo "$key" | jq --compact-output .call; done >>records.jsonl
mapfile -t crashed < <(printf '%s\n' "${!pids[@]}" | grep ^bank)
stop KILL "${crashed[@]}"
stop TERM "${!pids[@]}"

if ((rules == 1)) && [[ $engine == comet ]]; then
	# The file has eight bytes for each block.
	heights=$(stat --format %s data/bank.node*/ledger/offsets | awk '{printf "%d ", $1 / 8}')
	last=$(tail -1 records.jsonl | jq --raw-output .savedHeight)
	if [[ $heights != "$last $last $last $((last - 1)) " ]]; then
		echo "bank's validators stopped at ${heights}with the last call in block $last: run this again" >&2
		exit 1
	fi
fi
# The copies of the fillers' blocks are sealed, and would take 100 MB.
rm --recursive --force archive/{bank,port}.recovery
tar --create --xz --file "$archive" --owner 0 --group 0 network.toml certs keys data archive proofs ./*.json ./*.jsonl
