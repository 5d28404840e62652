package app_test

import (
	"bytes"
	"compress/flate"
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

func TestPayloadAndKeyRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := app.ID(rapid.Uint64().Draw(t, "id"))
		spec := app.Spec{
			PayloadBytes: rapid.Uint32Range(0, 600).Draw(t, "payload"),
			ResultBytes:  rapid.Uint32Range(0, app.MaxBytes).Draw(t, "result"),
			StallMs:      rapid.Uint32().Draw(t, "stall"),
			Behaviour:    app.Behaviour(rapid.IntRange(0, 15).Draw(t, "behaviour")),
			ExecuteUs:    rapid.Uint32Range(0, app.MaxExecuteUs).Draw(t, "execute"),
		}
		payload := app.AppendPayload([]byte("before"), id, spec)[len("before"):]
		if size := uint32(len(payload)); size < spec.PayloadBytes || size > max(spec.PayloadBytes, 23) {
			t.Fatalf("%d bytes for %+v", size, spec)
		}
		spec.PayloadBytes = uint32(len(payload))
		if gotID, got, err := app.ParsePayload(payload); err != nil || gotID != id || got != spec {
			t.Fatalf("got %x, %+v, %v", gotID, got, err)
		}
		if gotID, behaviour, ok := app.ParseKey("stem" + app.Key(id, spec)); !ok || gotID != id ||
			behaviour != spec.Behaviour {
			t.Fatalf("key gave %x, %v, %t", gotID, behaviour, ok)
		}
	})
}

func TestKeysDoNotRise(t *testing.T) {
	rises := 0
	for number := range uint32(1000) {
		if app.Key(app.NewID(1, number), app.Spec{}) < app.Key(app.NewID(1, number+1), app.Spec{}) {
			rises++
		}
	}
	if rises < 450 || rises > 550 {
		t.Errorf("%d of 1000 keys are above the one before", rises)
	}
}

func TestExecuteTakesAtLeastItsTime(t *testing.T) {
	start := time.Now()
	_, err := app.Contract().Execute(&state{values: map[string][]byte{}}, call(1, app.Spec{ExecuteUs: 20_000}))
	if took := time.Since(start); err != nil || took < 20*time.Millisecond {
		t.Errorf("it took %v: %v", took, err)
	}
}

func TestNoiseIsIncompressible(t *testing.T) {
	var noise []byte
	for number := range uint32(500) {
		noise = app.AppendPayload(noise, app.NewID(1, number), app.Spec{PayloadBytes: 1000})
		noise = app.AppendResult(noise, app.NewID(1, number), 0, 1000)
	}
	var packed bytes.Buffer
	writer, _ := flate.NewWriter(&packed, flate.BestCompression)
	if _, err := writer.Write(noise); err != nil || writer.Close() != nil {
		t.Fatal(err)
	}
	if packed.Len() < len(noise)*99/100 {
		t.Fatalf("%d bytes shrank to %d", len(noise), packed.Len())
	}
}

// state is a contract.Context that keeps every write.
type state struct {
	contract.Context
	values map[string][]byte
	logs   int
}

func (s *state) Get(key string) []byte        { return bytes.Clone(s.values[key]) }
func (s *state) Set(key string, value []byte) { s.values[key] = bytes.Clone(value) }
func (s *state) Log([]byte)                   { s.logs++ }
func (s *state) Now() time.Time               { return time.Time{} }

var pair = contract.Pair{
	From: contract.Address{Ledger: "port-0", Service: "app"}, To: contract.Address{Ledger: "bank-13", Service: "app"},
}

func call(number uint32, spec app.Spec) contract.Call {
	id := app.NewID(1, number)
	return contract.Call{
		Pair: pair, Index: uint64(number), Key: app.Key(id, spec), Payload: app.AppendPayload(nil, id, spec),
	}
}

func TestAppWitnessesDisorderAndRepeats(t *testing.T) {
	seen := map[uint64]bool{}
	for _, order := range [][]uint32{{1, 2}, {2, 1}, {1, 2, 2}, {2}} {
		ctx := &state{values: map[string][]byte{}}
		for _, number := range order {
			if _, err := app.Contract().Execute(ctx, call(number, app.Spec{})); err != nil {
				t.Fatalf("order %v: %v", order, err)
			}
		}
		answer, _ := app.Contract().Query(ctx, app.AppendQuery(nil, app.TagOf(pair), false))
		account, err := app.ParseAccount(answer)
		if err != nil || seen[account.Digest] || ctx.logs != len(order) {
			t.Fatalf("order %v: %+v, %d logs, %v", order, account, ctx.logs, err)
		}
		seen[account.Digest] = true
	}
}

func TestStallEndsOnTime(t *testing.T) {
	stalled := call(1, app.Spec{StallMs: 500})
	for waited, want := range map[time.Duration]error{
		499 * time.Millisecond: contract.ErrNotReady, 500 * time.Millisecond: nil,
	} {
		stalled.Waited = waited
		if _, err := app.Contract().Execute(&state{values: map[string][]byte{}}, stalled); !errors.Is(err, want) {
			t.Errorf("after %v: %v", waited, err)
		}
	}
}

// One iteration is a call's three handlers.
func BenchmarkCall(b *testing.B) {
	ctx, handlers, one := &state{values: map[string][]byte{}}, app.Contract(),
		call(1, app.Spec{PayloadBytes: 300, ResultBytes: 32})
	b.ReportAllocs()
	for b.Loop() {
		sendErr := handlers.Send(ctx, one)
		result, err := handlers.Execute(ctx, one)
		if err := errors.Join(sendErr, err,
			handlers.Callback(ctx, contract.Outcome{Pair: pair, Index: 1, Key: one.Key, Result: result})); err != nil {
			b.Fatal(err)
		}
	}
}
