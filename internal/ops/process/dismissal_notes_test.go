package process

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestAnOperatorCanOverruleAnyNoteThatANodeHeeds(t *testing.T) {
	for member, heeded := range map[string]bool{"ghost": true, "two,names": false, "": false} {
		w, tip, shown := shownAnOrder(t, 3, 0, 2)
		w.Name, w.PrivateKey, w.Layout = "port.node0", identity.NewKey(), netfile.Layout{Data: t.TempDir()}
		w.Ledger.Nodes = []netfile.Node{{Name: w.Name, Key: identity.Public(w.PrivateKey)}}
		w.Network.Ledgers = []netfile.Ledger{*w.Ledger}
		w.Latest = &latest{network: w.Network}
		note, err := json.Marshal(dismissalNote{Member: member, Shown: shown})
		if err != nil {
			t.Fatal(err)
		}
		if dismissal := w.heedNotes(tip, [][]byte{note}); (dismissal != nil) != heeded {
			t.Errorf("a note from %q gives %v", member, dismissal)
		} else if !heeded {
			continue
		}
		if err := w.proceed([]string{member}); err != nil || w.heedNotes(tip, [][]byte{note}) != nil {
			t.Errorf("a note from %q still counts: %v", member, err)
		}
	}
}

// fourShownAnOrder returns a ledger's nodes, which cannot reach each other, and a note of their dismissal.
func fourShownAnOrder(t *testing.T) ([]witnesses, hindsight.Tip, dismissalNote) {
	return someShownAnOrder(t, 4)
}

func someShownAnOrder(t *testing.T, count int) (nodes []witnesses, tip hindsight.Tip, dismissal dismissalNote) {
	w, tip, shown := shownAnOrder(t, 3, 0, 2)
	for i := range count {
		p := &process{Network: w.Network, Latest: &latest{network: w.Network}}
		p.Ledger, p.Name, p.PrivateKey = w.Ledger, fmt.Sprint("port.node", i), identity.NewKey()
		p.Index, p.Layout = i, netfile.In(t.TempDir())
		key := identity.Public(p.PrivateKey)
		w.Ledger.Nodes = append(w.Ledger.Nodes, netfile.Node{Name: p.Name, Key: key})
		seat, err := p.Layout.NewValidator(w.Ledger, i)
		if err != nil {
			t.Fatal(err)
		}
		w.Ledger.Validators = append(w.Ledger.Validators, seat)
		nodes = append(nodes, witnesses{process: p})
	}
	w.Network.Ledgers = []netfile.Ledger{*w.Ledger}
	return nodes, tip, dismissalNote{Member: "bank", Shown: shown}
}

// overruleOn returns the nodes' notes once their operators have overruled a sentence.
func overruleOn(t *testing.T, nodes []witnesses, sentence string) (notes [][]byte) {
	for _, w := range nodes {
		w.Latest.shown.Store("customs", sentence)
		if err := w.overrule([]string{"customs"}); err != nil {
			t.Fatal(err)
		}
		notes = append(notes, bookOf(w.process).OwnDismissal())
	}
	return notes
}

// restartAlone is the verdict of a new process that has only the node's own note.
func restartAlone(w witnesses, tip hindsight.Tip, dismissal dismissalNote) error {
	w.Latest = &latest{network: w.Network}
	return cmp.Or(w.heedNotes(tip, [][]byte{bookOf(w.process).OwnDismissal()}),
		w.heed(tip, dismissal.Member, dismissal.Shown))
}

func TestAnOverrulingOutlastsTheNodesThatWereTold(t *testing.T) {
	for told, holds := range map[int]bool{1: false, 2: true} {
		nodes, tip, dismissal := fourShownAnOrder(t)
		w := nodes[3]
		sentence := w.heed(tip, dismissal.Member, dismissal.Shown).Error()
		if err := w.heedNotes(tip, overruleOn(t, nodes[:told], sentence)); err != nil {
			t.Fatal(err)
		}
		if err := restartAlone(w, tip, dismissal); (err == nil) != holds {
			t.Errorf("with %d of 4 nodes told, a restart gives %v", told, err)
		}
	}
}

func TestTakingUpAnOverrulingKeepsAnotherDismissal(t *testing.T) {
	nodes, tip, dismissal := fourShownAnOrder(t)
	w := nodes[3]
	if err := w.leave(t.Context(), dismissal); err != nil {
		t.Fatal(err)
	}
	if err := w.heedNotes(tip, overruleOn(t, nodes[:2], "another")); err != nil {
		t.Fatal(err)
	}
	if restartAlone(w, tip, dismissalNote{}) == nil {
		t.Error("the node's note has lost its dismissal")
	}
}

func TestAnotherDismissalKeepsAnOverruling(t *testing.T) {
	nodes, tip, dismissal := fourShownAnOrder(t)
	w := nodes[0]
	overruleOn(t, nodes[:1], "another")
	if err := w.leave(t.Context(), dismissal); err != nil {
		t.Fatal(err)
	}
	_ = restartAlone(w, tip, dismissal)
	if _, void := w.Latest.void.Load("another"); !void {
		t.Error("the node's note has lost its overruling")
	}
}

func TestANodeSignsNoOverrulingThatWasPlantedInItsNote(t *testing.T) {
	nodes, tip, dismissal := fourShownAnOrder(t)
	w := nodes[3]
	sentence := w.heed(tip, dismissal.Member, dismissal.Shown).Error()
	if err := bookOf(w.process).KeepOwnDismissal(overruleOn(t, nodes[:1], sentence)[0]); err != nil {
		t.Fatal(err)
	}
	if overruleOn(t, nodes[3:], "another"); restartAlone(w, tip, dismissal) == nil {
		t.Error("one sibling's word has become the node's own")
	}
}

// withTwoSpares returns six nodes, and the keys of their tip's four validators.
func withTwoSpares(t *testing.T) (nodes []witnesses, tip hindsight.Tip, seats []ed25519.PrivateKey) {
	nodes, tip, _ = someShownAnOrder(t, 6)
	var validators []identity.PublicKey
	for i := range 4 {
		seats = append(seats, identity.NewKey())
		validators = append(validators, identity.Public(seats[i]))
	}
	tip.Root = nodes[0].Network.TrustRoot(nodes[0].Ledger, validators)
	return nodes, tip, seats
}

// proveTo leaves what a link would, on which the holder has shown a key.
func proveTo(t *testing.T, w, holder witnesses, key ed25519.PrivateKey) {
	public := identity.Public(holder.PrivateKey)
	dir := filepath.Dir(w.Layout.Watermark(w.Name))
	if err := errors.Join(os.MkdirAll(dir, 0o700),
		os.WriteFile(filepath.Join(dir, "proven-"+public.String()), identity.ProvePossession(key, public), 0o600),
	); err != nil {
		t.Fatal(err)
	}
}

func TestSparesOverruleNothing(t *testing.T) {
	const retired, unheard = -1, -2
	for name, c := range map[string]struct {
		// proved has the seat that each signer has shown.
		proved []int
		holds  bool
	}{
		"two spares":                         {[]int{unheard, unheard}, false},
		"two spares that were validators":    {[]int{retired, retired}, false},
		"two spares and a validator":         {[]int{unheard, unheard, 0}, false},
		"two spares with a validator's key":  {[]int{0, 0, 0}, false},
		"two validators":                     {[]int{0, 1}, true},
		"four nodes, none of which is known": {[]int{unheard, unheard, unheard, unheard}, true},
	} {
		nodes, tip, seats := withTwoSpares(t)
		w, dismissal := nodes[5], dismissalNote{Member: "bank", Shown: nodes[5].withOwnWord(signedAway(tip))}
		for i, seat := range c.proved {
			if seat == retired {
				proveTo(t, w, nodes[i], identity.NewKey())
			} else if seat != unheard {
				proveTo(t, w, nodes[i], seats[seat])
			}
		}
		sentence := w.heed(tip, dismissal.Member, dismissal.Shown).Error()
		_ = w.heedNotes(tip, overruleOn(t, nodes[:len(c.proved)], sentence))
		if err := restartAlone(w, tip, dismissal); (err == nil) != c.holds {
			t.Errorf("after the word of %s, a restart gives %v", name, err)
		}
	}
}

// signedAway returns a settlement with bank, whose signer it makes the tip's admin.
func signedAway(tip hindsight.Tip) []byte {
	s := &registry.Settlement{Peer: "port"}
	s.Sign("test", "bank", identity.NewKey())
	tip.Registry.Admin = s.Signer
	return registry.Change{Settle: s}.Encode()
}

func TestAnOverrulingIsNoWordOnTheMembersNextDismissal(t *testing.T) {
	nodes, tip, order := fourShownAnOrder(t)
	w := nodes[0]
	_ = w.heed(tip, "bank", order.Shown)
	if err := cmp.Or(w.proceed([]string{"bank"}), w.heed(tip, "bank", order.Shown)); err != nil {
		t.Fatal(err)
	}
	if w.heed(tip, "bank", w.withOwnWord(signedAway(tip))) == nil || w.isOverruled("bank") {
		t.Error("the node is deaf to a settlement")
	}
}

func TestAnOverruledOrderHidesNoOther(t *testing.T) {
	nodes, tip, _ := fourShownAnOrder(t)
	w, admin := nodes[0], identity.NewKey()
	tip.Registry.Admin = registry.Key(identity.Public(admin))
	carriedOut := func(in Generation) []byte {
		key := identity.NewKey()
		seat := identity.Public(key)
		order := &Reseating{
			Network: "test", Ledger: "port", From: light.Fingerprint(tip.Root), Validators: []identity.PublicKey{seat},
		}
		order.Sign(admin)
		signature := ed25519.Sign(key, w.seatedIn(in, seatedBy(w.process, order)))
		word, err := json.Marshal(unseating{order, in, map[identity.PublicKey][]byte{seat: signature}})
		if err != nil {
			t.Fatal(err)
		}
		return word
	}
	var shown [][]byte
	for _, in := range []Generation{{Number: 1, Height: 5}, {Number: 1, Height: 9}} {
		shown = append(shown, carriedOut(in))
		if w.heed(tip, "bank", shown) == nil {
			t.Fatalf("the node is deaf to order %d", len(shown))
		}
		if err := cmp.Or(w.proceed([]string{"bank"}), w.heed(tip, "bank", shown)); err != nil {
			t.Fatalf("order %d cannot be overruled: %v", len(shown), err)
		}
	}
}
