package history

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	"tidewater.example/ferry/api/ferry/history/v1/historyv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// group is a ledger's nodes, which share a state and perhaps an archive. It is under rules 4 until list.
type group struct {
	t      *testing.T
	blocks []*ledgerv1.Block
	topics [][]topic
	state  state
	// place and versioned are for the nodes that start from now on.
	place     string
	versioned bool
	bucketDir string
	needed    atomic.Uint64

	keys  []ed25519.PrivateKey
	nodes []ledger.Node
	dirs  []string
	// running has what answers at each node's address.
	running []*atomic.Pointer[node]
}

// newGroup has chained blocks unless it has one node, as a simulated ledger does.
func newGroup(t *testing.T, size int, place string) *group {
	g := &group{t: t, place: place, versioned: size == 1}
	if g.blocks, g.topics = drawChain(chainBlocks); size > 1 {
		chain(g.blocks)
	}
	g.needed.Store(3)
	for rank := range size {
		g.keys, g.nodes, g.dirs = append(g.keys, nil), append(g.nodes, ledger.Node{}), append(g.dirs, "")
		g.running = append(g.running, nil)
		g.replace(rank)
	}
	return g
}

// newVersionedGroup is four nodes under rules 5, which may let go of blocks.
func newVersionedGroup(t *testing.T) (*group, *buckettest.Bucket) {
	dir := t.TempDir()
	bucket, err := buckettest.Start(dir, "127.0.0.1:0")
	must(t, err)
	t.Cleanup(bucket.Close)
	g := newGroup(t, 4, bucket.URL)
	g.versioned, g.bucketDir = true, dir
	g.list(1)
	return g, bucket
}

// list begins the catalog at a height.
func (g *group) list(from int) { g.state.list(g.blocks[from:]) }

func (g *group) disk() *disk { return &disk{blocks: g.blocks, state: &g.state} }

// replace gives a place in the list to a new machine, which does not run yet.
func (g *group) replace(rank int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(g.t, err)
	key, running, server := identity.NewKey(), new(atomic.Pointer[node]), connect.NewServer()
	g.keys[rank], g.dirs[rank], g.running[rank] = key, g.t.TempDir(), running
	g.nodes[rank] = ledger.Node{Name: fmt.Sprint(rank), Address: listener.Addr().String(), Key: identity.Public(key)}
	historyv1connect.RegisterHistoryServiceHandler(server, door{running: running})
	catchupv1connect.RegisterCatchUpServiceHandler(server, door{running: running})
	ctx, stop := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { _ = rpcserver.Serve(ctx, listener, server, rpcserver.ServerConfig{Key: key}) })
	g.t.Cleanup(func() { stop(); serving.Wait() })
}

func (g *group) config(rank int) Config {
	config := Config{
		NotesDir: g.dirs[rank] + "/pins", Rank: func() int { return rank },
		Key: g.keys[rank], Versioned: g.versioned, Follows: follows,
		Siblings: live.Of(slices.Delete(slices.Clone(g.nodes), rank, rank+1)),
		Needed:   func() ([]uint64, error) { return []uint64{g.needed.Load()}, nil },
		Verify: func(block *ledgerv1.Block) error {
			if string(block.Attestation) != attested {
				return errors.New("too few signatures")
			}
			return nil
		},
	}
	if g.place != "" {
		config.Archive = openArchiveAs(g.t, g.place, g.keys[rank], g.keys...)
	}
	return config
}

// start runs a node, in place of any that runs there.
func (g *group) start(rank int, d *disk) *node {
	running := g.running[rank]
	if before := running.Load(); before != nil {
		before.stop()
	}
	n := start(g.t, g.config(rank), d)
	closeHistory := n.stop
	n.stop = func() {
		answering.Lock()
		running.CompareAndSwap(n, nil)
		answering.Unlock()
		closeHistory()
	}
	running.Store(n)
	return n
}

// startAll runs the first nodes on these disks.
func (g *group) startAll(disks ...*disk) (nodes []*node) {
	for rank, d := range disks {
		nodes = append(nodes, g.start(rank, d))
	}
	return nodes
}

// raiseRules begins the catalog in the last span, and hears the nodes until it has entered the spans.
func (g *group) raiseRules(nodes []*node, spans ...uint64) {
	g.t.Helper()
	g.list(chainBlocks - 1)
	var validators []ed25519.PublicKey
	for _, key := range g.keys {
		validators = append(validators, key.Public().(ed25519.PublicKey))
	}
	until(g.t, "the old spans are entered", func() (all bool) {
		g.state.change(func(memory kv.Store) {
			hearing := catalog.Hearing{Height: chainBlocks + 1}
			for _, n := range nodes {
				hearing.Hear(memory, hearing.Testify(context.Background(),
					memory, n.Opinions(), n.config.Key), validators, route.Seed{2})
			}
			all = !slices.ContainsFunc(spans, func(span uint64) bool {
				_, entered := catalog.EntryOf(memory, span)
				return !entered
			})
		})
		for _, n := range nodes {
			n.Published(g.blocks[chainBlocks])
			all = all && len(n.Opinions()) == 0
		}
		return all
	})
}

// answering is held for reading by each request, since a history is closed only after the last.
var answering sync.RWMutex

// door is a node's address, which outlasts its restarts.
type door struct {
	catchupv1connect.UnimplementedCatchUpServiceHandler
	running *atomic.Pointer[node]
}

func through[Response any](d door, serve func(*node) (*Response, error)) (*Response, error) {
	answering.RLock()
	defer answering.RUnlock()
	if n := d.running.Load(); n != nil {
		return serve(n)
	}
	return nil, connect.NewError(connect.CodeUnavailable, "the node is down")
}

func (d door) Span(ctx context.Context, r *historyv1.SpanRequest) (*historyv1.SpanResponse, error) {
	return through(d, func(n *node) (*historyv1.SpanResponse, error) { return service{n.History}.Span(ctx, r) })
}

func (d door) Proof(ctx context.Context, r *historyv1.ProofRequest) (*historyv1.ProofResponse, error) {
	return through(d, func(n *node) (*historyv1.ProofResponse, error) { return service{n.History}.Proof(ctx, r) })
}

func (d door) ReadHistory(
	ctx context.Context, r *catchupv1.ReadHistoryRequest,
) (*catchupv1.ReadHistoryResponse, error) {
	if n := d.running.Load(); n != nil && n.disk.dawdles {
		<-ctx.Done()
	}
	return through(d, func(n *node) (*catchupv1.ReadHistoryResponse, error) {
		block, err := n.disk.Block(r.First)
		if err != nil {
			return nil, connect.NewError(connect.CodeNotFound, err.Error())
		}
		return &catchupv1.ReadHistoryResponse{Records: []*ledgerv1.Block{block}}, nil
	})
}
