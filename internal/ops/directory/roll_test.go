package directory_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/member"
)

// scripted is a node of the ledger port that has one record or none.
type scripted struct {
	memberv1connect.UnimplementedMemberServiceHandler
	record *member.Record
}

func (s *scripted) Exchange(context.Context, *memberv1.ExchangeRequest) (*memberv1.ExchangeResponse, error) {
	answer := &memberv1.ExchangeResponse{Ledger: "port"}
	if s.record != nil {
		answer.Records = [][]byte{s.record.Encode()}
	}
	return answer, nil
}

// serve starts a node for each record.
func serve(t *testing.T, records ...*member.Record) (nodes []netfile.Node) {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for _, record := range records {
		listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		key, services, node := identity.NewKey(), connect.NewServer(), &scripted{record: record}
		memberv1connect.RegisterMemberServiceHandler(services, node)
		config := rpcserver.ServerConfig{Key: key, Logger: slog.New(slog.DiscardHandler)}
		serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
		nodes = append(nodes, netfile.Node{Address: listener.Addr().String(), Key: identity.Public(key)})
	}
	return nodes
}

func TestR20ARollNeedsOverAThirdOfTheNodes(t *testing.T) {
	sound, later := &member.Record{Name: "port", Number: 1}, &member.Record{Name: "port", Number: 2}
	forged := &member.Record{Name: "port", Key: [32]byte{1}}
	nodes := serve(t, forged, sound, sound, later)
	roll, err := directory.ReadRoll(t.Context(), nodes, nil)
	if err != nil || roll.Entries[0].Record.ID() != sound.ID() || roll.Address != nodes[1].Address {
		t.Errorf("got %+v: %v", roll, err)
	}
	for what, records := range map[string][]*member.Record{
		"none agree":      {forged, sound, later, nil},
		"two pairs agree": {sound, sound, later, later},
	} {
		roll, err := directory.ReadRoll(t.Context(), serve(t, records...), nil)
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("when %s, got %+v: %v", what, roll, err)
		}
	}
}

// R20: the relay has no ledger of its own, and one node of the four names another record key.
func TestProcessesThatStartedWithNoRecordsFollowTheFirst(t *testing.T) {
	for _, name := range []string{"port.gateway0", "relay-0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			layout := netfile.In(t.TempDir())
			network, err := netfile.Generate(layout, netfile.Plan{
				Name: "test", Relays: 1,
				Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port", Engine: netfile.Comet}}},
			})
			if err != nil {
				t.Fatal(err)
			}
			moved := network.Part("port")
			moved.Ledgers[0].Gateways[0].Address = "127.0.0.1:1"
			sound, forged := moved.Describe("port"), network.Part("port").Describe("port")
			sound.Number, forged.Number = 1, 2
			sound.Sign(identity.NewKey())
			forged.Sign(identity.NewKey())
			for i, node := range serve(t, forged, sound, sound, sound) {
				listed := &network.Ledgers[0].Nodes[i]
				listed.Address, listed.Key = node.Address, node.Key
			}
			// The first change ends the test, well before a quiet relay would turn to another ledger.
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			var got *member.Record
			directory.Follow(ctx, directory.Config{
				File: layout.File, Network: network, Stamp: netfile.Stamp(layout.File), Name: name,
				Relay: name == "relay-0", Logger: slog.New(slog.DiscardHandler),
				Changed: func(changed *netfile.Network) { got = changed.Record("port"); cancel() },
			})
			if got == nil || got.ID() != sound.ID() {
				t.Errorf("it follows %+v", got)
			}
		})
	}
}
