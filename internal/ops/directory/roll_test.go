package directory_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

// scripted is a node of the ledger port that has one record or none.
type scripted struct {
	memberv1connect.UnimplementedMemberServiceHandler
	record atomic.Pointer[member.Record]
	// If validator is set, the node proves that it holds that key of root.
	validator ed25519.PrivateKey
	root      route.TrustRoot
	key       identity.PublicKey
}

func (s *scripted) Office(context.Context, *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
	proofs := [][]byte{identity.ProvePossession(s.validator, s.key)}
	return &lightv1.OfficeResponse{Height: 1, Root: s.root.Encode(), Proofs: proofs}, nil
}

func (s *scripted) Exchange(context.Context, *memberv1.ExchangeRequest) (*memberv1.ExchangeResponse, error) {
	answer := &memberv1.ExchangeResponse{Ledger: "port"}
	if record := s.record.Load(); record != nil {
		answer.Records = [][]byte{record.Encode()}
	}
	return answer, nil
}

func (s *scripted) serve(t *testing.T) netfile.Node {
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, services := identity.NewKey(), connect.NewServer()
	memberv1connect.RegisterMemberServiceHandler(services, s)
	if s.key = identity.Public(key); s.validator != nil {
		lightv1connect.RegisterLightServiceHandler(services, s)
	}
	config := rpcserver.ServerConfig{Key: key, Logger: slog.New(slog.DiscardHandler)}
	var serving sync.WaitGroup
	serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
	t.Cleanup(serving.Wait)
	return netfile.Node{Name: listener.Addr().String(), Address: listener.Addr().String(), Key: identity.Public(key)}
}

func named(nodes []netfile.Node) directory.Ledger { return directory.Ledger{Nodes: nodes} }

// serve starts a node for each record.
func serve(t *testing.T, records ...*member.Record) (nodes []netfile.Node) {
	for _, record := range records {
		node := new(scripted)
		node.record.Store(record)
		nodes = append(nodes, node.serve(t))
	}
	return nodes
}

func TestR20ARollNeedsOverAThirdOfTheNodes(t *testing.T) {
	sound, later := &member.Record{Name: "port", Number: 1}, &member.Record{Name: "port", Number: 2}
	forged := &member.Record{Name: "port", Key: [32]byte{1}}
	nodes := serve(t, forged, sound, sound, later)
	roll, err := directory.ReadRoll(t.Context(), named(nodes), nil)
	if err != nil || roll.Entries[0].Record.ID() != sound.ID() || roll.Address != nodes[1].Address {
		t.Errorf("got %+v: %v", roll, err)
	}
	for what, records := range map[string][]*member.Record{
		"none agree":      {forged, sound, later, nil},
		"two pairs agree": {sound, sound, later, later},
	} {
		roll, err := directory.ReadRoll(t.Context(), named(serve(t, records...)), nil)
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("when %s, got %+v: %v", what, roll, err)
		}
	}
}

// R20: an attached ledger's adapters are a named set.
func TestR20OneOfAFewAdaptersIsNotBelieved(t *testing.T) {
	sound, forged := &member.Record{Name: "port", Number: 1}, &member.Record{Name: "port", Key: [32]byte{1}}
	three := serve(t, forged, sound, sound)
	answers, err := directory.Exchange(t.Context(), named(three), nil, new(memberv1.ExchangeRequest))
	if got := answers.Records(); err != nil || len(got) != 1 || got[0].ID() != sound.ID() {
		t.Errorf("three adapters give the records %+v: %v", got, err)
	}
	if roll, err := directory.ReadRoll(t.Context(), named(three), nil); err != nil || roll.Address != three[1].Address {
		t.Errorf("three adapters give the roll %+v: %v", roll, err)
	}
	answers, _ = directory.Exchange(t.Context(), named(three[:2]), nil, new(memberv1.ExchangeRequest))
	if got := answers.Records(); len(got) != 0 {
		t.Errorf("two adapters that differ give the records %+v", got)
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
			port, nodes := &network.Ledgers[0], make([]scripted, 4)
			for i := range nodes {
				nodes[i].validator = identity.NewKey()
				port.Validators[i] = identity.Public(nodes[i].validator)
			}
			sound, forged := network.Part("port").Describe("port"), network.Part("port").Describe("port")
			sound.Number, forged.Number = 1, 2
			sound.Sign(identity.NewKey())
			forged.Sign(identity.NewKey())
			for i, record := range []*member.Record{forged, sound, sound, sound} {
				nodes[i].root = port.GenesisRoot()
				nodes[i].record.Store(record)
				node := nodes[i].serve(t)
				port.Nodes[i].Address, port.Nodes[i].Key = node.Address, node.Key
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

func TestAProcessHearsTheCorrectionOfAMistypedAddressAtTheOldOne(t *testing.T) {
	t.Parallel()
	layout := netfile.In(t.TempDir())
	network, err := netfile.Generate(layout,
		netfile.Plan{Name: "test", Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port"}}}})
	if err != nil {
		t.Fatal(err)
	}
	node, key := new(scripted), identity.NewKey()
	serving, listed := node.serve(t), &network.Ledgers[0].Nodes[0]
	listed.Address, listed.Key = serving.Address, serving.Key
	// The mistyped address is that of another of this test's nodes, whose key is not the one listed.
	mistyped := new(scripted).serve(t).Address
	publish := func(number uint64, address string) {
		part := network.Part("port")
		part.Ledgers[0].Nodes[0].Address = address
		record := part.Describe("port")
		record.Number = number
		record.Sign(key)
		node.record.Store(record)
	}
	publish(1, mistyped)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var addresses []string
	directory.Follow(ctx, directory.Config{
		File: layout.File, Network: network, Stamp: netfile.Stamp(layout.File), Name: "port.relay-0", Relay: true,
		Logger: slog.New(slog.DiscardHandler), Changed: func(changed *netfile.Network) {
			addresses = append(addresses, changed.Ledger("port").Nodes[0].Address)
			publish(2, serving.Address)
			if len(addresses) == 2 {
				cancel()
			}
		},
	})
	if !slices.Equal(addresses, []string{mistyped, serving.Address}) {
		t.Errorf("it followed the node to %v", addresses)
	}
}
