package admin

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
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

func openCalls(indices ...uint64) *Settlement {
	s := &Settlement{Network: "test", Ledger: "bank", Gone: strings.Repeat("p", limit.NameBytes)}
	for _, index := range indices {
		s.Calls = append(s.Calls,
			SettledCall{From: "a", To: "b", Index: index, Key: fmt.Sprint(index), Outcome: outcomeOpen})
	}
	return s
}

func signedParts(t *testing.T, s *Settlement) []*registry.Settlement {
	t.Helper()
	errSign := s.Sign(identity.NewKey())
	parts, err := s.Parts()
	if err := errors.Join(errSign, err); err != nil {
		t.Fatal(err)
	}
	return parts
}

func TestAPartIsMadeWhileAnyOfItsCallsIsOpen(t *testing.T) {
	part := signedParts(t, openCalls(2, 3, 4))[0]
	for index := range uint64(6) {
		if got := openCalls(index).needs(part); got != (index >= 2 && index <= 4) {
			t.Errorf("with call %d open, it is needed: %v", index, got)
		}
	}
}

func TestASettlementThatReadsOtherwiseThanItActsIsRefused(t *testing.T) {
	swapped := openCalls(1, 2)
	if err := swapped.checkCovers(openCalls(2)); err != nil {
		t.Error(err)
	}
	swapped.Calls[0].Key, swapped.Calls[1].Key = "2", "1"
	if swapped.checkCovers(openCalls(1, 2)) == nil {
		t.Error("two calls have changed keys")
	}
	if openCalls(1, 2, 1).Sign(identity.NewKey()) == nil {
		t.Error("a call is signed for twice")
	}
}

func TestManyCommittedDealsComeBeforeThePartThatClosesTheRoutes(t *testing.T) {
	for _, deals := range []int{registry.MostCommitted - 1, registry.MostCommitted, 10_000} {
		s := openCalls(1)
		for i := range deals {
			s.Committed = append(s.Committed, registry.Key{byte(i), byte(i >> 8)})
		}
		var listed []registry.Key
		closed := false
		for _, part := range signedParts(t, s) {
			if size := len(registry.Change{Settle: part}.Encode()); size > limit.PayloadBytes-256 {
				t.Errorf("a part has %d bytes", size)
			}
			if !closed {
				listed, closed = append(listed, part.Committed...), !part.IsPreface()
			}
		}
		if !closed || !slices.Equal(listed, s.Committed) {
			t.Errorf("the routes close (%v) after %d of %d deals", closed, len(listed), deals)
		}
	}
}

func TestALockedDealIsUndecidedUntilItIsMarkedAndIsThenSentEvenAfterTheClosing(t *testing.T) {
	s, id := openCalls(), registry.Key{7}
	s.Locked = []registry.Key{id}
	if _, deals := s.Undecided(); deals != 1 || s.MarkCommitted([]string{strings.Repeat("0", 64)}) == nil {
		t.Errorf("%d deals are undecided, or an unknown one was marked", deals)
	}
	if err := s.MarkCommitted([]string{hex.EncodeToString(id[:])}); err != nil {
		t.Fatal(err)
	}
	part := signedParts(t, s)[0]
	if _, deals := s.Undecided(); deals != 0 || !s.needs(part) || openCalls().needs(part) {
		t.Errorf("%d deals are undecided, and the part has %v", deals, part.Committed)
	}
}

func TestASettlementBacksOnlyTheOutcomesThatWereSigned(t *testing.T) {
	asDeal := func(_ *Settlement, o *event.Outcome) {
		o.Peer, o.Result, o.Deal = "mint", nil, new(event.Deal)
		o.Deal.Source.Service = "pay"
		for _, ledger := range []string{"mint", "port"} {
			to := contract.Address{Ledger: ledger, Service: "gate"}
			o.Deal.Legs = append(o.Deal.Legs, route.LegEntry{To: to, Index: 1})
		}
	}
	for name, change := range map[string]func(*Settlement, *event.Outcome){
		"true call":       func(*Settlement, *event.Outcome) {},
		"true deal":       asDeal,
		"deal's verdict":  func(s *Settlement, o *event.Outcome) { asDeal(s, o); o.Reason = contract.Failed },
		"verdict":         func(_ *Settlement, o *event.Outcome) { o.Reason = contract.Cancelled },
		"result":          func(_ *Settlement, o *event.Outcome) { o.Result = nil },
		"documents":       func(_ *Settlement, o *event.Outcome) { o.ResultAttachments = document.Refs{{Size: 1}} },
		"index":           func(_ *Settlement, o *event.Outcome) { o.Index++ },
		"peer":            func(_ *Settlement, o *event.Outcome) { o.Peer = "mint" },
		"edited to fit":   func(s *Settlement, o *event.Outcome) { s.Calls[0].Result, o.Result = nil, nil },
		"unsigned":        func(s *Settlement, _ *event.Outcome) { s.Signatures = nil },
		"key":             func(_ *Settlement, o *event.Outcome) { o.Key = "big" },
		"deal's key":      func(s *Settlement, o *event.Outcome) { asDeal(s, o); o.Key = "big" },
		"key made to fit": func(s *Settlement, o *event.Outcome) { s.Calls[0].Key, o.Key = "big", "big" },
		"keys unsigned":   func(s *Settlement, _ *event.Outcome) { s.Signatures = s.Signatures[:1] },
		"key twice": func(s *Settlement, o *event.Outcome) {
			s.Calls[0].Key, o.Key = "big", "big"
			s.Calls = append(s.Calls, SettledCall{From: "pay", To: "gate", Index: 2, Key: "big", Outcome: outcomeOpen})
			signedParts(t, s)
		},
		"another file's keys": func(s *Settlement, o *event.Outcome) {
			key, other := identity.NewKey(), *s
			other.Calls = []SettledCall{{From: "pay", To: "gate", Index: 1, Key: "big", Outcome: outcomeOpen}}
			if err := errors.Join(s.Sign(key), other.Sign(key)); err != nil {
				t.Fatal(err)
			}
			s.Calls[0].Key, o.Key, s.Signatures = "big", "big", append(s.Signatures[:1], other.Signatures[1:]...)
		},
	} {
		call := SettledCall{From: "pay", To: "gate", Index: 1, Outcome: "executed", Result: []byte("permit")}
		s := &Settlement{Network: "test", Ledger: "bank", Gone: "port", Calls: []SettledCall{call}}
		if err := s.Sign(identity.NewKey()); err != nil {
			t.Fatal(err)
		}
		o := &event.Outcome{Place: event.Place{Peer: "port", Pair: call.pair(), Index: 1}, Result: call.Result}
		change(s, o)
		if err := s.Backs(o); (err == nil) != strings.HasPrefix(name, "true") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASettlementKeepsAResultsDocuments(t *testing.T) {
	s := &Settlement{Network: "test", Ledger: "bank", Gone: "port"}
	permit := document.Parcel{Refs: document.Refs{{ID: document.ID{1}, Size: 7}}}
	var verdicts []route.Message
	for index, parcel := range [][]byte{permit.Encode(), permit.Encode(), nil} {
		call := SettledCall{From: "pay", To: "gate", Index: uint64(index + 1), Outcome: outcomeOpen}
		call.Attachments = registry.Attachments{{Size: 1}} // The survivor has made that up.
		s.Calls = append(s.Calls, call)
		verdicts = append(verdicts,
			route.Message{Kind: route.Receipt, Pair: call.pair(), Index: call.Index, Parcel: parcel})
	}
	s.Unheed()
	if err := s.Heed(slices.Values(verdicts)); err != nil {
		t.Fatal(err)
	}
	agreed := signedParts(t, s)[0].Calls
	if len(agreed) != 3 || !slices.Equal(agreed[1].Attachments.Refs(), permit.Refs) || agreed[2].Attachments != nil {
		t.Errorf("the change has %+v", agreed)
	}
	omitted := s.OmitDocuments()
	if len(omitted) != 2 || !strings.Contains(omitted[0], permit.Refs[0].ID.String()) {
		t.Errorf("it omits %q", omitted)
	}
	if part := signedParts(t, s)[0]; part.Rules() > registry.OldestRules {
		t.Errorf("without them, the change has %+v", part.Calls)
	}
}
