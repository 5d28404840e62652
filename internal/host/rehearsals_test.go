package host

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// thawedPeer is a ledger's state with one peer, whose every delivery takes a second to refuse. It is that peer's
// verifier too.
type thawedPeer struct {
	mempool.State
	kv.Memory
	registry   registry.Registry
	commitment route.Hash
	rehearsing func()
	released   bool
}

func (s *thawedPeer) Release()                      { s.released = true }
func (s *thawedPeer) Registry() *registry.Registry  { return &s.registry }
func (*thawedPeer) Pardons(*route.Seal, int64) bool { return true }
func (*thawedPeer) PaidUntilMs(string) int64        { return 0 }
func (*thawedPeer) CheckRoot([]byte) error          { return nil }

func (*thawedPeer) Moved(route.Hash) ([]string, bool, route.Hash) { return nil, true, route.Hash{} }

func (s *thawedPeer) Verify(_, _ []byte) (route.Attested, error) {
	return route.Attested{Commitment: s.commitment}, nil
}

func (*thawedPeer) Receiver(peer string) (_ route.Receiver, frozen, known bool) {
	root := route.TrustRoot{Kind: "k"}
	return route.Receiver{Network: "net", Source: peer, Destination: "here", Root: root}, false, true
}

func (s *thawedPeer) Rehearse() func(*txn.Tx) error {
	return func(*txn.Tx) error {
		s.rehearsing()
		time.Sleep(time.Second)
		return errors.New("nonsense")
	}
}

// besideThawedPeer returns a host, and a function by which a relay offers it that peer's delivery.
func besideThawedPeer(t *testing.T) (*Host, *thawedPeer, func(relay string)) {
	root, _, _ := new(merkle.Builder).HashRecords(nil)
	seal := route.Seal{Network: "net", Source: "peer", Destination: "here", Head: route.Cursor{}.Next(root)}
	commitment := route.Commit([][]byte{seal.Statement()})
	raw := route.EncodeDelivery(route.Hash{}, [][]byte{nil}, commitment.Prove(0, []byte{1}))
	state := &thawedPeer{commitment: commitment.Root()}
	state.registry.Peers = []registry.Peer{{Name: "peer", Accept: registry.Terms{DeliveryBytes: 1 << 20}}}
	h := &Host{intake: intake{told: map[string]mempool.Route{}}}
	h.sightings = new(sighting.Book)
	h.intake.start(state, mempool.New(mempool.Config{
		Target: txn.Target{Network: "net", Ledger: "here"}, BlockSteps: 100, BlockBytes: 1 << 20,
		Verifiers: route.NewVerifiers(map[string]route.Verifier{"k": state}),
	}, state))
	return h, state, func(relay string) {
		if c := h.admit(raw, origin{client: true, carrier: relay}); c.Admission != mempool.Invalid {
			t.Fatalf("the admission is %d", c.Admission)
		}
	}
}

func TestR9ARehearsalHoldsNoLockAndKeepsItsState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, state, offer := besideThawedPeer(t)
		state.rehearsing = func() {
			if !h.intake.mu.TryLock() {
				t.Fatal("no block can be made during a rehearsal")
			}
			defer h.intake.mu.Unlock()
			if h.intake.tip.Release(); state.released {
				t.Error("the next block releases the state that a rehearsal is reading")
			}
		}
		if offer("relay"); !state.released {
			t.Error("the state was not released after its rehearsal")
		}
	})
}

func TestR9FailedRehearsalsAreChargedToTheirRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, state, offer := besideThawedPeer(t)
		rehearsals := 0
		state.rehearsing = func() { rehearsals++ }
		expect := func(relay string, want int) {
			t.Helper()
			if offer(relay); rehearsals != want {
				t.Fatalf("after an offer by %s there were %d rehearsals, want %d", relay, rehearsals, want)
			}
		}
		expect("faulty", 1)
		expect("faulty", 1)
		expect("another", 2)
		time.Sleep(restFactor * time.Second)
		expect("faulty", 3)
	})
}
