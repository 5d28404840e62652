package wasm_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

var pair = contract.Pair{
	From: contract.Address{Ledger: "bank", Service: "app"}, To: contract.Address{Ledger: "port", Service: "app"},
}

var defaults = registry.DefaultModuleLimits.OfRun()

func load(t testing.TB, code []byte, options wasm.Options) *wasm.Module {
	t.Helper()
	module, err := wasm.Load(code, options)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

func execution(order string) abi.Run {
	call := contract.Call{Pair: pair, Index: 1, Payload: []byte(order)}
	return abi.Run{Handler: abi.Execute, State: newState(), Input: abi.Record{Call: call}}
}

func run(t testing.TB, module *wasm.Module, run abi.Run, limits abi.Limits) abi.Result {
	t.Helper()
	result, err := module.Run(run, limits)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// state is a contract.Context that notes all that is done to it.
type state struct {
	values map[string][]byte
	did    []string
	noting bool
}

func newState() *state { return &state{values: map[string][]byte{}, noting: true} }

func (s *state) quiet() *state {
	s.noting = false
	return s
}

func (s *state) note(what ...any) { s.did = append(s.did, fmt.Sprintf("%q", fmt.Sprint(what...))) }

func (s *state) Get(key string) []byte { return bytes.Clone(s.values[key]) }

func (s *state) Set(key string, value []byte) {
	if s.values[key] = bytes.Clone(value); s.noting {
		s.note("set ", key, "=", string(value))
	}
}

func (s *state) Log(data []byte) {
	if s.noting {
		s.note("log ", string(data))
	}
}

func (s *state) Delete(key string) { s.Set(key, nil) }
func (s *state) Now() time.Time    { return time.UnixMilli(1_900_000_000_000).UTC() }
func (s *state) Height() uint64    { return 7 }
func (s *state) Defer() error      { return contract.ErrNotLong }

func (s *state) Send(request contract.Request) (contract.Call, error) {
	s.note("send ", request)
	return contract.Call{Pair: pair, Index: 9, Key: "sent", Payload: request.Payload}, nil
}

func (s *state) Complete(completion contract.Completion) error {
	s.note("complete ", completion)
	return nil
}

func (s *state) Attach(attachments ...contract.Attachment) error {
	s.note("attach ", attachments)
	return nil
}

func (s *state) After(delay time.Duration, payload []byte) error {
	s.note("after ", delay, string(payload))
	return nil
}
