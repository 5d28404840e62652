#!/bin/sh
# Calls bank/echo from port/echo with nothing but curl.
# Usage: call.sh DIR ADDRESS KEY, where DIR is the network's directory and ADDRESS is port's gateway.
set -eu
dir=$1 address=$2 key=$3

case $key in
*[!A-Za-z0-9._-]*) echo "this script takes keys of letters, digits, '.', '_' and '-'" >&2; exit 2 ;;
esac

# The token goes in on standard input, where other users' `ps` does not show it.
# Every request is safe to repeat, so curl does that after a timeout, its own or a proxy's.
rpc() {
	printf 'Authorization: Bearer %s\n' "$(cat "$dir/keys/ledgers/port/tokens/app.token")" |
		curl --silent --show-error --fail-with-body --max-time 50 --retry 10 \
			--cacert "$dir/certs/port.gateway0.pem" \
			--write-out '\n' --header @- --json "$2" "https://$address/ferry.v1.GatewayService/$1"
}

call='{"from": "echo", "to": "bank/echo", "key": "'$key'", "json": {"container": "MSKU-305", "tonnes": 21.5}}'

echo '# Call, and wait for the outcome.'
rpc Call '{"call": '"$call"', "wait": true}'

echo '# Send it again, as after a lost answer. It is not saved twice.'
rpc Call '{"call": '"$call"'}'

echo '# Look it up by its key.'
rpc Lookup '{"service": "echo", "key": "'"$key"'", "encoding": "ENCODING_JSON"}'

echo '# Other content under the same key is refused.'
if rpc Call '{"call": {"from": "echo", "to": "bank/echo", "key": "'"$key"'", "text": "something else"}}'; then
	exit 1
fi
