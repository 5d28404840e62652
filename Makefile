# The Cosmos SDK has a module of its own, so that nobody else builds it.
MODULES := . cosmos
LINT    := $(CURDIR)/bin/golangci-lint
NODE    := examples/typescript/node_modules
# These are the packages whose goroutines share the most.
CONCURRENT := ./client/... ./internal/engine/... ./internal/host/... ./internal/relay/... ./internal/storage/... \
	./internal/transport/...
# On two cores with nothing compiled yet, the slowest packages come near Go's default of ten minutes.
TIMEOUT := -timeout 30m
# Many packages run several networks of real processes at once, so each is given four cores.
AT_ONCE := -p $(shell cores=$$(getconf _NPROCESSORS_ONLN); echo $$((cores < 8 ? 2 : cores / 4)))
TIERED  := $(shell sed -n 's|^\["\(.*\)"\]$$|./\1|p' internal/testkit/tier/tiers.toml)

.PHONY: verify test test-quick test-long test-cosmos race dist

# verify checks formatting, line width, the direction of imports, types, and that generated code is current.
verify: $(LINT) $(NODE)
	for module in $(MODULES); do (cd $$module && go mod tidy -diff && $(LINT) run ./...) || exit 1; done
	$(NODE)/.bin/buf lint
	fresh=$$(mktemp -d) && $(NODE)/.bin/buf generate -o $$fresh && diff -r api $$fresh/api && rm -r $$fresh
	$(NODE)/.bin/tsc -p tools
	mypy --strict --cache-dir=/dev/null experiments/*/*.py examples/python/*.py

test: test-quick test-long test-cosmos

# This is the README's command, exactly.
test-quick: $(NODE)
	go test ./...

# The census fails if a test fails, or is in neither tier. One package has a test that needs a build without cgo.
test-long: $(NODE)
	{ go test -json -tags long $(TIMEOUT) $(AT_ONCE) $(TIERED); CGO_ENABLED=0 go test -json ./internal/transport/wake; } \
		| go run ./internal/testkit/tier/census

test-cosmos:
	go -C cosmos test $(TIMEOUT) $(AT_ONCE) ./...

race:
	go test -race $(TIMEOUT) $(AT_ONCE) $(CONCURRENT)

dist:
	deploy/package

$(LINT): tools/go.mod
	go -C tools build -o $@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

$(NODE): examples/typescript/package-lock.json
	cd examples/typescript && npm ci --no-audit --no-fund && npm run build
	touch $@
