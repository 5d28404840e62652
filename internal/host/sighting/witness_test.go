package sighting

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

var discard = slog.New(slog.DiscardHandler)

// serve answers from a book until the test ends.
func serve(t testing.TB, book interface{ Register(*connect.Server) }) ledger.Node {
	services, key := connect.NewServer(), identity.NewKey()
	book.Register(services)
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	must(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = rpcserver.Serve(t.Context(), listener, services, rpcserver.ServerConfig{Key: key, Logger: discard})
	})
	return ledger.Node{Address: listener.Addr().String(), Key: identity.Public(key)}
}

// ofCustoms is a node of a ledger that has taken segment 5 from port, and for which every caller is of these ledgers.
func ofCustoms(root route.TrustRoot, callers ...string) Config {
	return Config{
		Ledger: "customs", Key: identity.NewKey(), LedgersOf: func(identity.PublicKey) []string { return callers },
		Moved: func(route.Hash) ([]string, route.Hash, error) { return []string{"port"}, route.Hash{}, nil },
		Incoming: func(...string) ([]route.Receiver, error) {
			return []route.Receiver{{Source: "port", Root: root, Cursor: route.Cursor{Segment: 5}}}, nil
		},
	}
}

func (b *Book) see(peer string, root route.TrustRoot, attestation []byte) {
	b.Note(root, &route.Heading{
		Seal: route.Seal{Source: peer, Head: route.Cursor{Segment: 5}}, Proof: route.Proof{Attestation: attestation},
	})
}

func TestASightingIsWrittenAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{File: filepath.Join(t.TempDir(), "book")}
		book := Open(config, discard)
		ctx, stop := context.WithCancel(t.Context())
		go book.Run(ctx)
		book.see("port", route.TrustRoot{}, []byte("seen"))
		synctest.Wait()
		if kept := Open(config, discard).attestationsOf("port"); len(kept) != 1 {
			t.Errorf("a kill leaves %q", kept)
		}
		stop()
		synctest.Wait()
	})
}

func TestALedgerThatListsAnothersKeyHidesNothingFromIt(t *testing.T) {
	book := Open(ofCustoms(route.TrustRoot{}, "bank", "port"), discard)
	book.see("bank", route.TrustRoot{}, []byte("bank"))
	book.see("port", route.TrustRoot{}, []byte("port"))
	node := serve(t, book)
	for named, want := range map[string]string{"port": "port", "": "bank port"} {
		got, err := Ask(t.Context(), node, identity.NewKey(), Question{Ledger: named, Height: 1, Head: 5})
		if string(bytes.Join(got, []byte(" "))) != want || err != nil {
			t.Errorf("asking as %q: %q, %v", named, got, err)
		}
	}
	_, err := Ask(t.Context(), node, identity.NewKey(), Question{Ledger: "mint", Height: 1})
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("asking about a third ledger: %v", err)
	}
}

func TestANodeThatMayHaveTakenMoreThanItShowsHasNotAnswered(t *testing.T) {
	config, old := ofCustoms(route.TrustRoot{}, "port"), Question{Ledger: "port", Height: 8, Head: 4}
	_, err := Ask(t.Context(), serve(t, Open(config, discard)), config.Key, old)
	if !errors.Is(err, ErrOldData) || !strings.Contains(err.Error(), "has taken segment 5") {
		t.Errorf("a node with an empty book: %v", err)
	}
	config.Incoming = func(...string) ([]route.Receiver, error) { return nil, errors.New("no state") }
	node := serve(t, Open(config, discard))
	if _, err := Ask(t.Context(), node, config.Key, old); err == nil {
		t.Error("a node with no state answered")
	}
	if _, err := Ask(t.Context(), node, config.Key, Question{Ledger: "port"}); err != nil {
		t.Errorf("one founder does not answer another: %v", err)
	}
	for name, config := range map[string]Config{"empty": config, "old": ofCustoms(route.TrustRoot{}, "port")} {
		book := Open(config, discard)
		book.SetBehind(true)
		if _, err := Ask(t.Context(), serve(t, book), config.Key, Question{Ledger: "port", Head: 5}); err == nil {
			t.Errorf("a node answered that knows its data to be %s", name)
		}
	}
}

func TestAnEmptyBookBorrowsTheLatestTrueSightingOfItsSiblings(t *testing.T) {
	key := identity.NewKey()
	root := quorum.Root([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
	block := func(height uint64) []byte {
		signed, err := quorum.Attest(root, []ed25519.PrivateKey{key}, quorum.Header{Height: height})
		must(t, err)
		return signed
	}
	config := ofCustoms(root, "customs")
	for _, seen := range [][]byte{block(7), block(9), []byte("forged")} {
		sibling := Open(config, discard)
		sibling.see("port", root, seen)
		config.Siblings = live.Of(append(config.Siblings.Get(), serve(t, sibling)))
	}
	book := Open(config, discard)
	var borrowing sync.WaitGroup
	t.Cleanup(borrowing.Wait)
	borrowing.Go(func() { book.Borrow(t.Context(), attest.NewVerifiers()) })
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		book.Published(numbered(1), nil)
		if held := book.attestationsOf("port"); len(held) == 1 && bytes.Equal(held[0], block(9)) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the book has %q", held)
		}
	}
}

func TestOnlyANodesOperatorNamesAbsentMembers(t *testing.T) {
	config, named := ofCustoms(route.TrustRoot{}, "customs"), make(chan []string, 3)
	config.Proceed = func(without []string) error {
		named <- without
		return nil
	}
	node := serve(t, Open(config, discard))
	err := Proceed(t.Context(), node, identity.NewKey(), []string{"bank"})
	if connect.CodeOf(err) != connect.CodePermissionDenied || len(named) > 0 {
		t.Errorf("a sibling got %v", err)
	}
	if must(t, Proceed(t.Context(), node, config.Key, []string{"bank"})); len(named) != 1 {
		t.Error("the node has not heard its own key")
	}
}

func TestAPeerThatTakesNoRecordStillAnswersAnAddedNode(t *testing.T) {
	config := ofCustoms(route.TrustRoot{})
	config.IsAdded = func(peer string, _ identity.PublicKey, record []byte) bool {
		return peer == "port" && string(record) == "later"
	}
	book := Open(config, discard)
	book.see("port", route.TrustRoot{}, []byte("seen"))
	node := serve(t, book)
	for record, isShown := range map[string]bool{"later": true, "earlier": false} {
		q := Question{Ledger: "port", Head: 5, Record: []byte(record)}
		shown, err := Ask(t.Context(), node, identity.NewKey(), q)
		if (err == nil) != isShown || (len(shown) > 0) != isShown {
			t.Errorf("with the %s record it shows %q: %v", record, shown, err)
		}
	}
}
