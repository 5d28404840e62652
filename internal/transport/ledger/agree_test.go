package ledger_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/api/ferry/light/v1/lightv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/route"
)

// A witness is a node that says what a test tells it to.
type witness struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	// say gives the height and the content of each answer.
	say   func(ctx context.Context) (uint64, string, error)
	found *ledgerv1.FindResponse
	asked atomic.Int32
	off   bool
}

func says(height uint64, content string) *witness {
	return &witness{say: func(context.Context) (uint64, string, error) { return height, content, nil }}
}

func refuses(code connect.Code) *witness {
	return &witness{
		say: func(context.Context) (uint64, string, error) { return 0, "", connect.NewError(code, "no") },
		off: code == connect.CodeUnavailable,
	}
}

func withholds() *witness {
	return &witness{say: func(ctx context.Context) (uint64, string, error) { <-ctx.Done(); return 0, "", ctx.Err() }}
}

func (w *witness) Registry(ctx context.Context, _ *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	height, content, err := w.say(ctx)
	return &ledgerv1.RegistryResponse{Height: height, Registry: []byte(content), Build: fmt.Appendf(nil, "%p", w)}, err
}

func (w *witness) Info(ctx context.Context, _ *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	height, _, err := w.say(ctx)
	return &ledgerv1.InfoResponse{Height: height}, err
}

func (w *witness) Query(ctx context.Context, _ *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	w.asked.Add(1)
	height, content, err := w.say(ctx)
	return &ledgerv1.QueryResponse{Height: height, Outputs: [][]byte{[]byte(content)}}, err
}

func (w *witness) Find(context.Context, *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	return w.found, nil
}

// A seat is what a node says of the validators. One with no root has no such service.
type seat struct {
	root      route.TrustRoot
	key       ed25519.PrivateKey
	rotations [][]byte
	holder    identity.PublicKey
	// node fails in its place, if it is down.
	node ledgerv1connect.LedgerServiceHandler
}

func (s seat) Office(_ context.Context, request *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
	if off, can := s.node.(interface{ isOff() bool }); can && off.isOff() {
		return nil, connect.NewError(connect.CodeUnavailable, "off")
	}
	answer := &lightv1.OfficeResponse{Height: 1, Root: s.root.Encode()}
	if s.key != nil {
		answer.Proofs = [][]byte{identity.ProvePossession(s.key, s.holder)}
	}
	if request.After == 0 {
		answer.Rotations = s.rotations
	}
	return answer, nil
}

func (w *witness) isOff() bool { return w.off }

// newSeats returns those of so many validators, and then of spares.
func newSeats(validators, nodes int) []seat {
	seats := make([]seat, max(validators, nodes))
	var keys []ed25519.PublicKey
	for i := range validators {
		seats[i].key = identity.NewKey()
		keys = append(keys, seats[i].key.Public().(ed25519.PublicKey))
	}
	for i := 0; validators > 0 && i < len(seats); i++ {
		seats[i].root = comet.Root(keys)
	}
	return seats
}

// serve runs nodes of a ledger until the test ends. The first so many are its validators.
func serve[H ledgerv1connect.LedgerServiceHandler](t *testing.T, validators int, handlers ...H) []ledger.Node {
	seats := newSeats(validators, len(handlers))
	return serveSeated(t, seats[0].root, seats, handlers...)
}

func serveSeated[H ledgerv1connect.LedgerServiceHandler](
	t *testing.T, genesis route.TrustRoot, seats []seat, handlers ...H,
) (nodes []ledger.Node) {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i, handler := range handlers {
		listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
		must(t, err)
		services := connect.NewServer()
		ledgerv1connect.RegisterLedgerServiceHandler(services, handler)
		config := rpcserver.ServerConfig{Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler)}
		if s := seats[i]; s.root.Kind != "" {
			s.holder, s.node = identity.Public(config.Key), handler
			lightv1connect.RegisterLightServiceHandler(services, s)
		}
		serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
		nodes = append(nodes, ledger.Node{
			Name: fmt.Sprint("node", i), Address: listener.Addr().String(), Key: identity.Public(config.Key),
			Genesis: string(genesis.Encode()),
		})
	}
	return nodes
}

// clientOf returns a client whose order of the nodes is its own, so a test repeats to meet them all.
func clientOf(t *testing.T, nodes []ledger.Node) *ledger.Client {
	client, err := ledger.Dial(ledger.Config{
		Network: "net", Name: "port", Nodes: nodes, Key: identity.NewKey(), Patience: 20 * time.Millisecond,
		OnDemand: true,
	})
	must(t, err)
	t.Cleanup(client.Close)
	return client
}

const orders = 12

func TestAReadIsWhatASoundValidatorSays(t *testing.T) {
	truth, lie := func() *witness { return says(7, "truth") }, func() *witness { return says(7, "lie") }
	down := refuses(connect.CodeUnavailable)
	for name, c := range map[string]struct {
		validators int
		nodes      []*witness
		want       string
	}{
		"false content":      {4, []*witness{lie(), truth(), truth(), truth()}, "7 truth"},
		"a huge height":      {4, []*witness{says(1<<63, "truth"), truth(), truth(), truth()}, "7 truth"},
		"a low height":       {4, []*witness{says(1, "truth"), truth(), truth(), truth()}, "7 truth"},
		"silence":            {4, []*witness{withholds(), truth(), truth(), down}, "7 truth"},
		"a false refusal":    {4, []*witness{refuses(connect.CodeNotFound), truth(), truth(), down}, "7 truth"},
		"two of seven":       {7, []*witness{lie(), lie(), truth(), truth(), truth(), down, down}, "7 truth"},
		"helped by spares":   {4, []*witness{lie(), truth(), truth(), truth(), lie(), lie()}, "7 truth"},
		"spares never begun": {4, []*witness{lie(), truth(), truth(), truth(), down, down, down}, "7 truth"},
		"a loss on one sound node too": {
			4, []*witness{refuses(connect.CodeDataLoss), refuses(connect.CodeDataLoss), truth(), truth()}, "7 truth",
		},
		"no quorum":         {4, []*witness{truth(), truth(), down, down, truth()}, "unavailable"},
		"word against word": {4, []*witness{lie(), truth(), down, down}, "unavailable"},
		"a refusal alone":   {4, []*witness{refuses(connect.CodeNotFound), down, down, down}, "unavailable"},
		"a true refusal": {
			4, []*witness{lie(), refuses(connect.CodeNotFound), refuses(connect.CodeNotFound), down}, "not_found",
		},
		"a true loss": {
			4, append(slices.Repeat([]*witness{refuses(connect.CodeDataLoss)}, 3), withholds()), "data_loss",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := serve(t, c.validators, c.nodes...)
			for range orders {
				response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
				got := fmt.Sprintf("%d %s", response.GetHeight(), response.GetRegistry())
				if err != nil {
					got = connect.CodeOf(err).String()
				}
				if got != c.want {
					t.Fatalf("got %q (%v), want %q", got, err, c.want)
				}
			}
		})
	}
}

func TestAReadWaitsForNodesToReachOneHeightAndNeverGoesBack(t *testing.T) {
	// from answers from each height in turn, and stays at the last.
	from := func(heights ...uint64) *witness {
		var turn atomic.Int32
		return &witness{say: func(context.Context) (uint64, string, error) {
			height := heights[min(int(turn.Add(1)), len(heights))-1]
			return height, fmt.Sprint("as of ", height), nil
		}}
	}
	var back atomic.Bool
	liar := &witness{say: func(context.Context) (uint64, string, error) {
		if back.Load() {
			return 2, "as of 2", nil
		}
		return 0, "", errors.New("not yet")
	}}
	client := clientOf(t, serve(t, 4, from(3, 5, 7, 9), from(4, 6, 8, 9), from(2), liar))
	for range orders {
		response, err := client.Registry(t.Context(), &ledgerv1.RegistryRequest{})
		if must(t, err); string(response.Registry) != "as of 9" {
			t.Fatalf("got the registry %s", response.Registry)
		}
		back.Store(true)
	}
}

func TestFindHidesNoBlockAndAlwaysAdvances(t *testing.T) {
	finds := func(height, through uint64, heights ...uint64) *witness {
		w := says(50, "")
		w.found = &ledgerv1.FindResponse{Height: height, Heights: heights, Through: through}
		return w
	}
	sound, request := finds(50, 20, 10, 13), &ledgerv1.FindRequest{From: 10, To: 20}
	for name, liar := range map[string]*witness{"omits": finds(1<<60, 1<<60), "holds back": finds(50, 3)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			indexed := serve(t, 4, liar, sound, sound, sound)
			indexing := serve(t, 4, liar, sound, finds(50, 20, 10, 13, 19), finds(50, 20, 10, 13, 18, 19))
			for range orders {
				found, err := clientOf(t, indexed).Find(t.Context(), request)
				if must(t, err); !proto.Equal(found, sound.found) {
					t.Fatalf("got %v", found)
				}
				found, err = clientOf(t, indexing).Find(t.Context(), request)
				must(t, err)
				whole := found.Through == 20 && slices.Contains(found.Heights, 13)
				if !slices.Contains(found.Heights, 10) || !whole && found.Through != 10 {
					t.Fatalf("from nodes that differ, got %v", found)
				}
			}
		})
	}
}

func TestAnEndlessQueryIsStartedOnNoNodeTwice(t *testing.T) {
	endless := []*witness{withholds(), withholds(), withholds()}
	client := clientOf(t, serve(t, 4, append(endless, says(7, "lie"))...))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := client.Query(ctx, &ledgerv1.QueryRequest{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want the deadline", err)
	}
	for _, node := range endless {
		if runs := node.asked.Load(); runs > 1 {
			t.Errorf("a node was asked %d times", runs)
		}
	}
}

func TestAFirstReadIsNotFromALiarAndANodeThatIsCutOff(t *testing.T) {
	nodes := serve(t, 4, says(2, "old"), says(2, "old"), says(9, "new"), says(9, "new"))
	for range orders {
		response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
		if must(t, err); string(response.Registry) != "new" {
			t.Fatalf("got the %s registry", response.Registry)
		}
	}
}

func TestANodeAtTwoAddressesIsOneWitness(t *testing.T) {
	down := refuses(connect.CodeUnavailable)
	nodes := serve(t, 4, says(7, "lie"), says(7, "lie"), down, down, down)
	nodes[1].Name = nodes[0].Name
	if response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
		t.Errorf("got %v", response)
	}
}
