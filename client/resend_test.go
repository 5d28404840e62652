package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

func keyed(lane uint8, key, payload string) client.Call {
	call := echo(payload)
	call.Lane, call.Key = lane, fmt.Sprint(key, lane)
	return call
}

func halt(n *testnet.Net, ledger string, halted bool) {
	_, err := n.Control(ledger).Halt(n.Ctx, &simv1.HaltRequest{Halted: halted})
	n.Must(err)
}

func sendAll(n *testnet.Net, sender *client.Sender, calls ...client.Call) (pending []*client.Pending) {
	for _, call := range calls {
		p, err := sender.Send(n.Ctx, call)
		n.Must(err)
		pending = append(pending, p)
	}
	return pending
}

func TestAKeyThatHasACallLetsNoLaterCallPassARefusedOneR7(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	for lane, test := range []struct {
		savedBefore bool
		resent      string
	}{{false, "open"}, {true, "open"}, {true, "other content"}} {
		lane := uint8(lane)
		open := keyed(lane, "open", "open")
		calls := []client.Call{
			open, keyed(lane, "debit", "decline"), keyed(lane, "open", test.resent), keyed(lane, "release", ""),
		}
		if test.savedBefore {
			_, err := n.Client("port").Send(n.Ctx, open)
			n.Must(err)
			calls = calls[1:]
		}
		sender := port.NewSender()
		pending := sendAll(n, sender, calls...)
		saved, err := pending[len(calls)-2].Wait(n.Ctx)
		if (err == nil && saved.Index == 1) != (test.resent == "open") {
			t.Errorf("%+v: the resend gave %+v, %v", test, saved, err)
		}
		_, errInFlight := pending[len(calls)-1].Wait(n.Ctx)
		_ = sendAndWait(n.Ctx, sender, open)
		for _, err := range []error{errInFlight, sendAndWait(n.Ctx, sender, keyed(lane, "later", ""))} {
			if refusal, ok := errors.AsType[*client.Refusal](err); !ok ||
				refusal.Cause != ferryv1.Cause_CAUSE_OUT_OF_ORDER {
				t.Errorf("%+v: a call behind the refused one gave %v", test, err)
			}
		}
	}
}

func TestAKeyThatHasACallLetsNoLaterCallPassAWaitingOneR8(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(l *netfile.LedgerPlan) { l.Terms.PayloadBytes, l.Terms.PairBytes = 4096, 4096 })
	halt(n, "bank", true)
	open := keyed(0, "open", "open")
	_, err := n.Client("port").Send(n.Ctx, open)
	n.Must(err)
	// The pair's window has room for the release, but not for the debit.
	debit := keyed(0, "debit", string(make([]byte, 4096)))
	pending := sendAll(n, port.NewSender(), debit, open, keyed(0, "release", ""))
	// Calls go out in order, so these answers show that the others have had theirs.
	for lane := range uint8(2) {
		_, err = port.Send(n.Ctx, keyed(lane+1, "other lane", ""))
		n.Must(err)
	}
	halt(n, "bank", false)
	for i, want := range []uint64{2, 1, 3} {
		if saved, err := pending[i].Wait(n.Ctx); err != nil || saved.Index != want {
			t.Errorf("%s: %+v, %v; want index %d", pending[i].Key(), saved, err, want)
		}
	}
}

func TestAnAppsOwnKeysShareBlocksWhetherNewOrResent(t *testing.T) {
	t.Parallel()
	n, _ := start(t, func(l *netfile.LedgerPlan) { l.FinalityMS = 300 })
	// With a wait for finality at each call, either half would outlast the test.
	const half = 500
	var calls []client.Call
	for i := range 2 * half {
		calls = append(calls, keyed(0, fmt.Sprint(i, "-"), ""))
	}
	for _, count := range []int{half, 2 * half} {
		for i, p := range sendAll(n, n.Client("port").NewSender(), calls[:count]...) {
			if saved, err := p.Wait(n.Ctx); err != nil || saved.Index != uint64(i+1) {
				t.Fatalf("call %d of %d: %+v, %v", i+1, count, saved, err)
			}
		}
	}
}

func underRules(rules uint32) func(*netfile.LedgerPlan) {
	return func(l *netfile.LedgerPlan) { l.Rules = rules }
}

func underEachRules(t *testing.T, test func(*testing.T, func(*netfile.LedgerPlan))) {
	t.Parallel()
	for _, rules := range []uint32{broker.OldestRules, broker.NewestRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			test(t, underRules(rules))
		})
	}
}

// The other process's attempt has no block yet when the sender's calls go out, and gets one before them.
func TestAKeyThatAnotherProcessIsSavingLetsNoLaterCallPassARefusedOneR7(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*netfile.LedgerPlan)) {
		n, port := start(t, rules)
		open := keyed(0, "open", "open")
		_, err := port.Send(n.Ctx, keyed(1, "earlier", ""))
		n.Must(err)
		halt(n, "port", true)
		awaitHeld := func(count float64) {
			n.Until("the gateway holds the calls", func() bool {
				return n.Metric("port.gateway0", "ferry_gateway_held_calls") >= count
			})
		}
		sendAll(n, n.Client("port").NewSender(), open)
		awaitHeld(1)
		pending := sendAll(n, port.NewSender(), keyed(0, "debit", "decline"), open, keyed(0, "release", ""))
		awaitHeld(4)
		halt(n, "port", false)
		saved, err := pending[2].Wait(n.Ctx)
		refusal, ok := errors.AsType[*client.Refusal](err)
		if !ok || refusal.Cause != ferryv1.Cause_CAUSE_OUT_OF_ORDER {
			t.Errorf("the debit was declined, and the release behind it gives %+v, %v", saved, err)
		}
	})
}

func TestAKeyThatTheClientMadeMayBeSentAgainBesideItsSenderR8(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*netfile.LedgerPlan)) {
		n, port := start(t, rules, func(l *netfile.LedgerPlan) { l.Terms.PayloadBytes, l.Terms.PairBytes = 4096, 4096 })
		halt(n, "bank", true)
		_, err := port.Send(n.Ctx, echo("open"))
		n.Must(err)
		// The pair's window has room for all but the debit.
		sender, note := port.NewSender(), echo("note")
		pending := sendAll(n, sender, echo(string(make([]byte, 4096))), note)
		note.Key = pending[1].Key()
		_, err = n.Client("port").Send(n.Ctx, note)
		n.Must(err)
		pending = append(pending, sendAll(n, sender, echo("release"))...)
		refused := func() float64 {
			return n.Metric("port.gateway0", `ferry_gateway_operations_total\{answer="refused_by_ledger"\}`)
		}
		before := refused()
		n.Until("the sender has made a few more passes", func() bool { return refused() >= before+6 })
		halt(n, "bank", false)
		for i, want := range []uint64{3, 2, 4} {
			if saved, err := pending[i].Wait(n.Ctx); err != nil || saved.Index != want {
				t.Errorf("call %d: %+v, %v; want index %d", i+1, saved, err, want)
			}
		}
	})
}

func TestKeysThatNoStrictAfterCanNameAreStillSavedInOrder(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*netfile.LedgerPlan)) {
		n, port := start(t, rules)
		var calls []client.Call
		for i := range 40 {
			calls = append(calls, keyed(0, fmt.Sprintf("%0*d", 100+i%28, i), ""))
		}
		for i, p := range sendAll(n, port.NewSender(), calls...) {
			if saved, err := p.Wait(n.Ctx); err != nil || saved.Index != uint64(i+1) {
				t.Fatalf("call %d: %+v, %v", i+1, saved, err)
			}
		}
	})
}

func TestCallsBehindAConflictOnTheirOwnPairAreSaved(t *testing.T) {
	underEachRules(t, func(t *testing.T, rules func(*netfile.LedgerPlan)) {
		n, port := start(t, rules)
		_, err := port.Send(n.Ctx, keyed(0, "open", "open"))
		n.Must(err)
		pending := sendAll(n, port.NewSender(), keyed(0, "first", ""), keyed(0, "open", "other content"),
			keyed(0, "second", ""), keyed(0, "third", ""))
		for i, want := range []uint64{2, 0, 3, 4} {
			if saved, err := pending[i].Wait(n.Ctx); saved.Index != want {
				t.Errorf("%s: %+v, %v; want index %d", pending[i].Key(), saved, err, want)
			}
		}
	})
}

func TestKeysOfAnyLengthShareBlocks(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(l *netfile.LedgerPlan) { l.FinalityMS = 300 })
	dated, err := port.NewKey(n.Ctx)
	n.Must(err)
	const token = "desk-only"
	n.Admin("port", registry.Change{SetToken: &registry.Token{
		Name: token, Hash: registry.Key(identity.HashToken(token)), Services: []string{"desk"},
	}})
	deskOnly, err := client.Open(n.Layout.File, "port", token)
	n.Must(err)
	defer deskOnly.Close()
	n.Until("the gateway knows the token", func() bool {
		_, err := deskOnly.Info(n.Ctx)
		return err == nil
	})
	const count = 76
	for lane, from := range []string{"", "desk", "port/desk"} {
		var calls []client.Call
		for i := range count {
			call := keyed(uint8(lane), fmt.Sprint([]string{"", dated}[i%2], i, "-"), "")
			call.From, call.Key = from, call.Key+strings.Repeat("x", 110+i%19-len(call.Key))
			calls = append(calls, call)
		}
		blocks := map[uint64]bool{}
		for i, p := range sendAll(n, deskOnly.NewSender(), calls...) {
			saved, err := p.Wait(n.Ctx)
			if err != nil || saved.Index != uint64(i+1) {
				t.Fatalf("call %d from %q: %+v, %v", i+1, from, saved, err)
			}
			blocks[saved.Height] = true
		}
		if len(blocks) > count/4 {
			t.Errorf("%d calls from %q took %d blocks", count, from, len(blocks))
		}
	}
}
