package admin

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// Nodes a to c are validators, x is a spare, and s and t are silent. Node d answers without the fourth key.
func TestAKeyIsAwayOnlyOnTheWordOfOverAThirdOfTheValidators(t *testing.T) {
	const names = "abcdxst"
	for _, c := range []struct{ name, passedOn, here, want string }{
		{"two validators have heard it from its holder", "a=s b=s", "", "s"},
		{"it has had two holders", "a=st b=st c=st", "", "st"},
		{"only one has heard of its last holder", "a=s b=st", "", "st"},
		{"its file is on this machine", "x=t", "s", "st"},
		{"its owner names another", "d=s", "", ""},
		{"its owner and a spare name another", "d=s x=s", "", ""},
		{"one validator says so again and again", "a=sss d=s x=s", "", ""},
		{"it comes behind more proofs than are checked", "a=dddds b=dddds", "", ""},
	} {
		seats := &Seats{held: map[string][]identity.PublicKey{"d": nil, "x": nil}}
		for _, name := range names {
			seats.nodes = append(seats.nodes, netfile.Node{Name: string(name), Key: identity.PublicKey{byte(name)}})
		}
		var fourth ed25519.PrivateKey
		for _, name := range names[:4] {
			fourth = identity.NewKey()
			if seats.Validators = append(seats.Validators, identity.Public(fourth)); name != 'd' {
				seats.held[string(name)] = []identity.PublicKey{identity.Public(fourth)}
			}
		}
		answers := make([]*memberv1.ValidatorsResponse, len(names))
		for _, said := range strings.Fields(c.passedOn) {
			answer := new(memberv1.ValidatorsResponse)
			for _, holder := range []byte(said[2:]) {
				answer.Proofs = append(answer.Proofs, identity.ProvePossession(fourth, identity.PublicKey{holder}))
			}
			answers[strings.IndexByte(names, said[0])] = answer
		}
		seats.findAway(answers, func(identity.PublicKey) string { return c.here })
		away := slices.Sorted(slices.Values(seats.away[identity.Public(fourth)]))
		if got := strings.Join(away, ""); got != c.want {
			t.Errorf("%s: the key is away with %q, want %q", c.name, got, c.want)
		}
	}
}
