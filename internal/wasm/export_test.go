package wasm

import "tidewater.example/ferry/internal/wire/registry"

var LoadKept = loadKept

func (s *Shelf) CodeDir(program registry.Program) string { return s.codeDir(program) }
