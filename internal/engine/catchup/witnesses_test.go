package catchup

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	"tidewater.example/ferry/api/ferry/history/v1/historyv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/kv"
)

func TestAValidatorAndASpareSupplyNoFalseState(t *testing.T) {
	for _, size := range []int{5, 6} {
		c := newChain()
		forged := *c
		forged.flavour = 1
		nodes, _ := withSparesOff(t, c, size, 3, 0, 1)
		nodes[1].chain, nodes[2].chain = &forged, &forged
		advance(rotationHeight-1, nodes[1:3]...)
		if nodes[0].attempt(rotationHeight-1) == nil || nodes[0].store.Height() > 0 {
			t.Errorf("of %d nodes, two supplied %d blocks", size, nodes[0].store.Height())
		}
	}
}

// pinner is a node that vouches for one manifest.
type pinner struct {
	historyv1connect.HistoryServiceHandler
	manifest []byte
}

func (p pinner) Span(context.Context, *historyv1.SpanRequest) (*historyv1.SpanResponse, error) {
	return &historyv1.SpanResponse{Manifest: p.manifest}, nil
}

// vouchFor archives a first span, and has these nodes vouch for it.
func vouchFor(t *testing.T, in *archive.Archive, nodes []*member) {
	writer := in.Begin(1)
	for height := uint64(1); height <= history.SpanBlocks; height++ {
		must(t, writer.Add(t.Context(), &ledgerv1.Block{Height: height, Logs: []byte("made up")}))
	}
	must(t, writer.Finish(t.Context(), nil))
	services := connect.NewServer()
	historyv1connect.RegisterHistoryServiceHandler(services, pinner{manifest: in.WithKey(writer.Manifest()).Encode()})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for _, node := range nodes {
		node.stop()
		listener, err := rpcserver.Listen(t.Context(), node.peer.Address)
		must(t, err)
		serving.Go(func() {
			_ = rpcserver.Serve(t.Context(), listener, services, rpcserver.ServerConfig{Key: node.config.Key})
		})
	}
}

// The network file knows of four validators among the ten nodes.
func TestThreeOfTenNodesVouchForASpanOnlyIfTheRestAreKnownToBeSpares(t *testing.T) {
	nodes, seats := withSparesOff(t, newChain(), 10, 4, 0, 0)
	node := nodes[0]
	shared, err := archive.Open(archive.Config{
		Dir: t.TempDir(), Network: "net", Ledger: "bank", Secret: "a secret of more than 26 characters",
	})
	must(t, err)
	vouchFor(t, shared, nodes[1:4])
	config := history.Config{Archive: shared, Versioned: true, Key: node.config.Key, Witnesses: node.Witnesses}
	for _, peer := range node.config.Peers {
		config.Siblings = append(config.Siblings, ledger.Node{Address: peer.Address, Key: peer.Key})
	}
	past, err := history.Open(config, node.store, slog.New(slog.DiscardHandler), nil)
	must(t, err)
	defer past.Close()

	var ten []ed25519.PublicKey
	for range nodes {
		ten = append(ten, identity.NewKey().Public().(ed25519.PublicKey))
	}
	four := seats.Root
	for _, c := range []struct {
		name     string
		seats    Seats
		believed bool
	}{
		{"it may have missed a rotation", Seats{Root: four}, false},
		{"all ten are validators", Seats{Root: quorum.Root(ten), Level: true}, false},
		{"six are spares", Seats{Root: four, Level: true}, true},
	} {
		*seats = c.seats
		if _, err := past.Block(t.Context(), 1); (err == nil) != c.believed {
			t.Errorf("%s, and the read gives %v", c.name, err)
		}
	}
}

// Four peers have the state, as over a third of ten nodes must, and only three have the history.
func TestTwoEmptyNodesCopyTheHistoryBesideFiveSparesThatAreOff(t *testing.T) {
	nodes, seats := withSparesOff(t, newChain(), 10, 5, 1, 3)
	nodes[4].config.Validators = 4
	nodes[4].restart()
	advance(150, nodes[1:4]...)
	must(t, nodes[4].Level(t.Context(), 150))
	must(t, nodes[0].Level(t.Context(), 150))
	seats.Level = true
	nodes[0].catchUp(150)
	nodes[0].check(150)
}

// Node 3 is a spare that missed as much as node 0, or more.
func TestASpareThatIsBehindKeepsNoValidatorFromCatchingUp(t *testing.T) {
	for name, c := range map[string]struct {
		size, set      int
		own, spare, to uint64
	}{
		"a missed rotation":       {7, 0, rotationHeight - 1, rotationHeight - 1, rotationHeight + 1},
		"an empty spare":          {7, 0, rotationHeight - 1, 0, rotationHeight + 1},
		"a copy of the state":     {5, 1, rotationHeight + 5, rotationHeight + 5, 150},
		"a spare with older keys": {5, 1, rotationHeight + 5, 2, 150},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, _ := withSparesOff(t, newChain(), c.size, 4, c.set, 2)
			advance(c.own, nodes[0])
			advance(c.spare, nodes[3])
			advance(c.to, nodes[1:3]...)
			must(t, nodes[0].attempt(c.to))
			nodes[0].catchUp(c.to)
			nodes[0].check(c.to)
		})
	}
}

func TestOneDamagedCopyKeepsNoNodeFromTheHistoryWhileSparesAreOff(t *testing.T) {
	nodes, seats := withSparesOff(t, newChain(), 7, 4, 1, 3)
	advance(150, nodes[1:4]...)
	nodes[1].scratch(12)
	must(t, nodes[0].Level(t.Context(), 150))
	seats.Level = true
	nodes[0].catchUp(150)
	nodes[0].check(150)
}

// Node 0 has copied its way past the rotation, and its seats are still those from before. Nodes 1 and 2 hold retired
// keys, and name the true validators for a false history. Node 3 is sound, and as far as node 0.
func TestRetiredKeysAreNotBelievedBesideASoundNodeThatKnowsOfTheRotation(t *testing.T) {
	const known = rotationHeight + 5
	c := newChain()
	nodes, _ := withSparesOff(t, c, 7, 4, 0, 2)
	advance(known, nodes[:4]...)
	forged := *c
	forged.load = func(state kv.Store, _ *ledgerv1.Block) { state.Set(scriptKey(0), []byte("made up")) }
	nodes[1].chain, nodes[2].chain = &forged, &forged
	advance(150, nodes[1:3]...)
	if nodes[0].attempt(150) == nil {
		t.Error("the holders of retired keys were believed")
	}
	nodes[0].check(known)
}
