package process

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/registry"
)

// isDismissedBy reports whether a ledger of four stands down for an order that seats so many of its validators, and
// one new one, once these of the four have each left their word.
func isDismissedBy(t *testing.T, kept int, signers ...int) bool {
	w, tip, shown := shownAnOrder(t, kept, signers...)
	return !w.unseatedIn(tip, shown).IsZero()
}

func shownAnOrder(t *testing.T, kept int, signers ...int) (witnesses, hindsight.Tip, [][]byte) {
	w := witnesses{process: &process{Network: &netfile.Network{Name: "test"}}}
	w.Ledger, w.Latest = new(netfile.Ledger), new(latest)
	w.Ledger.Name, w.Ledger.Engine = "port", comet.Name
	var keys []ed25519.PrivateKey
	var validators []identity.PublicKey
	for i := range 4 {
		keys = append(keys, identity.NewKey())
		validators = append(validators, identity.Public(keys[i]))
	}
	admin, root := identity.NewKey(), w.Network.TrustRoot(w.Ledger, validators)
	order := &Reseating{
		Network: "test", Ledger: "port", From: light.Fingerprint(root),
		Validators: append(validators[:kept:kept], identity.Public(identity.NewKey())),
	}
	order.Sign(admin)
	next := Generation{Number: 99, Height: 5}
	words := []unseating{{Order: order, Generation: next}}
	for _, i := range signers {
		signature := ed25519.Sign(keys[i], w.seatedIn(next, seatedBy(w.process, order)))
		words = append(words, unseating{nil, next, map[identity.PublicKey][]byte{validators[i]: signature}})
	}
	var shown [][]byte
	for _, word := range words {
		encoded, err := json.Marshal(word)
		if err != nil {
			t.Fatal(err)
		}
		shown = append(shown, encoded)
	}
	tip := hindsight.Tip{Root: root, Registry: &registry.Registry{Admin: registry.Key(identity.Public(admin))}}
	return w, tip, shown
}

func TestAnOrderDismissesOnlyOnTheWordOfMoreOfItsValidatorsThanMayLie(t *testing.T) {
	for name, c := range map[string]struct {
		kept    int
		signers []int
		want    bool
	}{
		"the order alone":           {1, nil, false},
		"one that it does not seat": {1, []int{3}, false},
		"one of four, twice":        {3, []int{0, 0}, false},
		"two of four":               {3, []int{0, 2}, true},
	} {
		if got := isDismissedBy(t, c.kept, c.signers...); got != c.want {
			t.Errorf("%s: dismissed is %v", name, got)
		}
	}
}

func TestOneValidatorCannotHaltALedgerWithAnUnusedOrderThatSeatsIt(t *testing.T) {
	var wrong error
	if isDismissedBy(t, 1, 0) {
		wrong = errors.New("its word alone has dismissed the other three")
	}
	openbug.Shows(t, "An unused order for fewer than four validators lets any one of them halt its ledger", wrong)
}
