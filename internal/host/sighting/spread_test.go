package sighting

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

func numbered(height uint64) *ledgerv1.Block {
	return &ledgerv1.Block{Height: height, Attestation: fmt.Append(nil, height), TransactionBytes: 1}
}

func TestOnlyABlockThatDoesWorkIsToBeTold(t *testing.T) {
	book := Open(Config{}, discard)
	for _, c := range []struct {
		name  string
		block *ledgerv1.Block
		told  bool
	}{
		{"the first", &ledgerv1.Block{Height: 1}, true},
		{"an empty one", &ledgerv1.Block{Height: 2}, false},
		{"one with a transaction", numbered(3), true},
		{"one in which a call expires", &ledgerv1.Block{Height: 4, Verdicts: []byte{1}}, true},
		{"an empty one after a gap", &ledgerv1.Block{Height: 9}, true},
	} {
		book.Published(c.block, nil)
		if told := len(book.own.untold[0]) > 0; told != c.told {
			t.Fatalf("%s: %v", c.name, told)
		} else if told {
			<-book.own.untold[0]
		}
	}
}

func TestTheFirstTwoPeersThatWillKeepALedgersBlocksGetThem(t *testing.T) {
	var peers []*Book
	var keepers [][]ledger.Node
	for i := range 6 {
		config := ofCustoms(route.TrustRoot{}, "port")
		if i == 0 {
			config = ofCustoms(route.TrustRoot{}) // It has not approved port.
		}
		config.File = filepath.Join(t.TempDir(), "book")
		peers = append(peers, Open(config, discard))
		keepers = append(keepers, []ledger.Node{serve(t, peers[i])})
	}
	config := ofCustoms(route.TrustRoot{}, "port")
	config.Ledger, config.File = "port", filepath.Join(t.TempDir(), "book")
	config.Keepers = func() [][]ledger.Node { return keepers }
	port := Open(config, discard)
	var spreading sync.WaitGroup
	t.Cleanup(spreading.Wait)
	spreading.Go(func() {
		port.Spread(t.Context(), func(height uint64) (*ledgerv1.Block, error) { return numbered(height), nil })
	})
	await := func(from uint64, block string) {
		t.Helper()
		want := []string{"[]", block, block, "[]", "[]", "[]"}
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			var got []string
			for _, peer := range peers {
				kept, err := peer.handoversFrom(t.Context(), "port", from)
				must(t, err)
				got = append(got, fmt.Sprintf("%s", kept))
			}
			if slices.Equal(got, want) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("from block %d the peers have %s", from, got)
			}
		}
	}
	port.Published(numbered(5), nil)
	await(1, "[5]")
	port.Published(numbered(9), []uint64{7})
	await(8, "[9]")
	await(1, "[7]")
}
