package handlers

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

func callFrom(ledger string, lane uint8) skip.Call {
	return skip.Call{Handler: "Execute", Index: 1, Pair: contract.Pair{
		From: contract.Address{Ledger: ledger, Service: "app"}, To: contract.Address{Ledger: "own", Service: "one"},
		Lane: lane,
	}}
}

func TestR23ARestWidensFromThePairToThePeerToTheService(t *testing.T) {
	current := &registry.Registry{Versions: registry.Versions{Rules: broker.RestRules}}
	h := restingAtNine(t, current)
	h.suspects = nil
	for _, step := range []struct {
		hung               skip.Call
		samePeer, stranger bool
	}{
		{callFrom("a", 0), false, false},
		{callFrom("b", 0), false, false},
		{callFrom("a", 1), true, false},
		{callFrom("c", 0), true, true},
	} {
		h.suspects = append(h.suspects, broker.Suspect{Order: skip.Order{Call: step.hung}})
		samePeer, stranger := h.holdsUp(callFrom("a", 9)), h.holdsUp(callFrom("z", 0))
		if !h.holdsUp(step.hung) || samePeer != step.samePeer || stranger != step.stranger {
			t.Errorf("after %v, the peer's other pairs wait: %t, and other peers': %t", step.hung, samePeer, stranger)
		}
	}
	h.suspects, current.Versions.Rules = h.suspects[:1], broker.RestRules-1
	if !h.holdsUp(callFrom("z", 0)) {
		t.Error("under rules 7 a block could reach the suspect, since it heeds no rest of a pair")
	}
}
