package host_test

import "testing"

func TestOnlyAKeyThatReplacesAnotherNeedsABlockOfItsOwn_R19(t *testing.T) {
	f := newFixture(t)
	if len(f.Host.Pending()) != 1 || f.Host.Backlogged() {
		t.Errorf("with a first key, %d wait, and backlogged is %t", len(f.Host.Pending()), f.Host.Backlogged())
	}
	for _, last := range []string{"waits", "is in a block"} {
		f.peer.ReplaceKey()
		if f.Host.Offer(f.peer.Announcement, ""); !f.Host.Backlogged() {
			t.Errorf("a later key needs no block while the one before %s", last)
		}
		if f.Step(); len(f.Host.Pending()) > 0 {
			t.Error("a block left a key behind")
		}
	}
}
