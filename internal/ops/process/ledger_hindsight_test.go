package process

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/attest"
)

// spare has 41 blocks, and no attestation of the last.
type spare struct {
	catchupv1connect.UnimplementedCatchUpServiceHandler
}

func (spare) Tip(context.Context, *catchupv1.TipRequest) (*catchupv1.TipResponse, error) {
	return &catchupv1.TipResponse{Committed: 41, Attested: 40}, nil
}

func (spare) ReadHistory(_ context.Context, r *catchupv1.ReadHistoryRequest) (*catchupv1.ReadHistoryResponse, error) {
	return &catchupv1.ReadHistoryResponse{Records: []*ledgerv1.Block{{Attestation: []byte{byte(r.GetFirst())}}}}, nil
}

// beside returns a node whose one sibling runs.
func beside(t *testing.T, sibling catchupv1connect.CatchUpServiceHandler) *process {
	services, key := connect.NewServer(), identity.NewKey()
	catchupv1connect.RegisterCatchUpServiceHandler(services, sibling)
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = rpcserver.Serve(t.Context(), listener, services,
			rpcserver.ServerConfig{Key: key, Logger: slog.New(slog.DiscardHandler)})
	})
	p := &process{Latest: &latest{network: new(netfile.Network)}, PrivateKey: identity.NewKey()}
	p.Layout, p.Verifiers = netfile.In(t.TempDir()), attest.NewVerifiers()
	p.Ledger = &netfile.Ledger{
		Name:  "port",
		Nodes: []netfile.Node{{Name: "spare", Address: listener.Addr().String(), Key: identity.Public(key)}},
	}
	return p
}

func TestAStartingNodeAsksItsSiblingsForTheirOwnBlocks(t *testing.T) {
	p := beside(t, spare{})
	var shown []byte
	for _, source := range sourcesOf(p, history.Config{}, live.Of(ledger.NodesOf(p.Ledger)))() {
		attestations, _ := source.Ask(t.Context(), hindsight.Tip{Height: 8})
		for _, attestation := range attestations {
			shown = append(shown, attestation...)
		}
	}
	if string(shown) != "\x09\x28" {
		t.Errorf("it was shown the blocks %v", shown)
	}
}

func TestOneOfAFewAdaptersDoesNotAnswerForItsLedger(t *testing.T) {
	for adapters, want := range map[int]int{1: 1, 2: 2, 3: 2, 4: 2, 7: 3} {
		peer := &netfile.Ledger{TrustRoot: new(netfile.TrustRoot), Nodes: make([]netfile.Node, adapters)}
		for i := range peer.Nodes {
			peer.Nodes[i].Name = strconv.Itoa(i)
		}
		if got := quorumOf(peer); got != want {
			t.Errorf("%d of %d adapters are enough, want %d", got, adapters, want)
		}
	}
}
