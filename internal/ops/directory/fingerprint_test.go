package directory

import (
	"fmt"
	"testing"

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
		"later": {&later, root}, "other first": {&otherFirst, root}, "forged": {&forged, root},
		"other key": {&stolen, root}, "other root": {&later, route.TrustRoot{Kind: "some", Data: []byte("thieves")}},
	} {
		roll := Roll{Ledger: "port", Entries: []Entry{e}}
		if _, found := roll.Find(t.Context(), Entry{&first, root}.Fingerprint()); found != (name == "later") {
			t.Errorf("%s: found is %v", name, found)
		}
	}
}

func TestAFingerprintOutlastsTheRenewalOfARoot(t *testing.T) {
	record := &member.Record{Network: "net", Name: "bank"}
	root := cosmos.Root{ExpiresMs: 1000, ChainID: "bank", Validators: []cosmos.Validator{{Key: [32]byte{1}, Power: 1}}}
	sent := Entry{record, root.TrustRoot()}.Fingerprint()
	root.ExpiresMs, root.After = 2000, 9
	var wrong error
	if now := (Entry{record, root.TrustRoot()}).Fingerprint(); now != sent {
		wrong = fmt.Errorf("the fingerprint went from %s to %s", sent, now)
	}
	openbug.Shows(t, "A Cosmos chain's fingerprint changes whenever it renews its trust root", wrong)
}
