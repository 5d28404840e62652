package host_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// What the peer says when it is asked for a settlement. No other member knows of one.
const (
	saysNothing = iota
	deniesIt
	showsIt
)

func besideSource(t *testing.T) (_ *fixture, says *atomic.Int32) {
	f, says := newFixture(t), new(atomic.Int32)
	f.Configure = func(config *host.Config) {
		config.Sightings.AskForDismissal = func(context.Context, *registry.Registry, func(bool)) {}
		config.Sightings.AskSource = func(
			_ context.Context, _ *registry.Registry, _ string, _ route.TrustRoot, heard func(bool), no func(),
		) {
			switch says.Load() {
			case deniesIt:
				no()
			case showsIt:
				heard(true)
			}
		}
	}
	f.Stop()
	f.Start()
	return f, says
}

func (f *fixture) proposed() (deliveries, others int) {
	f.Host.Fill(func(tx *txn.Tx) host.Fate {
		if tx.Delivery != nil {
			deliveries++
		} else {
			others++
		}
		return host.Taken
	})
	return deliveries, others
}

func (f *fixture) waitFor(holds func() bool) {
	f.t.Helper()
	for ; !holds(); time.Sleep(host.SignPoll) {
		f.must(f.ctx.Err())
	}
}

// Promise 3: the source may have refunded the call, and only its own pairs may wait for its word.
func TestAnOldCallWaitsForItsSourceAndHoldsUpNothingElse(t *testing.T) {
	f, says := besideSource(t)
	stream := f.watch(f.relay)
	f.peer.Age = time.Minute
	_, answers := f.exchange(stream, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "old")}})
	if len(answers) != 1 || !answers[0].GetUnassured() {
		t.Fatalf("its relay hears %v", answers)
	}
	for range mempool.LapseBlocks + 1 {
		f.Step()
	}
	if f.Host.Backlogged() || f.metric("mempool_transactions") > 0 {
		t.Error("it calls for blocks that cannot take it")
	}
	f.submit(1, 1)
	if deliveries, others := f.proposed(); deliveries != 0 || others != 1 || !f.Host.Backlogged() {
		t.Fatalf("a block has %d deliveries and %d others", deliveries, others)
	}
	says.Store(deniesIt)
	f.waitFor(func() bool { deliveries, _ := f.proposed(); return deliveries == 1 })
}

func TestAFreshSealSpeaksForTheOldCallsBeforeIt(t *testing.T) {
	f, _ := besideSource(t)
	for i, age := range []time.Duration{2 * time.Minute, time.Minute, 0} {
		f.peer.Age = age
		time.Sleep(2 * time.Millisecond) // A seal's time is rounded down, and must be after the node's start.
		f.Host.Offer(f.peer.Call("echo", age.String()), "")
		if deliveries, _ := f.proposed(); deliveries != []int{0, 0, 3}[i] {
			t.Errorf("%d are proposed after a seal that is %v old", deliveries, age)
		}
	}
}

// heldCalls are the ways in which a ledger has a call that no proposer can leave out. Each returns the next block.
var heldCalls = map[string]func(*fixture) [][]byte{
	"decided": func(f *fixture) [][]byte {
		f.peer.Age = time.Minute
		return [][]byte{f.peer.Call("echo", "refunded")}
	},
	"in an inbox": func(f *fixture) [][]byte {
		time.Sleep(2 * time.Millisecond)
		f.Host.Offer(f.peer.Call("worker", "refunded"), "")
		f.Step()
		f.Stop()
		f.Start()
		return nil
	},
}

// Promise 3: the source has refunded the call while the nodes stood still.
func TestNoBlockIsSignedBeforeTheSourcesOfItsCallsAreAsked(t *testing.T) {
	for name, hold := range heldCalls {
		t.Run(name, func(t *testing.T) {
			f, says := besideSource(t)
			block := hold(f)
			says.Store(showsIt)
			for range 20 {
				if time.Sleep(host.SignPoll); f.Host.MaySign(block) {
					t.Fatal("it is signed")
				}
			}
		})
	}
}

func TestNoBlockRunsTheInboxOfASilentSource(t *testing.T) {
	f, _ := besideSource(t)
	block := heldCalls["in an inbox"](f)
	f.waitFor(func() bool { return f.Host.MaySign(block) })
	openbug.Shows(t, "A ledger that its settlement did not stop can run while the survivor is away",
		errors.New("it signs a block that may run the survivor's call"))
}

func TestANodeThatIsCutOffDeniesNoSettlement(t *testing.T) {
	f := newFixture(t)
	f.Configure = func(config *host.Config) {
		config.Sightings.LedgersOf = func(identity.PublicKey) []string { return []string{peerName} }
	}
	f.Stop()
	f.Start()
	for serves, want := range map[bool]error{true: nil, false: sighting.ErrUnsure} {
		f.Host.SetServing(serves)
		if _, err := sighting.Dismissals(f.ctx, f.Node, identity.NewKey(), peerName, nil); !errors.Is(err, want) {
			t.Errorf("while serving is %v, it answers %v", serves, err)
		}
	}
}
