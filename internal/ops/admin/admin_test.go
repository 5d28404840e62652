package admin_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestMain(m *testing.M) { testnet.Main(m, nil) }

// standIn answers in a node's place, always alike.
type standIn struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	memberv1connect.UnimplementedMemberServiceHandler
	info     *ledgerv1.InfoResponse
	registry *ledgerv1.RegistryResponse
	keys     *memberv1.ValidatorsResponse
	// hidesAll has it name no open pair.
	hidesAll bool
}

var errBusy = connect.NewError(connect.CodeUnavailable, "busy")

func (s standIn) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return s.info, nil
}

func (s standIn) Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	return s.registry, nil
}

func (s standIn) Validators(context.Context, *memberv1.ValidatorsRequest) (*memberv1.ValidatorsResponse, error) {
	return s.keys, nil
}

// OpenPairs hides the true pairs, and names a false one twice.
func (s standIn) OpenPairs(context.Context, *memberv1.OpenPairsRequest) (*memberv1.OpenPairsResponse, error) {
	if s.hidesAll {
		return new(memberv1.OpenPairsResponse), nil
	}
	invented := &ferryv1.PairStatus{Pair: &ferryv1.Pair{From: "nonsense"}, Outbound: 1}
	return &memberv1.OpenPairsResponse{Pairs: []*ferryv1.PairStatus{invented, invented}}, nil
}

func (standIn) Submit(context.Context, *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	return nil, errBusy
}

func (standIn) Follow(context.Context, *ledgerv1.FollowRequest, ledgerv1connect.LedgerServiceFollowServerStream) error {
	return errBusy
}

// fixture runs port on four validators.
type fixture struct {
	*testnet.Net
	t *testing.T
	// port is the ledger as the admin reaches it.
	port netfile.Ledger
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	port := testnet.Ledger("port")
	port.Engine, port.BlockMS, port.FinalityMS = netfile.Comet, 100, 0
	f := &fixture{Net: testnet.Start(t, port, testnet.Ledger("bank")), t: t}
	f.port = *f.Network.Ledger("port")
	f.port.Nodes = slices.Clone(f.port.Nodes)
	client := f.dial()
	f.Until("every node answers", func() bool {
		return !slices.ContainsFunc(client.Reports(f.Ctx), func(r admin.Report) bool { return r.Build == nil })
	})
	return f
}

func (f *fixture) dial() *admin.Admin {
	client, err := admin.Dial(f.Network, f.Layout, new(f.port))
	f.Must(err)
	f.t.Cleanup(client.Close)
	return client
}

// present gives what a node says now.
func (f *fixture) present() (s standIn) {
	var err error
	client := f.dial()
	s.info, err = client.Info(f.Ctx, &ledgerv1.InfoRequest{})
	f.Must(err)
	s.registry, err = client.Registry(f.Ctx, &ledgerv1.RegistryRequest{})
	f.Must(err)
	return s
}

// impersonate puts a stand-in between a node and the clients that are dialled from now on. It has the seat.
func (f *fixture) impersonate(node int, s standIn) {
	key, err := identity.LoadKey(f.Layout.ProcessKey(f.port.Nodes[node].Name))
	f.Must(err)
	listener, err := rpcserver.Listen(f.Ctx, "127.0.0.1:0")
	f.Must(err)
	behind, err := rpc.NewMuxClient(rpc.ClientConfig{Address: f.port.Nodes[node].Address, Server: identity.Public(key)})
	f.Must(err)
	f.t.Cleanup(behind.Close)
	f.port.Nodes[node].Address = listener.Addr().String()
	server := connect.NewServer()
	lightv1connect.RegisterLightServiceHandler(server, lightv1connect.NewLightServiceClient(behind.Client))
	ledgerv1connect.RegisterLedgerServiceHandler(server, s)
	memberv1connect.RegisterMemberServiceHandler(server, s)
	var serving sync.WaitGroup
	f.t.Cleanup(serving.Wait)
	serving.Go(func() {
		config := rpcserver.ServerConfig{Key: key, Logger: slog.New(slog.DiscardHandler)}
		_ = rpcserver.Serve(f.t.Context(), listener, server, config) // it ends with the test
	})
}

// One node is slow, and a faulty one bears it out: both show the registry from before bank's root was replaced.
func TestAChangeRestsOnNoOldRegistry(t *testing.T) {
	f := newFixture(t)
	old, honest := f.present(), f.dial()
	root := f.Network.TrustRoot(f.Network.Ledger("bank"), []identity.PublicKey{identity.Public(identity.NewKey())})
	f.Admin("port", registry.Change{Trust: &registry.Trust{Peer: "bank", Root: root}})
	f.impersonate(0, old)
	f.impersonate(1, old)
	suspend := func(ctx context.Context, suspended bool) error {
		_, err := f.dial().EditPeer(ctx, "bank", func(peer *registry.Peer) error {
			peer.Suspended = suspended
			return nil
		})
		return err
	}
	for _, suspended := range []bool{true, false, true} {
		f.Must(suspend(f.Ctx, suspended))
		now, err := honest.Latest(f.Ctx)
		f.Must(err)
		if bank := now.Peers[0]; bank.Suspended != suspended || !bank.Root.Equal(root) {
			t.Fatalf("asked for suspended = %t, and got %+v", suspended, bank)
		}
	}

	// With a third node out of the admin's reach, the only two that agree are wrong.
	f.port.Nodes[2].Key = identity.Public(identity.NewKey())
	ctx, cancel := context.WithTimeout(f.Ctx, 2*time.Second)
	defer cancel()
	if err := suspend(ctx, false); err == nil {
		t.Error("a suspension that stands was reported to have ended")
	}
}

// R14: node 3 names a key as its own, with the proof that another node gave.
func TestANodeCannotBorrowAProofOfAKey(t *testing.T) {
	f := newFixture(t)
	key, liar := identity.NewKey(), f.present()
	public := identity.Public(key)
	liar.keys = &memberv1.ValidatorsResponse{
		Keys: [][]byte{public[:]}, Proofs: [][]byte{identity.ProvePossession(key, f.port.Nodes[0].Key)},
	}
	f.impersonate(3, liar)
	client := f.dial()
	current, err := client.Latest(f.Ctx)
	f.Must(err)
	if height, err := client.Rotate(f.Ctx, current, append(f.port.Validators[:3:3], public)); err == nil {
		t.Errorf("the key had a seat from block %d", height)
	}
}

func TestOneNodeCannotHideAnOpenCall(t *testing.T) {
	f := newFixture(t)
	f.Must(f.Process("relay-0").Stop())
	key, err := identity.LoadKey(f.Layout.ProcessKey("port.gateway0"))
	f.Must(err)
	gateway, err := ledger.Dial(ledger.Config{
		Network: f.Network.Name, Name: "port", Nodes: ledger.NodesOf(&f.port), Key: key,
	})
	f.Must(err)
	defer gateway.Close()
	_, _, err = gateway.Transact(f.Ctx,
		txn.Op{Kind: txn.Send, Service: "echo", Key: "lost", Peer: contract.Address{Ledger: "bank", Service: "echo"}})
	f.Must(err)
	honest := f.dial()
	f.Until("the call is listed", func() bool {
		calls, _ := honest.OpenCalls(f.Ctx, "bank")
		return len(calls) == 1
	})

	f.impersonate(0, f.present())
	for range 16 {
		if calls, err := f.dial().OpenCalls(f.Ctx, "bank"); len(calls) != 1 || calls[0].GetKey() != "lost" {
			t.Fatalf("got %v, %v", calls, err)
		}
	}

	// The admin now takes three of the nodes for adapters, and then reaches all but the liar, and only the liar.
	f.port.Engine, f.port.Validators, f.port.Nodes = "attached", nil, f.port.Nodes[:3]
	if calls, err := f.dial().OpenCalls(f.Ctx, "bank"); len(calls) != 1 || calls[0].GetKey() != "lost" {
		t.Errorf("three adapters give %v, %v", calls, err)
	}
	liar := f.port.Nodes[0].Key
	f.port.Nodes[0].Key = identity.Public(identity.NewKey())
	if calls, err := f.dial().OpenCalls(f.Ctx, "bank"); len(calls) != 1 {
		t.Errorf("two adapters of three give %v, %v", calls, err)
	}
	f.port.Nodes[0].Key = liar
	f.impersonate(0, standIn{hidesAll: true})
	for node := 1; node < 3; node++ {
		f.port.Nodes[node].Key = identity.Public(identity.NewKey())
	}
	if calls, err := f.dial().OpenCalls(f.Ctx, "bank"); err == nil {
		t.Errorf("one adapter of three gives %v", calls)
	}
}

// The admin's file has other consensus addresses than the nodes run with, as it does just after a move.
func TestARecordMayNotMoveAQuorumUnawares(t *testing.T) {
	f := newFixture(t)
	publish := func(moved ...int) error {
		network, err := netfile.Load(f.Layout.File)
		f.Must(err)
		port := network.Ledger("port")
		for _, node := range moved {
			port.Nodes[node].ConsensusAddress = fmt.Sprint("127.0.0.1:", node+1)
		}
		record := network.Part("port").Describe("port")
		record.Number = 1
		record.Sign(identity.NewKey())
		client, err := admin.Dial(network, f.Layout, port)
		f.Must(err)
		defer client.Close()
		_, err = client.Set(f.Ctx, registry.Change{SetMember: record})
		return err
	}
	if err := publish(1, 2); !strings.HasSuffix(hint.Of(err), "port.node1, port.node2") {
		t.Fatalf("got %v (%s)", err, hint.Of(err))
	}
	f.Must(publish())
}
