version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, lll, misspell, nilerr, revive, unconvert, unparam, wastedassign]
  settings:
    lll: { line-length: 120, tab-width: 4 }
    # For the packages named decide alone.
    forbidigo:
      forbid:
        - { pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: "take the time as an argument" }
        - { pattern: '^fmt\.F?[Pp]rint', msg: "return an effect" }
    # Imports point one way, as docs/internals/architecture.md describes. Each rule lists what a layer may take
    # from this module. Tests, and packages whose names end in "test", may import anything.
    depguard:
      rules:
        wire:
          list-mode: lax
          files: ["${base-path}/internal/wire/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/chain/cosmos
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
        broker:
          list-mode: lax
          files: ["${base-path}/broker/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
        chain:
          list-mode: lax
          files: ["${base-path}/chain/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/broker
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
        network:
          list-mode: lax
          files: ["${base-path}/internal/network/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
        transport:
          list-mode: lax
          files: ["${base-path}/internal/transport/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
        storage:
          list-mode: lax
          files: ["${base-path}/internal/storage/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
            - tidewater.example/ferry/internal/storage
        host:
          list-mode: lax
          files: ["${base-path}/internal/host/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/broker
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
            - tidewater.example/ferry/internal/storage
            - tidewater.example/ferry/internal/host
        wasm:
          list-mode: lax
          files: ["${base-path}/internal/wasm/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/wasm
        engine:
          list-mode: lax
          files: ["${base-path}/internal/engine/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/broker
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
            - tidewater.example/ferry/internal/storage
            - tidewater.example/ferry/internal/host
            - tidewater.example/ferry/internal/wasm$
            - tidewater.example/ferry/internal/engine
        decide:
          list-mode: strict
          files: ["**/decide/*.go", "!$test"]
          allow: [cmp$, fmt$, math$, slices$, strings$, time$, tidewater.example/ferry/internal/wire]
        bft:
          list-mode: lax
          files: ["${base-path}/internal/engine/**", "!**/bft/*.go", "!$test"]
          deny: [{ pkg: "github.com/cometbft/", desc: "the engine meets CometBFT only in package bft" }]
        adapter:
          list-mode: lax
          files: ["${base-path}/internal/adapter/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/broker
            - tidewater.example/ferry/chain
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
            - tidewater.example/ferry/internal/storage
            - tidewater.example/ferry/internal/host
        relay:
          list-mode: lax
          files: ["${base-path}/internal/relay/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
            - tidewater.example/ferry/internal/relay
        gateway:
          list-mode: lax
          files: ["${base-path}/internal/gateway/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
            - tidewater.example/ferry/internal/storage/blob$
            - tidewater.example/ferry/internal/gateway
        client:
          list-mode: lax
          files: ["${base-path}/client/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport/rpc$
            - tidewater.example/ferry/internal/transport/failover
            - tidewater.example/ferry/internal/transport/issuers
            - tidewater.example/ferry/internal/transport/pace
            - tidewater.example/ferry/internal/transport/wake
        connect:
          list-mode: lax
          files: ["${base-path}/internal/connect/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "a connector uses only the public client" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/client
            - tidewater.example/ferry/internal/connect
            - tidewater.example/ferry/internal/transport/dial
            - tidewater.example/ferry/internal/transport/wake
        cli:
          list-mode: lax
          files: ["${base-path}/internal/ops/cli/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/broker
            - tidewater.example/ferry/chain
            - tidewater.example/ferry/client
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/internal/wire
            - tidewater.example/ferry/internal/network
            - tidewater.example/ferry/internal/transport
            - tidewater.example/ferry/internal/ops
            - tidewater.example/ferry/internal/connect
            - tidewater.example/ferry/internal/wasm
            - tidewater.example/ferry/internal/gateway/content$
            - tidewater.example/ferry/internal/adapter$
        cosmos:
          list-mode: lax
          files: ["${base-path}/cosmos/**", "!$test"]
          deny: [{ pkg: "tidewater.example/ferry/internal", desc: "a chain's module uses only public packages" }]
        examples:
          list-mode: lax
          files: ["${base-path}/examples/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: "tidewater.example/ferry/", desc: "imports point one way; see docs/internals/architecture.md" }]
          allow:
            - tidewater.example/ferry/api
            - tidewater.example/ferry/broker
            - tidewater.example/ferry/chain
            - tidewater.example/ferry/client
            - tidewater.example/ferry/contract
            - tidewater.example/ferry/examples
            - tidewater.example/ferry/node
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      - { linters: [forbidigo], path-except: /decide/ }
      # An inline table in a test's TOML cannot be broken.
      - { linters: [lll], path: _test\.go, source: '\{ (name|group) = "' }
formatters:
  enable: [gofmt]
