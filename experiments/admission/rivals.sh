#!/bin/sh
# Plays the gateway's model with the admission of each given commit, and prints a line for each trouble and seed.
# Run it from the root of a checkout.
set -eu
rival=internal/gateway/rival
trap 'rm -rf "$rival"' EXIT
for commit in "$@"; do
	rm -rf "$rival"
	mkdir "$rival"
	git archive "$commit:internal/gateway/submit" | tar -x -C "$rival"
	find "$rival" -name '*_test.go' ! -name queue_test.go -delete
	cp internal/gateway/submit/network_test.go internal/gateway/submit/troubles_test.go "$rival"
	go test "./$rival" -v -run 'TestNoCallIsRefusedThat|TestFewCallsAreSaved' | sed -n "s/.*go:[0-9]*: \(.*, seed\)/$commit \1/p" | sort
done
