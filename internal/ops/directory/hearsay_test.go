package directory_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// counted fails each request while it has no record.
type counted struct {
	scripted
	asked atomic.Int32
	// halted has it answer only from its store.
	halted bool
}

func (c *counted) Exchange(ctx context.Context, r *memberv1.ExchangeRequest) (*memberv1.ExchangeResponse, error) {
	if c.asked.Add(1); c.record.Load() == nil || c.halted && !r.GetStored() {
		return nil, connect.NewError(connect.CodeUnavailable, "it is down")
	}
	return c.scripted.Exchange(ctx, r)
}

// standIn gives some nodes new keys and addresses, and answers there.
func (c *counted) standIn(t *testing.T, nodes []netfile.Node) {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	services := connect.NewServer()
	memberv1connect.RegisterMemberServiceHandler(services, c)
	if c.validator != nil {
		lightv1connect.RegisterLightServiceHandler(services, c)
	}
	for i := range nodes {
		listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		config := rpcserver.ServerConfig{Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler)}
		serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
		nodes[i].Address, nodes[i].Key = listener.Addr().String(), identity.Public(config.Key)
	}
}

// The gateway's own nodes are down, and a peer has a record that a thief of the record key signed. The thief's nodes
// prove no validator's key, as those of an earlier release would not.
func TestR20AThiefsNodesAreNotBelievedOnAPeersWord(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{netfile.Sim, netfile.Comet} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			layout, recordKey := netfile.In(t.TempDir()), identity.NewKey()
			network, err := netfile.Generate(layout, netfile.Plan{Name: "test", Ledgers: []netfile.LedgerPlan{
				{Ledger: netfile.Ledger{Name: "port", Engine: engine}}, {Ledger: netfile.Ledger{Name: "bank"}},
			}})
			if err != nil {
				t.Fatal(err)
			}
			network.Members = []netfile.Member{{Name: "port", Key: identity.Public(recordKey)}}
			var own, peer, thief counted
			own.standIn(t, network.Ledger("port").Nodes)
			peer.standIn(t, network.Ledger("bank").Nodes)
			part := network.Part("port")
			part.Ledgers[0].Nodes = slices.Clone(part.Ledgers[0].Nodes)
			thief.standIn(t, part.Ledgers[0].Nodes)
			stolen := part.Describe("port")
			stolen.Number = 1
			stolen.Sign(recordKey)
			peer.record.Store(stolen)
			thief.record.Store(stolen)

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			directory.Follow(ctx, directory.Config{
				File: layout.File, Network: network, Stamp: netfile.Stamp(layout.File),
				Name: "port.gateway0", Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler),
				Changed: func(*netfile.Network) { t.Error("the gateway took the thief's record") },
				// A poll begins only once the last has weighed its answers.
				Read: func(error) {
					if thief.asked.Load() >= 4 || engine == netfile.Sim && peer.asked.Load() > 0 {
						cancel()
					}
				},
			})
		})
	}
}
