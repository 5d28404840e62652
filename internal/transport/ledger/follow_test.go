package ledger_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// The test chain has two blocks with no state statement, as the first rules made them, and two rotations.
const (
	chainLength, unstated = 12, 2
	planned               = 500 * time.Millisecond
)

var rotations = []uint64{5, 8}

// chain is a ledger's blocks, which its nodes show up to a height.
type chain struct {
	t *testing.T
	// validators has the one key of each period, and blocks are by height.
	validators []ed25519.PrivateKey
	blocks     []*ledgerv1.Block
	// shown has a channel for each height, which show closes.
	shown  []chan struct{}
	height atomic.Uint64
}

func (c *chain) root(period int) route.TrustRoot {
	return quorum.Root([]ed25519.PublicKey{c.validators[period].Public().(ed25519.PublicKey)})
}

func periodOf(height uint64) int {
	period, _ := slices.BinarySearch(rotations, height)
	return period
}

func newChain(t *testing.T) *chain {
	c := &chain{t: t, blocks: []*ledgerv1.Block{{}}, shown: []chan struct{}{nil}}
	c.validators = []ed25519.PrivateKey{identity.NewKey(), identity.NewKey(), identity.NewKey()}
	for height := uint64(1); height <= chainLength; height++ {
		block := &ledgerv1.Block{
			Height: height, TimeUnixMs: int64(1000 * height), Outcomes: fmt.Append(nil, "outcomes of ", height),
			Logs: []byte("logs"), StepsPerS: 1000, Steps: 400,
		}
		c.attest(block, periodOf(height))
		c.blocks, c.shown = append(c.blocks, block), append(c.shown, make(chan struct{}))
	}
	return c
}

// attest has a period's validator state and sign whatever the block holds.
func (c *chain) attest(block *ledgerv1.Block, period int) {
	block.Statements = [][]byte{[]byte("a seal")}
	if slices.Contains(rotations, block.Height) {
		next := c.root(periodOf(block.Height) + 1).Encode()
		block.Statements = append(block.Statements, route.Claim{Topic: route.RotationTopic, Value: next}.Statement())
	}
	if block.Height > unstated {
		previous := route.Commit(c.blocks[block.Height-1].Statements).Root()
		block.Statements = append(block.Statements,
			catchup.StateStatement("net", "port", block.GetHeight(), route.Hash{},
				event.Report(previous, block), route.Seed{}))
	}
	var err error
	block.Attestation, err = quorum.Attest(c.root(period), c.validators,
		quorum.Header{Height: block.Height, Commitment: route.Commit(block.Statements).Root()})
	if err != nil {
		c.t.Error(err)
	}
}

func (c *chain) show(height uint64) {
	for c.height.Load() < min(height, chainLength) {
		close(c.shown[c.height.Add(1)])
	}
}

// A lie changes a block that is asked for with its events, or fails in its place.
type lie func(ctx context.Context, c *chain, block *ledgerv1.Block) error

// replica is a node of the chain.
type replica struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	*chain
	lie atomic.Pointer[lie]
	// offered, if set, is called for each submission.
	offered func()
}

func (r *replica) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return &ledgerv1.InfoResponse{Height: r.height.Load()}, nil
}

func (r *replica) Registry(context.Context, *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	height := r.height.Load()
	period := periodOf(height + 1)
	settings := registry.Registry{Admin: registry.Key{1}, Root: r.root(period), Rotations: rotations[:period]}
	return &ledgerv1.RegistryResponse{Height: height, Registry: settings.Encode()}, nil
}

// Submit puts the cuts off by a minute if the node lies at all.
func (r *replica) Submit(_ context.Context, request *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	if r.offered != nil {
		r.offered()
	}
	lying := r.lie.Load() != nil
	if lying && len(request.Transactions) > 0 || len(request.Transactions) > 1 {
		return &ledgerv1.SubmitResponse{Admission: ledgerv1.Admission_ADMISSION_INVALID, Detail: "unfit"}, nil
	}
	response := &ledgerv1.SubmitResponse{Admission: ledgerv1.Admission_ADMISSION_ACCEPTED, CutsInUs: plan(0)}
	if lying {
		response.CutsInUs = plan(time.Minute)
	}
	return response, nil
}

func plan(late time.Duration) []int64 {
	return []int64{(late + planned/2).Microseconds(), (late + planned*3/2).Microseconds()}
}

func (r *replica) Follow(
	ctx context.Context, request *ledgerv1.FollowRequest, stream ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	for height := max(request.From, 1); height <= chainLength; height++ {
		select {
		case <-r.shown[height]:
		case <-ctx.Done():
			return ctx.Err()
		}
		block := proto.CloneOf(r.blocks[height])
		if lie := r.lie.Load(); lie != nil && len(request.Sections) > 0 {
			if err := (*lie)(ctx, r.chain, block); err != nil {
				return err
			}
		}
		if err := stream.Send(&ledgerv1.FollowResponse{Block: block, CutsInUs: plan(0)}); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func alters(change func(*chain, *ledgerv1.Block)) lie {
	return func(_ context.Context, c *chain, block *ledgerv1.Block) error { change(c, block); return nil }
}

var lies = map[string]lie{
	"false events":      alters(func(_ *chain, b *ledgerv1.Block) { b.Outcomes = []byte("false") }),
	"no events":         alters(func(_ *chain, b *ledgerv1.Block) { b.Outcomes = nil }),
	"a false time":      alters(func(_ *chain, b *ledgerv1.Block) { b.TimeUnixMs++ }),
	"a false signature": alters(func(_ *chain, b *ledgerv1.Block) { b.Attestation[len(b.Attestation)-1]++ }),
	"no statements":     alters(func(_ *chain, b *ledgerv1.Block) { b.Outcomes, b.Statements = nil, nil }),
	"an earlier block": alters(func(c *chain, b *ledgerv1.Block) {
		earlier := c.blocks[b.Height-1]
		b.TimeUnixMs, b.Outcomes, b.Statements, b.Attestation =
			earlier.TimeUnixMs, earlier.Outcomes, earlier.Statements, earlier.Attestation
	}),
	"the word of retired validators": alters(func(c *chain, b *ledgerv1.Block) {
		if period := periodOf(b.Height); period > 0 {
			b.Outcomes = []byte("false")
			c.attest(b, period-1)
		}
	}),
	"a false loss": func(context.Context, *chain, *ledgerv1.Block) error {
		return connect.NewError(connect.CodeDataLoss, "lost")
	},
	"a false change of history": func(context.Context, *chain, *ledgerv1.Block) error {
		return connect.NewError(connect.CodeFailedPrecondition, "changed")
	},
	"silence": func(ctx context.Context, _ *chain, _ *ledgerv1.Block) error { <-ctx.Done(); return ctx.Err() },
}

// replicate serves a chain from four nodes, which it returns by name.
func replicate(t *testing.T, c *chain) ([]ledger.Node, map[string]*replica) {
	replicas := []*replica{{chain: c}, {chain: c}, {chain: c}, {chain: c}}
	nodes, byName := serve(t, attached, replicas...), map[string]*replica{}
	for i := range nodes {
		nodes[i].Genesis, byName[nodes[i].Name] = string(c.root(0).Encode()), replicas[i]
	}
	return nodes, byName
}

var withProof = []ledgerv1.Section{ledgerv1.Section_SECTION_OUTCOMES, ledgerv1.Section_SECTION_PROOF}

func (c *chain) check(got *ledgerv1.Block) {
	want := c.blocks[got.Height]
	if got.TimeUnixMs != want.TimeUnixMs || !slices.Equal(got.Outcomes, want.Outcomes) ||
		!slices.Equal(got.Attestation, want.Attestation) {
		c.t.Errorf("got %v, want %v", got, want)
	}
}

func TestOldBlocksAreTrueBesideALiar(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChain(t)
			c.show(chainLength)
			nodes, replicas := replicate(t, c)
			replicas["node0"].lie.Store(&lie)
			for from := uint64(1); from <= chainLength; from++ {
				next, request := from, &ledgerv1.FollowRequest{From: from, To: chainLength, Sections: withProof}
				must(t, clientOf(t, nodes).Follow(t.Context(), request, func(response *ledgerv1.FollowResponse) error {
					c.check(response.Block)
					next++
					return nil
				}))
				if next != chainLength+1 {
					t.Fatalf("from %d, it ended before block %d", from, next)
				}
			}
		})
	}
}

// tail follows the chain as a gateway does, and shows each block once the one before has been handled.
func tail(t *testing.T, c *chain, client *ledger.Client, handle func(*ledgerv1.Block)) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { client.KeepUp(ctx, func() {}) })
	c.show(1)
	for !client.HasHeard() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	done, next := errors.New("done"), uint64(1)
	request := &ledgerv1.FollowRequest{From: 1, Sections: withProof}
	if err := client.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		if c.check(response.Block); response.Block.Height != next || response.Block.Logs != nil {
			t.Errorf("got %v, want block %d with no logs", response.Block, next)
		}
		handle(response.Block)
		if next++; next > chainLength {
			return done
		}
		c.show(next)
		return nil
	}); !errors.Is(err, done) {
		t.Fatalf("before block %d: %v", next, err)
	}
}

func TestNewBlocksAreTrueWhenTheNodeInUseLies(t *testing.T) {
	for name, lie := range lies {
		// The lies begin among the blocks with no state statement, before a rotation, or after one.
		for _, after := range []uint64{1, 4, 8} {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				t.Parallel()
				c := newChain(t)
				nodes, replicas := replicate(t, c)
				client := clientOf(t, nodes)
				var liar string
				tail(t, c, client, func(block *ledgerv1.Block) {
					if block.Height == after {
						liar = client.Node().Name
						replicas[liar].lie.Store(&lie)
					}
				})
				if client.Node().Name == liar {
					t.Error("the client is still on the liar")
				}
			})
		}
	}
}

func TestANewBlockIsReadFromOneNodeAcrossRotations(t *testing.T) {
	c := newChain(t)
	nodes, replicas := replicate(t, c)
	client := clientOf(t, nodes)
	// All that the other nodes give is false, each in its own way, so no two agree.
	tail(t, c, client, func(block *ledgerv1.Block) {
		for name, replica := range replicas {
			if block.Height == unstated+1 && name != client.Node().Name {
				replica.lie.Store(new(alters(func(_ *chain, b *ledgerv1.Block) { b.Outcomes = []byte(name) })))
			}
		}
	})
}

func TestALiarCannotMisstateWhatNothingProves(t *testing.T) {
	c := newChain(t)
	nodes, replicas := replicate(t, c)
	client := clientOf(t, nodes)
	slow := alters(func(_ *chain, b *ledgerv1.Block) {
		b.Steps, b.StepsPerS, b.BusyUs = 1, 1, time.Minute.Microseconds()
	})
	submit := func(batches int) *ledgerv1.SubmitResponse {
		request := &ledgerv1.SubmitRequest{Transactions: make([][]byte, batches)}
		response, err := client.SubmitWithin(t.Context(), time.Minute, request)
		must(t, err)
		return response
	}
	tail(t, c, client, func(block *ledgerv1.Block) {
		if block.Steps < 100 || block.StepsPerS < 500 || block.BusyUs > time.Second.Microseconds() {
			t.Errorf("block %d took %d µs at %d steps a second", block.Height, block.BusyUs, block.StepsPerS)
		}
		switch block.Height {
		case 4:
			replicas[client.Node().Name].lie.Store(&slow)
		case chainLength:
			if cuts := submit(0).CutsInUs; len(cuts) != 2 || cuts[0] > (planned+planned/10).Microseconds() {
				t.Errorf("the next cuts are in %v µs", cuts)
			}
			if response := submit(1); response.Admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
				t.Errorf("a sound batch got %v", response)
			}
			if response := submit(2); response.Admission != ledgerv1.Admission_ADMISSION_INVALID {
				t.Errorf("batches that every node refuses got %v", response)
			}
		}
	})
}

func TestAnAdminsBatchIsNotLeftWithANodeThatDropsIt(t *testing.T) {
	c := newChain(t)
	c.show(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var offeredTo atomic.Int32
	replicas := make([]*replica, 4)
	for i := range replicas {
		replicas[i] = &replica{chain: c, offered: sync.OnceFunc(func() {
			if offeredTo.Add(1) > 1 {
				cancel()
			}
		})}
	}
	config := ledger.Config{Nodes: serve(t, 4, replicas...), Key: identity.NewKey(), Patience: time.Hour}
	client, err := ledger.Dial(config)
	must(t, err)
	defer client.Close()
	if _, err := client.Admin(ctx, registry.Change{RetireKey: true}); offeredTo.Load() < 2 {
		t.Errorf("it ended with %v, and no second node was offered the batch", err)
	}
}
