package ferry_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// R17, R22: CometBFT takes a precommit of any time from the year 1, and a commit may have no quorum without it.
func TestAPrecommitFromBefore1970SpoilsNoProof(t *testing.T) {
	yearOne, lastEve := time.Unix(-62135596800, 1).UTC(), time.Unix(-1, 0).UTC()
	for name, voteTimes := range map[string]map[int]time.Time{
		"can be left out": {0: lastEve}, "is needed": {0: yearOne, 2: lastEve},
	} {
		world := ledgertest.NewWorld("peer")
		f := fixtureOf(t, world)
		f.voteTimes = voteTimes
		f.want(f.block(f.pay(5, "peer/echo")), nil)
		delivery, err := route.DecodeDelivery(f.delivery(1))
		must(t, err)
		peer, state := broker.New(broker.Config{
			Network: world.Network, Ledger: "peer", Contracts: world.Contracts, Verifier: world.Verifiers,
		}), kv.Memory{}
		genesis := world.Genesis
		genesis.Root = genesis.Peers[0].Root
		genesis.Peers = []registry.Peer{genesis.Peers[0]}
		genesis.Peers[0].Name, genesis.Peers[0].Root = world.Ledger, f.peer.Receiver().Root
		must(t, peer.Genesis(state, genesis))
		receiver, _, _ := peer.View(state).Receiver(world.Ledger)
		if _, err := receiver.Check(world.Verifiers, delivery); err != nil {
			t.Errorf("a delivery with a precommit that %s gives %v", name, err)
		}
		if _, err := world.Verifiers.Check(receiver.Root, delivery.Proof); err != nil {
			t.Errorf("a relay refuses a precommit that %s: %v", name, err)
		}

		f.now, f.nonce = time.Now().Add(local.DefaultUnbonding/2), local.DefaultUnbonding/2
		f.block()
		keep := &modulev1.MsgKeepAnchor{
			Sender: f.admin.String(), Height: f.status().Height, Anchor: f.anchor(chainID, f.validators...),
		}
		f.want(f.block(f.sign(ampleGas, keep)), nil)
	}
}
