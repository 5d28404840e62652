package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// b has a verifier for a second kind of root, as one of its validators' builds might.
func TestR19AnAnnouncementKeepsItsKindOfRoot(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.b.Broker = broker.New(broker.Config{
		Network: brokertest.Network, Ledger: "b", Contracts: map[string]contract.Contract{"app": {}, "other": {}},
		Verifier: route.NewVerifiers(
			map[string]route.Verifier{quorum.Kind: quorum.Verifier{}, "rare": quorum.Verifier{}}),
	})
	root := f.a.View().Registry().Root
	rare := route.TrustRoot{Kind: "rare", Data: root.Data}
	claim := route.Claim{
		Topic: route.RotationTopic, Network: brokertest.Network, Ledger: "a", Height: 1, Value: rare.Encode(),
	}
	commitment := route.Commit([][]byte{claim.Statement()})
	attestation, err := quorum.Attest(root, f.a.Keys, quorum.Header{Height: 1, Commitment: commitment.Root()})
	f.equal(err, nil)
	f.a.Step()
	f.equal(f.b.Step(f.announce(1, commitment.Prove(0, attestation).Append(nil))).Errors[0] == nil, false)
}

func TestR15AThawAllowsForTheEvidencesClockThoughItsAdminCouldNot(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	ahead := f.b.Env.Time.Add(time.Hour)
	evidence, later := f.otherHistory(ahead, 1)[0], f.otherHistory(ahead.Add(time.Minute), 1)[0]
	f.freezes(evidence)
	f.advance(2 * time.Minute)
	f.thaw(0)
	f.b.Step(later)
	_, frozen, _ := f.b.View().Receiver("a")
	f.equal(frozen, false)
}
