#!/usr/bin/env bash
# Generates api/ from proto/. Needs buf.
set -euo pipefail
cd "$(dirname "$0")"

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
sdk=$(go list -m -f '{{.Dir}}' github.com/cosmos/cosmos-sdk)
cp -r proto "$work/"
install -D "$sdk/proto/cosmos/msg/v1/msg.proto" "$work/proto/cosmos/msg/v1/msg.proto"
go build -o "$work/" github.com/cosmos/gogoproto/protoc-gen-gocosmos

cd "$work"
buf generate proto --path proto/ferry \
  --template '{"version": "v2", "plugins": [{"local": "./protoc-gen-gocosmos", "out": ".", "opt": "plugins=grpc"}]}'
cp -r tidewater.example/ferry/cosmos/api "$OLDPWD/"
