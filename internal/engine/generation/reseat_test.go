package generation

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
)

func TestAnOrderCountsAsCarriedOutOnlyOnItsOwnValidatorsWord(t *testing.T) {
	order, next := new(Reseating), Generation{Number: 1}
	var nodes []Stranger
	for i := range 5 {
		key, node := identity.NewKey(), light.Node{Name: fmt.Sprint(i), Key: identity.Public(identity.NewKey())}
		proofs := [][]byte{identity.ProvePossession(key, node.Key)}
		if nodes = append(nodes, Stranger{Node: node, Generation: next, Proofs: proofs}); i > 0 {
			order.Validators = append(order.Validators, identity.Public(key))
		}
	}
	// The first node is a spare.
	for count, want := range []bool{false, false, false, true} {
		if order.IsCarriedOut(next, nodes[:count]) != want {
			t.Errorf("with %d nodes, it is not %v", count, want)
		}
	}
}
