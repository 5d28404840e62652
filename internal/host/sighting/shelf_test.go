package sighting

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/route"
)

func TestOneMembersLongListsSwellNoObjectAndHideNoOtherList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liars = 4
		honest, listed := identity.PublicKey{255}, byte(liars)
		config := Config{File: filepath.Join(t.TempDir(), "book"), Key: identity.NewKey()}
		config.LedgersOf = func(node identity.PublicKey) []string {
			if node[0] < listed {
				return []string{"bank"}
			}
			return []string{"port"}
		}
		stored, err := archive.Open(archive.Config{
			Dir: t.TempDir(), Ledger: "customs", Key: config.Key,
			Nodes: []identity.PublicKey{identity.Public(config.Key)},
		})
		must(t, err)
		config.Shelf = new(stored.Recovery())
		config.Incoming = func(...string) ([]route.Receiver, error) { return nil, nil }
		book := Open(config, discard)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go book.shelve(ctx)
		leave := func(peer string, node identity.PublicKey, size int) []archive.Object {
			list := listOf(nil, &sightingv1.Handover{Height: 1, Attestation: make([]byte, size)})
			must(t, book.keep(peer, node, list))
			time.Sleep(2 * tellGap)
			objects, err := config.Shelf.List(ctx, shelfPrefix, false)
			must(t, err)
			return objects
		}
		for node := range byte(liars) {
			leave("bank", identity.PublicKey{node}, mostListBytes-32)
		}
		for _, o := range leave("port", honest, 100) {
			if content, err := config.Shelf.Get(ctx, o); err != nil || len(content) > 2*mostListBytes {
				t.Errorf("%s has %d bytes: %v", o.Name, len(content), err)
			}
		}
		config.File = filepath.Join(t.TempDir(), "book")
		restored := Open(config, discard)
		must(t, restored.Unshelve(ctx, *config.Shelf))
		if got := restored.allLists(); len(got) != liars+1 {
			t.Errorf("a restore finds %q", got)
		}
		listed = 0
		if objects := leave("bank", identity.PublicKey{liars}, 100); len(objects) != 1 {
			t.Errorf("once those nodes have left, the archive has %v", objects)
		}
	})
}

func TestANodeShelvesNothingUntilItHasAState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{File: filepath.Join(t.TempDir(), "book"), Key: identity.NewKey()}
		config.LedgersOf = func(identity.PublicKey) []string { return []string{"bank"} }
		stored, err := archive.Open(archive.Config{
			Dir: t.TempDir(), Ledger: "customs", Key: config.Key,
			Nodes: []identity.PublicKey{identity.Public(config.Key)},
		})
		must(t, err)
		var hasState atomic.Bool
		config.Shelf, config.Incoming = new(stored.Recovery()), func(...string) ([]route.Receiver, error) {
			if !hasState.Load() {
				return nil, errors.New("no state")
			}
			return nil, nil
		}
		book := Open(config, discard)
		go book.shelve(t.Context())
		must(t, book.keep("bank", identity.PublicKey{1}, listOf(nil, &sightingv1.Handover{Height: 1})))
		for want := range 2 {
			time.Sleep(2 * tellGap)
			if objects, err := config.Shelf.List(t.Context(), shelfPrefix, false); err != nil || len(objects) != want {
				t.Errorf("the archive has %d objects, want %d: %v", len(objects), want, err)
			}
			hasState.Store(true)
		}
	})
}
