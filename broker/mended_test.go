package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// b has a verifier for a second kind of root, as one of its validators' builds might.
func TestR19AnAnnouncementKeepsItsKindOfRoot(t *testing.T) {
	for rules, taken := range map[uint32]bool{registry.MendedRules - 1: true, registry.MendedRules: false} {
		f := newFixtureUnder(t, brokertest.Terms(), rules)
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
		f.equal(f.b.Step(f.announce(1, commitment.Prove(0, attestation).Append(nil))).Errors[0] == nil, taken)
	}
}

func TestR15AThawAllowsForTheEvidencesClockThoughItsAdminCouldNot(t *testing.T) {
	for rules, frozenAgain := range map[uint32]bool{registry.MendedRules - 1: true, registry.MendedRules: false} {
		f := newFixtureUnder(t, brokertest.Terms(), rules)
		f.a.Do(f.calls(0, "ok")...)
		f.roundTrip()
		ahead := f.b.Env.Time.Add(time.Hour)
		evidence, later := f.otherHistory(ahead, 1)[0], f.otherHistory(ahead.Add(time.Minute), 1)[0]
		f.freezes(evidence)
		f.advance(2 * time.Minute)
		f.thaw(0)
		f.b.Step(later)
		_, frozen, _ := f.b.View().Receiver("a")
		f.equal(frozen, frozenAgain)
	}
}

func TestR17ABatchThatNeedsLaterRulesIsNeitherAdmittedNorRun(t *testing.T) {
	f, half := newFixtureUnder(t, brokertest.Terms(), registry.MendedRules-1), make([]byte, limit.PayloadBytes/2)
	deal := f.long(1)[0]
	deal.SetLegs([]contract.Leg{{To: appOf("a"), Payload: half}, {To: appOf("c"), Payload: half}})
	raw := f.b.Sign("gateway", deal)
	f.equal(f.pool().Admit(raw).Admission, mempool.Gap)
	tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "b"}, raw)
	f.equal(err, nil)
	f.equal(f.b.View().Admit(kv.Memory{}, tx, f.b.Env.Time), txn.ErrLaterRules)
	f.unchanged(f.b, raw, txn.ErrLaterRules)
	f.upgrade(f.b)
	f.equal(f.pool().Admit(raw).Admission, mempool.Accepted)
}
