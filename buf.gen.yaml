version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=tidewater.example/ferry
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: module=tidewater.example/ferry
