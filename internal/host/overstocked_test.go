package host_test

import (
	"fmt"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// So many calls of stockBytes are over the allowance of a ledger with blocks of stockedBlockBytes.
const stockedBlockBytes, stockBytes, stockCalls = 32 << 10, 24 << 10, 200

// A stockist is a sound peer of a ledger that has a small allowance, with the relay between them.
type stockist struct {
	*fixture
	// sealed are the peer's deliveries that the ledger has yet to take.
	sealed [][]byte
}

func newStockist(t *testing.T) *stockist {
	world := ledgertest.NewWorld(peerName)
	world.Contracts["loud"] = contract.Contract{
		Execute: func(contract.Context, contract.Call) ([]byte, error) { return make([]byte, stockBytes), nil },
	}
	world.Genesis.Services = append(world.Genesis.Services,
		registry.Service{Name: "loud", Contract: "loud", Callers: []string{"*"}})
	world.Genesis.Versions.Contracts = map[string]uint32{"loud": 1}
	world.Genesis.Peers[0].Accept.PairBytes = 8 << 20
	spec := world.Spec
	spec.BlockBytes = stockedBlockBytes
	return &stockist{fixture: newFixtureOf(t, world, spec)}
}

// send has the peer save a call that may wait for a day.
func (s *stockist) send(service string, lane uint8, size int) {
	s.calls++
	op := ledgertest.Send(s.world.Ledger, service, fmt.Sprint(s.calls), make([]byte, size))
	op.Lane, op.Timeout = lane, 24*time.Hour
	batch := txn.Batch{Session: ledgertest.NewSession(s.world.Gateway), Sequence: 1, Ops: []txn.Op{op}}
	raw := batch.Sign(txn.Target{Network: s.world.Network, Ledger: peerName}, s.world.Gateway)
	s.sealed = append(s.sealed, s.peer.Block(raw)...)
}

// carry offers the ledger its next delivery, and makes a block.
func (s *stockist) carry() {
	if len(s.sealed) > 0 {
		s.Host.Offer(s.sealed[0], "")
	}
	s.Step()
	if len(s.sealed) > 0 && len(s.Host.Pending()) == 0 {
		s.sealed = s.sealed[1:]
	}
}

// carryBack gives the peer what the ledger has sealed.
func (s *stockist) carryBack() {
	response, err := s.relay.ReadRoute(s.ctx, &ledgerv1.ReadRouteRequest{
		Peer: peerName, After: s.peer.Receiver().Cursor.Segment, Announcement: s.peer.Announcement,
	})
	s.must(err)
	for _, raw := range response.GetDeliveries() {
		s.sealed = append(s.sealed, s.peer.Block(s.peer.Open(raw))...)
	}
}

func (s *stockist) exchange() {
	s.carry()
	s.carryBack()
}

func (s *stockist) status() *ferryv1.RouteStatus {
	routes, err := s.gateway.Routes(s.ctx, &ledgerv1.RoutesRequest{})
	s.must(err)
	return routes.GetRoutes()[0]
}

// Each pair may send a call whatever the offer is, so a peer that keeps to R28 can take the inboxes over the allowance.
func TestR28FullInboxesHoldUpNoOtherPairAndNoReceipt(t *testing.T) {
	s := newStockist(t)
	for lane := range uint8(stockCalls) {
		s.send("worker", lane, stockBytes) // Its worker is absent.
		s.exchange()
	}
	s.send("echo", 0, 1)
	s.submit(1, 1)
	for range stockCalls {
		s.exchange()
	}
	if status := s.status(); status.GetDecided() != 1 || status.GetSettled() != 1 {
		t.Errorf("%d calls to a sound service were decided, and %d of the ledger's own ended; want 1 of each",
			status.GetDecided(), status.GetSettled())
	}
}

// Such calls do not even expire, and the ack comes behind the calls that were sealed before it.
func TestR28FullInboxesGetTheAckThatTheyAwait(t *testing.T) {
	// The results of the first 342 fill the window, and the rest the allowance.
	const calls = 350 + 4*stockCalls
	s := newStockist(t)
	for range calls {
		s.send("loud", 0, stockBytes/4)
	}
	for range calls {
		s.carry()
	}
	for range calls {
		s.submit(1, 1) // Its receipt carries an ack.
		s.exchange()
	}
	if status := s.status(); status.GetDecided() != calls {
		t.Errorf("%d of %d calls were decided after the way back had healed", status.GetDecided(), calls)
	}
}
