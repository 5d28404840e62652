package identity

import "testing"

func TestEachHolderOfAKeyIsFoundAmongMixedProofs(t *testing.T) {
	key, first, second := NewKey(), Public(NewKey()), Public(NewKey())
	proofs := [][]byte{ProvePossession(key, first), ProvePossession(key, second)}
	if !Possesses(first, Public(key), proofs) || !Possesses(second, Public(key), proofs) {
		t.Error("a holder's proof was passed over")
	}
	if Possesses(Public(NewKey()), Public(key), proofs) {
		t.Error("another's proof was taken for a stranger's")
	}
}
