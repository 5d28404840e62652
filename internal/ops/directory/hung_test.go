package directory_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/wire/member"
)

// A request to the hung node lasts 4 s. The follower's first poll goes to its second node.
func TestR20AHungNodeHoldsUpNoRecordThatTheOthersHave(t *testing.T) {
	t.Parallel()
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer hung.Close()
	record := &member.Record{Network: "test", Name: "bank", Number: 1}
	record.Sign(identity.NewKey())
	nodes := append(serve(t, record, record, record),
		netfile.Node{Name: "hung", Address: hung.Addr().String(), Key: identity.Public(identity.NewKey())})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	file, heard, began := netfile.In(t.TempDir()).File, make(chan *netfile.Network, 8), time.Now()
	running.Go(func() {
		directory.Follow(ctx, directory.Config{
			File: file, Stamp: netfile.Stamp(file), Name: "port.gateway0", Key: identity.NewKey(),
			Network: &netfile.Network{Name: "test", Ledgers: []netfile.Ledger{{Name: "port", Nodes: nodes}}},
			Logger:  slog.New(slog.DiscardHandler), Changed: func(network *netfile.Network) { heard <- network },
		})
	})
	if network := <-heard; network.Member("bank") == nil || time.Since(began) >= 4*time.Second {
		t.Errorf("after %v it has the members %v", time.Since(began), network.Members)
	}
}
