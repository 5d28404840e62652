package mempool

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// claim is the proof of what one of a's validators says at a height.
func claim(t *testing.T, by byte, topic route.Topic, height uint64, value []byte) []byte {
	said := route.Claim{Topic: topic, Network: target.Network, Ledger: "a", Height: height, Value: value}
	commitment := route.Commit([][]byte{said.Statement()})
	attestation, err := quorum.Attest(rootOf(by), []ed25519.PrivateKey{keyOf(by)},
		quorum.Header{Height: height, Commitment: commitment.Root()})
	if err != nil {
		t.Fatal(err)
	}
	return commitment.Prove(0, attestation).Append(nil)
}

// announcement is of the key that follows so many rotations, each to the validator of the next seed.
func announcement(t *testing.T, rotations byte) []byte {
	var proofs [][]byte
	for i := range rotations {
		proofs = append(proofs, claim(t, validator+i, route.RotationTopic, uint64(i+1), rootOf(validator+i+1).Encode()))
	}
	key := route.Key{Number: uint64(rotations) + 1, Public: route.PublicKey{rotations + 1}}
	return route.EncodeAnnouncement(proofs, claim(t, validator+rotations, route.KeyTopic, 100, key.Append(nil)))
}

func (l *ledger) setReceiver(change func(*route.Receiver)) {
	receiver := l.tip.receivers["a"]
	change(&receiver)
	l.tip.receivers["a"] = receiver
	l.Advance(l.tip)
}

func TestR19RotationsThatTheLedgerHasDoNotCountAgainstTheTerms(t *testing.T) {
	l := newLedger(t, "a")
	whole := announcement(t, 8)
	l.byPeer["a"].maxDeliveryBytes = uint64(len(whole) / 2)
	l.expect(whole, Invalid)
	l.setReceiver(func(r *route.Receiver) { r.Root = rootOf(validator + 7) })
	l.expect(whole, Accepted)
	if size := len(l.offered()[0].Raw); size > len(whole)/2 {
		t.Errorf("a block would get %d bytes", size)
	}
}

// Rules 3 kept a peer's key without the rotations that had proved it.
func TestR19APoolRefusesAKeyThatIsEarlierThanOneFromRules3(t *testing.T) {
	before, restarted := newLedger(t, "a"), newLedger(t, "a")
	before.expect(announcement(t, 2), Accepted)
	last, _ := before.Route("a")
	restarted.setReceiver(func(r *route.Receiver) {
		r.Root, r.Key = rootOf(validator+1), route.HeldKey{Key: route.Key{Public: last.Key.Public}}
	})
	var wrong error
	if restarted.Admit(announcement(t, 1)).Admission == Accepted {
		wrong = errors.New("it took the earlier key")
	}
	openbug.Shows(t, "After rules 3 a faulty relay can bring back a peer's retired encryption key", wrong)
}

func TestR19AnAnnouncementThatBlocksRefuseKeepsOutNoSoundOne(t *testing.T) {
	l := newLedger(t, "a")
	forged := claim(t, validator+1, route.RotationTopic, 1, route.TrustRoot{Kind: "rare", Data: []byte{1}}.Encode())
	key := claim(t, validator, route.KeyTopic, 100, route.Key{Number: 1, Public: route.PublicKey{1}}.Append(nil))
	l.expect(route.EncodeAnnouncement([][]byte{forged}, key), Invalid)
	l.expect(route.EncodeAnnouncement(nil, key), Accepted)
}
