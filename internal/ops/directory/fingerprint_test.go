package directory

import (
	"testing"

	"tidewater.example/ferry/internal/network/identity"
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
