package identity

import "testing"

func TestOnlyTheFirstProofOfAKeyIsChecked(t *testing.T) {
	key, first, second := NewKey(), Public(NewKey()), Public(NewKey())
	proofs := [][]byte{ProvePossession(NewKey(), second), ProvePossession(key, first), ProvePossession(key, second)}
	if !Possesses(first, Public(key), proofs) {
		t.Error("the holder's proof was passed over")
	}
	if Possesses(second, Public(key), proofs) {
		t.Error("a second signature was checked")
	}
	if Possesses(Public(NewKey()), Public(key), proofs) {
		t.Error("another's proof was taken for a stranger's")
	}
}
