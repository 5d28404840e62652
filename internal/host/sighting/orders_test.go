package sighting

import (
	"fmt"
	"math"
	"slices"
	"testing"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/limit"
)

// newDisk is the book of one of four nodes of customs, whose records list no node of port, once it has copied.
func newDisk(t *testing.T, lenders ...*Book) *Book {
	book := listing(t, identity.PublicKey{})
	book.config.LedgersOf = func(identity.PublicKey) []string { return []string{"customs"} }
	book.config.Siblings = live.Of(make([]ledger.Node, 3))
	for _, lender := range lenders {
		must(t, book.copyListsOnce(t.Context(), serve(t, lender)))
	}
	return book
}

func wantOrder(t *testing.T, book *Book) {
	t.Helper()
	removed, _ := service{book}.answerStranger(t.Context(),
		&sightingv1.AttestationsRequest{Ledger: "port", Next: math.MaxUint64})
	running, _ := book.handoversFrom(t.Context(), "port", math.MaxUint64)
	starting, _ := book.handoversFrom(t.Context(), "port", 1)
	for asker, shown := range [][][]byte{removed.GetAttestations(), running, starting} {
		if !slices.ContainsFunc(shown, func(item []byte) bool { return string(item) == "order" }) {
			t.Fatalf("asker %d is shown %d items, and not the order", asker, len(shown))
		}
	}
}

func TestAnOrderOutlastsEveryDiskItsAuthorAndALiar(t *testing.T) {
	sound := []*Book{newDisk(t), newDisk(t), newDisk(t)}
	for _, book := range sound {
		must(t, book.keepDismissal("port", identity.PublicKey{1}, []byte("order")))
	}
	for round := range 2 * len(sound) {
		liar := newDisk(t)
		for author := range byte(mostAttestations) {
			lie := append(make([]byte, round%2*(limit.AttestationBytes-2)), byte(round), author)
			must(t, liar.keepDismissal("port", identity.PublicKey{author}, lie))
		}
		sound = append(sound[1:], newDisk(t, liar, sound[1], sound[2]))
		wantOrder(t, sound[2])
		if _, vouched := sound[2].ordersOf("port", sound[2].listNames("port")); vouched != 1 {
			t.Fatalf("disk %d vouches for %d orders", round, vouched)
		}
	}
}

func TestAnOrderThatOneNodeHadIsPassedOn(t *testing.T) {
	book := newDisk(t)
	must(t, book.keepDismissal("port", identity.PublicKey{1}, []byte("order")))
	must(t, book.keepDismissal("customs", identity.PublicKey{1}, []byte("note")))
	for range 3 {
		for lent := range book.lendable() {
			if _, err := identity.ParsePublicKey(lent.GetNode()); err == nil || lent.GetLedger() != "port" {
				t.Errorf("it lends a note, or what an earlier release takes for a list: %v", lent)
			}
		}
		book = newDisk(t, book)
		must(t, book.makeRoom("port"))
		wantOrder(t, book)
	}
}

func TestALenderLeavesOnlySoManyBundlesAndNoNote(t *testing.T) {
	book := newDisk(t)
	lend := func(peer string) int {
		lent := &sightingv1.LendResponse{Ledger: peer, Node: vouchedOrders, List: bundleOf([][]byte{{1}})}
		must(t, book.keepLent(identity.PublicKey{1}, lent))
		return len(book.listNames(peer))
	}
	if lend("customs")+lend("port/../customs") > 0 {
		t.Error("it keeps a bundle among its own ledger's notes")
	}
	kept := 0
	for i := range mostBundles + 1 {
		kept += lend(fmt.Sprint("peer", i))
	}
	if kept != mostBundles {
		t.Errorf("it keeps %d bundles", kept)
	}
}

// The one node that had the order from its author has left, and each new disk copies from the last and from a liar.
func TestAnOrderThatOneNodeHadOutlastsALiarsRumours(t *testing.T) {
	book := newDisk(t)
	must(t, book.keepDismissal("port", identity.PublicKey{1}, []byte("order")))
	wantOrder(t, newDisk(t, book))
	// From the second copy on, the liar's vouched bundle has the first turn, so the order's place doubles with each.
	var wrong error
	for round := byte(0); round < 16 && wrong == nil; round++ {
		liar := newDisk(t)
		for author := range byte(mostAttestations) {
			must(t, liar.keepDismissal("port", identity.PublicKey{author}, []byte{round, author}))
		}
		book = newDisk(t, liar, book)
		shown, _ := book.ordersOf("port", book.listNames("port"))
		if !slices.ContainsFunc(shown, func(item []byte) bool { return string(item) == "order" }) {
			wrong = fmt.Errorf("it is gone after %d copies", round+1)
		}
	}
	openbug.Shows(t, "A liar can crowd out a reseat's order at nodes that missed it", wrong)
}
