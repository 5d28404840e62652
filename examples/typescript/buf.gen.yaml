version: v2
inputs:
  - directory: ../../proto
    paths: [../../proto/ferry/v1/gateway.proto, ../../proto/ferry/v1/status.proto]
plugins:
  - local: protoc-gen-es
    out: src/gen
    opt: [target=ts, import_extension=js]
