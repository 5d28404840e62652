package keyring_test

import (
	"context"
	"testing"
	"time"

	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
)

func TestR19AProposerReplacesASoundKeyOnlyWithItsSecretAndNotAgainAtOnce(t *testing.T) {
	key, a, b := identity.NewKey(), identity.NewKey(), identity.NewKey()
	first, firstKey := holder(t, a, key, b)
	second, secondKey := holder(t, b, key, a)
	ring := open(t, keyring.Config{Key: key, Siblings: live.Of([]ledger.Node{first, second})})
	ring.SetTip(ring.Propose(), false)
	now := time.Now()
	if ring.Backs(keyring.Offer{Key: firstKey, Proposer: "a", Late: true}, now) {
		t.Fatal("a sound key is given up for one whose secret the node lacks")
	}
	background(t, func(ctx context.Context) { ring.Run(ctx, func() {}) })
	await(t, func() bool { return ring.Backs(keyring.Offer{Key: firstKey, Proposer: "a"}, now) })
	if ring.SetTip(firstKey, false); !holds(ring, firstKey) {
		t.Fatal("the node has dropped the secret that it voted for")
	}

	await(t, func() bool { return ring.Backs(keyring.Offer{Key: secondKey, Proposer: "b"}, now) })
	again := keyring.Offer{Key: secondKey, Proposer: "a"}
	if ring.Backs(again, now.Add(59*time.Second)) || !ring.Backs(again, now.Add(time.Minute)) {
		t.Error("one proposer's second key does not wait for a minute")
	}
	if ring.SetTip(firstKey, true); !ring.Backs(keyring.Offer{Key: ring.Propose(), Proposer: "b"}, now) {
		t.Error("a key that the ledger needs has to wait")
	}
}

func TestR19ANodeWithNoKeyBacksOneUnseenOnlyInALateRound(t *testing.T) {
	ring, offer := open(t, keyring.Config{}), keyring.Offer{Key: [32]byte{1}, Proposer: "a"}
	early := ring.Backs(offer, time.Now())
	if offer.Late = true; early || !ring.Backs(offer, time.Now()) {
		t.Errorf("early it answers %t, and late %t", early, ring.Backs(offer, time.Now()))
	}
}
