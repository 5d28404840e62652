package sighting

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

func numbered(height uint64) *ledgerv1.Block {
	return &ledgerv1.Block{Height: height, Attestation: fmt.Append(nil, height), TransactionBytes: 1}
}

func TestOnlyABlockThatDoesWorkIsToBeTold(t *testing.T) {
	book := Open(Config{}, discard)
	seal := route.Seal{Network: "test", Source: "port", Destination: "bank", Head: route.Cursor{Segment: 1}}
	for _, c := range []struct {
		name  string
		block *ledgerv1.Block
		told  bool
	}{
		{"the first", &ledgerv1.Block{Height: 1}, true},
		{"an empty one", &ledgerv1.Block{Height: 2}, false},
		{"one with a transaction", numbered(3), true},
		{"one in which a call expires", &ledgerv1.Block{Height: 4, Verdicts: []byte{1}}, true},
		{"one in which a timer fires", &ledgerv1.Block{Height: 5, Steps: 1}, true},
		{"one that only seals", &ledgerv1.Block{Height: 6, Statements: [][]byte{seal.Statement()}}, true},
		{"an empty one after a gap", &ledgerv1.Block{Height: 9}, true},
	} {
		book.Published(c.block, nil)
		if told := len(book.own.untold) > 0; told != c.told {
			t.Fatalf("%s: %v", c.name, told)
		} else if told {
			<-book.own.untold
		}
	}
}

// spreading is a node of port, and its keepers.
type spreading struct {
	*testing.T
	*Book
	peers   []*Book
	keepers [][]ledger.Node
}

// among has a peer for each sign: + takes lists, - refuses them, and ? never answers.
func among(t *testing.T, peers string) *spreading {
	s := &spreading{T: t}
	for _, sign := range peers {
		config := ofCustoms(route.TrustRoot{}, "port")
		if sign == '-' {
			config = ofCustoms(route.TrustRoot{}) // It has not approved port.
		}
		config.File = filepath.Join(t.TempDir(), "book")
		s.peers = append(s.peers, Open(config, discard))
		node := serve(t, s.peers[len(s.peers)-1])
		if sign == '?' {
			deaf, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			must(t, err)
			t.Cleanup(func() { _ = deaf.Close() })
			node.Address = deaf.Addr().String()
		}
		s.keepers = append(s.keepers, []ledger.Node{node})
	}
	config := ofCustoms(route.TrustRoot{}, "port")
	config.Ledger, config.File = "port", filepath.Join(t.TempDir(), "book")
	config.Keepers = func() [][]ledger.Node { return s.keepers }
	s.Book = Open(config, discard)
	if !strings.Contains(peers, "?") {
		s.standInAfter = time.Hour // A busy machine must not pass for a silent peer.
	}
	return s
}

func (s *spreading) start() {
	var running sync.WaitGroup
	s.Cleanup(running.Wait)
	running.Go(func() {
		s.Spread(s.Context(), func(height uint64) (*ledgerv1.Block, error) { return numbered(height), nil })
	})
}

// await takes each peer's blocks from a height on.
func (s *spreading) await(from uint64, want string) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var got []byte
		for _, peer := range s.peers {
			kept, err := peer.handoversFrom(s.Context(), "port", from)
			must(s.T, err)
			got = fmt.Appendf(got, "%s", kept)
		}
		if string(got) == want {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("from block %d the peers have %s", from, got)
		}
	}
}

func TestTheFirstTwoPeersThatWillKeepALedgersBlocksGetThem(t *testing.T) {
	for peers, want := range map[string]string{"-+++++": "[][N][N][][][]", "+-+": "[N][][N]"} {
		port := among(t, peers)
		port.start()
		port.Published(numbered(5), nil)
		port.await(1, strings.ReplaceAll(want, "N", "5"))
		port.Published(numbered(9), []uint64{7})
		port.await(8, strings.ReplaceAll(want, "N", "9"))
		port.await(1, strings.ReplaceAll(want, "N", "7"))
	}
}

func TestSilentPeersAreNotWaitedFor(t *testing.T) {
	port, began := among(t, "???????+"), time.Now()
	port.start()
	port.Published(numbered(5), nil)
	if port.await(1, "[][][][][][][][5]"); time.Since(began) > tellWithin {
		t.Errorf("it took %v", time.Since(began))
	}
}

func TestAKeepersProofIsWeighedBeforeAListReplacesIt(t *testing.T) {
	port, weighed := among(t, "+"), make(chan string, 100)
	must(t, port.peers[0].keep("port", identity.Public(port.config.Key), listOf(nil, handoverOf(numbered(7)))))
	port.config.Weigh = func(_ context.Context, _ string, untrusted [][]byte) error {
		weighed <- fmt.Sprintf("%s", untrusted)
		return errors.New("this history is false")
	}
	port.Published(numbered(5), nil)
	port.Published(numbered(9), nil)
	port.start()
	for range 2 {
		select {
		case got := <-weighed:
			if got != "[7]" {
				t.Fatal(got)
			}
		case <-time.After(time.Minute):
			t.Fatal("nothing was weighed")
		}
	}
}

func TestAnUnheardKeeperKeepsItsListUntilItIsHeard(t *testing.T) {
	port := among(t, "+++")
	must(t, port.peers[0].keep("port", identity.Public(port.config.Key), listOf(nil, handoverOf(numbered(7)))))
	var isHeard atomic.Bool
	port.config.LedgersOf = func(key identity.PublicKey) []string { return []string{key.String()} }
	port.config.IsUnheard = func(peer string) bool { return peer == port.keepers[0][0].Key.String() && !isHeard.Load() }
	port.start()
	port.Published(numbered(9), nil)
	port.await(1, "[7][9][9]")

	isHeard.Store(true)
	port.Published(numbered(10), nil)
	port.await(1, "[10][10][9]")
}

func TestANodeTellsNoKeeperUntilItsStartIsOver(t *testing.T) {
	port := among(t, "+")
	port.SetStarting(true)
	port.Published(numbered(9), nil)
	<-port.own.untold
	held := teller{Book: port.Book}
	if held.begin(nil); len(held.keepers) > 0 {
		t.Fatal("it would tell one")
	}
	port.start()
	port.SetStarting(false)
	port.await(1, "[9]")
}

func TestAQuestionShowsEveryHandoverOfAKeepersList(t *testing.T) {
	port := among(t, "+")
	var handovers []*sightingv1.Handover
	q := Question{Ledger: "port", Height: 1000, Head: 5}
	for first := uint64(1); first < 500; first += 10 {
		if q.Earlier = append(q.Earlier, first); len(handovers) < 40 {
			attestation := fmt.Append(nil, "block ", first+9)
			handovers = append(handovers, &sightingv1.Handover{Height: first + 9, Attestation: attestation})
		}
	}
	must(t, port.peers[0].keep("port", identity.Public(port.config.Key), listOf(handovers)))
	if shown, err := Ask(t.Context(), port.keepers[0][0], port.config.Key, q); err != nil || len(shown) != 40 {
		t.Errorf("it shows %s, with %v", shown, err)
	}
}

func TestAKeeperHoldsTheHigherListBesideTheNewer(t *testing.T) {
	port := among(t, "+")
	for i, height := range []uint64{900, 500, 341, 137, 6, 7} {
		last := handoverOf(numbered(height))
		last.TimeUnixMs = int64(i + 8)
		must(t, port.peers[0].keep("port", identity.PublicKey{1}, listOf(nil, last)))
	}
	port.await(1, "[7 500 341 137]")
}
