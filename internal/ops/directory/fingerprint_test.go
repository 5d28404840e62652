package directory

import (
	"fmt"
	"testing"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

func TestAFingerprintStandsOnlyForTheMembersOwnRecords(t *testing.T) {
	key, root := identity.NewKey(), route.TrustRoot{Kind: "some", Data: []byte("validators")}
	first := member.Record{Network: "net", Name: "port", Key: identity.Public(key), Description: []byte("here")}
	later := member.Record{Network: "net", Name: "port", Number: 1, Description: []byte("there")}
	later.Append(first.Appendix())
	later.Sign(key)
	otherFirst, forged, stolen := first, later, later
	otherFirst.Description = later.Description
	forged.Relays = []member.Relay{{Name: "port.thief", Key: [32]byte{1}}}
	stolen.Sign(identity.NewKey())
	for name, e := range map[string]Entry{
		"later": {Record: &later, Root: root}, "other first": {Record: &otherFirst, Root: root},
		"forged": {Record: &forged, Root: root}, "other key": {Record: &stolen, Root: root},
		"other root": {Record: &later, Root: route.TrustRoot{Kind: "some", Data: []byte("thieves")}},
	} {
		roll := Roll{Ledger: "port", Entries: []Entry{e}}
		sent := Entry{Record: &first, Root: root}.Fingerprint()
		if _, found := roll.Find(t.Context(), sent); found != (name == "later") {
			t.Errorf("%s: found is %v", name, found)
		}
	}
}

func TestAFingerprintOutlastsTheRenewalOfARoot(t *testing.T) {
	record := &member.Record{Network: "net", Name: "bank"}
	root := cosmos.Root{ExpiresMs: 1000, ChainID: "bank", Validators: []cosmos.Validator{{Key: [32]byte{1}, Power: 1}}}
	sent := Entry{Record: record, Root: root.TrustRoot()}.Fingerprint()
	root.ExpiresMs, root.After = 2000, 9
	var wrong error
	if now := (Entry{Record: record, Root: root.TrustRoot()}).Fingerprint(); now != sent {
		wrong = fmt.Errorf("the fingerprint went from %s to %s", sent, now)
	}
	openbug.Shows(t, "A Cosmos chain's fingerprint changes whenever it renews its trust root", wrong)
}

// Root n is made at second n, and lasts three. The fingerprint was sent under root 0.
func TestOnlyARootThatWillBeRenewedInTimeStandsForThePresentOne(t *testing.T) {
	rollAt := func(n int64) *Roll {
		root := cosmos.Root{
			ExpiresMs: 1000 * (n + 3), After: uint64(n), ChainID: "bank",
			Validators: []cosmos.Validator{{Key: [32]byte{1}, Power: n + 1}},
		}
		return &Roll{Entries: []Entry{{Record: &member.Record{Network: "net", Name: "bank"}, Root: root.TrustRoot()}}}
	}
	former := []*memberv1.FormerRoot{
		{Ledger: "bank", Root: []byte("junk")},
		{Ledger: "bank", Root: route.TrustRoot{Kind: cosmos.Kind, Data: []byte("junk")}.Encode()},
		{Ledger: "nobody", Root: rollAt(0).Entries[0].Root.Encode()},
		{Ledger: "bank", Root: rollAt(0).Entries[0].Root.Encode()},
	}
	for _, c := range []struct {
		shown, nowMs int64
		want         bool
	}{{1, 1000, true}, {1, 1999, true}, {2, 2010, false}, {1, 3001, false}, {0, 9000, false}} {
		earlier := rollAt(c.shown).undo(former, time.UnixMilli(c.nowMs), func(r *Roll) bool {
			return r.Fingerprint() == rollAt(0).Fingerprint()
		})
		if (earlier != nil) != c.want {
			t.Errorf("beside root %d at %d ms, root 0 is taken: %v", c.shown, c.nowMs, !c.want)
		}
	}
}
