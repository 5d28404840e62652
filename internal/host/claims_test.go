package host_test

import (
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestAStrangerMaySendLittle(t *testing.T) {
	f := newFixture(t)
	for _, dial := range []func(rpc.ClientConfig) (*rpc.Client, error){rpc.NewMuxClient, rpc.NewClient} {
		link, err := dial(rpc.ClientConfig{Address: f.Node.Address, Server: f.Node.Key})
		f.must(err)
		defer link.Close()
		members := memberv1connect.NewMemberServiceClient(link.Client)
		_, err = members.Exchange(f.ctx, &memberv1.ExchangeRequest{})
		f.must(err)
		large := &memberv1.ExchangeRequest{Offers: [][]byte{make([]byte, 2*limit.ExchangeBytes)}}
		_, err = members.Exchange(f.ctx, large)
		if connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("a large request got %v", err)
		}
	}
	if f.Host.Claim(identity.PublicKey{}, memberv1connect.MemberServiceExchangeProcedure).Known {
		t.Error("a stranger's connection would be held")
	}
}

func TestARelayMayHaveFewReadsInProgress(t *testing.T) {
	f := newFixture(t)
	claim := f.Host.Claim(identity.Public(f.world.Relays[peerName]), ledgerv1connect.LedgerServiceReadRouteProcedure)
	if !claim.Known || claim.Owner == "" || claim.Bytes*16 != rpcserver.AccountBytes {
		t.Errorf("a read claims %+v", claim)
	}
}

// A relay may pass on whatever a third ledger's node gives it.
func TestABadAnnouncementCostsARelayNothing_R19(t *testing.T) {
	f := newFixture(t)
	stream := f.watch(f.relay)
	before := f.metric("announcements_total")
	_, cursors := f.exchange(stream, &ledgerv1.CarryRequest{
		Announcements: [][]byte{{7}}, Deliveries: [][]byte{f.call("echo", "a")},
	})
	_, err := f.relay.ReadRoute(f.ctx, &ledgerv1.ReadRouteRequest{Peer: peerName, Announcement: []byte{7}})
	if f.must(err); len(cursors) != 1 || cursors[0].GetPending() != 1 || f.metric("announcements_total") != before+2 {
		t.Errorf("the delivery beside it got %v", cursors)
	}
}
