package sighting

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"testing"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/route"
)

// listing is a book of customs, by whose records these ledgers list one key.
func listing(t *testing.T, listed identity.PublicKey, ledgers ...string) *Book {
	config := ofCustoms(route.TrustRoot{})
	config.File = filepath.Join(t.TempDir(), "book")
	config.Settlement = func(string) []byte { return []byte("settlement") }
	config.LedgersOf = func(key identity.PublicKey) []string {
		return map[identity.PublicKey][]string{listed: ledgers}[key]
	}
	return Open(config, discard)
}

func TestANodeThatIsNoLongerListedIsShownOrdersAndNothingElse(t *testing.T) {
	author, removed := identity.PublicKey{1}, identity.NewKey()
	book := listing(t, author, "port")
	book.see("port", route.TrustRoot{}, []byte("sighting"))
	handover := &sightingv1.Handover{Height: math.MaxUint64, Attestation: []byte("handover")}
	must(t, book.keep("port", author, listOf(nil, handover)))
	must(t, book.keepDismissal("port", author, []byte("order")))
	must(t, book.keepDismissal("customs", author, []byte("note")))
	node := serve(t, book)
	shown, err := Dismissals(t.Context(), node, removed, "port", nil)
	if fmt.Sprintf("%s", shown) != "[order]" || !errors.Is(err, ErrUnsure) {
		t.Errorf("a running node got %q, %v", shown, err)
	}
	shown, err = Ask(t.Context(), node, removed, Question{Ledger: "port", Height: 1})
	if fmt.Sprintf("%s", shown) != "[order]" || connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a starting node got %q, %v", shown, err)
	}
	for _, of := range []string{"", "bank", "customs", "port/../customs"} {
		shown, err := Dismissals(t.Context(), node, removed, of, nil)
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("asking about %q: %q, %v", of, shown, err)
		}
	}
	if Dismiss(t.Context(), node, removed, []byte("another")) == nil {
		t.Error("an order that was refused passes for one that was kept")
	}
}

func TestAMemberThatListsASiblingsKeyDoesNotPublishItsNotes(t *testing.T) {
	sibling := identity.NewKey()
	book := listing(t, identity.Public(sibling), "customs", "port")
	must(t, Dismiss(t.Context(), serve(t, book), sibling, []byte("note")))
	for of, want := range map[string]int{"customs": 1, "port": 0} {
		if kept, err := book.handoversFrom(t.Context(), of, math.MaxUint64); len(kept) != want {
			t.Errorf("it keeps %q for %s, %v", kept, of, err)
		}
	}
}

func TestTheLatestOrdersOutlastTheirAuthorsAndCrowdOutNothing(t *testing.T) {
	const last = 2 * mostAttestations
	successor := identity.PublicKey{255}
	book := listing(t, successor, "port")
	for author := range byte(last + 1) {
		order := &sightingv1.Handover{
			Height: math.MaxUint64, TimeUnixMs: int64(author), Attestation: fmt.Append(nil, author),
		}
		must(t, book.keepAs("port", identity.PublicKey{author}.String()+dismissalSuffix, listOf(nil, order)))
	}
	must(t, book.keepDismissal("port", successor, []byte("present")))
	shown, err := book.handoversFrom(t.Context(), "port", math.MaxUint64)
	if len(shown) != mostAttestations || fmt.Sprintf("%s", shown[:2]) != fmt.Sprintf("[present %d]", last) {
		t.Errorf("it shows %s, %v", shown, err)
	}
	if kept := len(book.allLists()); kept != mostAttestations+1 {
		t.Errorf("it keeps %d files", kept)
	}
}
