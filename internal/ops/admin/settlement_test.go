package admin

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func TestALongSettlementIsMadeInChangesThatEachFit(t *testing.T) {
	name := strings.Repeat("n", limit.NameBytes)
	s := &Settlement{Network: "test", Ledger: "bank", Gone: "port"}
	var verdicts []route.Message
	for index := uint64(1); index <= 50_000; index++ {
		call := SettledCall{From: name, To: name, Lane: 255, Index: 1<<60 + index, Outcome: outcomeOpen}
		if s.Calls = append(s.Calls, call); index <= 3000 {
			verdicts = append(verdicts, route.Message{
				Kind: route.Receipt, Pair: call.pair(), Index: call.Index, Reason: contract.Reason(index % 2),
				Body: bytes.Repeat([]byte{1}, int(index%3*100)),
			})
		}
	}
	verdicts[0].Body = make([]byte, limit.PayloadBytes)
	if err := s.Heed(slices.Values(verdicts)); err != nil {
		t.Fatal(err)
	}
	if err := s.Sign(identity.NewKey()); err == nil || !strings.Contains(err.Error(), "too long") {
		t.Fatalf("a result that no change holds gave %v", err)
	}
	s.Calls[0].Result = nil
	if err := s.Heed(slices.Values(verdicts)); err != nil {
		t.Fatal(err)
	}
	if err := s.Sign(identity.NewKey()); err != nil {
		t.Fatal(err)
	}
	parts, err := s.Parts()
	if err != nil {
		t.Fatal(err)
	}
	survivor, next := &registry.Registry{Peers: []registry.Peer{{Name: "port"}}}, uint64(1<<60+1)
	for _, part := range parts {
		size, err := len(registry.Change{Settle: part}.Encode()), survivor.CheckSettlement("test", "bank", part)
		if err != nil || size > limit.PayloadBytes {
			t.Fatalf("a part of %d bytes: %v", size, err)
		}
		for _, calls := range part.Calls {
			if calls.First != next || calls.Attested != (next <= 1<<60+3000) {
				t.Fatalf("%v follows call %d", calls, next-1)
			}
			next += calls.Count
		}
	}
	if next != 1<<60+50_001 {
		t.Errorf("the parts end at call %d", next-1)
	}
}
