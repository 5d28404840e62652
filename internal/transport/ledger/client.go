// Package ledger is the client of the one ledger interface, for relays, gateways and admins. It knows
// no engine.
//
// A client believes no single node of a ledger that tolerates a faulty one. It returns a read or a refusal
// only once the holders of so many seats have given it that one of them is sound, and never a read from before
// a block that it has seen. A new block may instead prove itself by its attestation. Heads, cursors
// and a mempool's answers are hints, and come from one node.
//
// For those, a client uses one node at a time, so that what it submits meets one mempool in order, and
// moves to another when that one fails, goes silent or falls behind. Every request is safe to repeat, which
// is what allows the move.
package ledger

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// Node is one server of a ledger.
type Node struct {
	Name string
	// Address is host:port.
	Address string
	Key     identity.PublicKey
	// Genesis is its ledger's first trust root, encoded. Without it the nodes are a named set, and the attestation of
	// a block from before the first rotation is one node's word.
	Genesis string
	// Apart is how long a sound node may differ from the others, beyond the way between them.
	Apart time.Duration
}

// adapterBlocks is how far apart sound adapters may be. Each hears of what another has taken only from a block, which
// may be the next but one, and only once its own node has run that.
const adapterBlocks = 4

// NodesOf returns the nodes that a network file lists for a ledger.
func NodesOf(l *netfile.Ledger) (nodes []Node) {
	genesis := string(l.Roots()[0].Encode())
	var apart time.Duration
	if l.Traits().Attached {
		apart = adapterBlocks * l.Interval()
	}
	for _, node := range l.Nodes {
		nodes = append(nodes, Node{node.Name, node.Reach(), node.Key, genesis, apart})
	}
	return nodes
}

// Config describes a client.
type Config struct {
	// Network and Name name the ledger. Only Admin needs the network, to sign.
	Network, Name string
	Nodes         []Node
	// Origin is what the machine knows of the validators. Without it, the client starts from the nodes' Genesis.
	Origin light.Origin
	// Key is the client's own, to which the ledger gives a role.
	Key crypto.Signer
	// Ping and Unprobed are as in rpc.ClientConfig.
	Ping     time.Duration
	Unprobed func() bool
	// Patience is how long a request waits for one node before it also asks the next. Zero means 750 ms.
	Patience time.Duration
	// OnDemand is for a process with many clients. The nodes are then compared only at Compare, and not all the time.
	OnDemand bool
	Logger   *slog.Logger
}

// Client reaches one ledger. It is safe for concurrent use.
type Client struct {
	config Config
	nodes  []node
	// life ends at Close.
	life    context.Context
	close   context.CancelFunc
	watcher sync.WaitGroup

	trust *light.Client
	// sources are by node.
	sources []light.Source
	// seated is when SurveyAll last confirmed the seats.
	seated atomic.Pointer[time.Time]
	// prompt has the nodes that agreed first last time, which are the first to be asked.
	prompt atomic.Pointer[[]int]
	// seen is the greatest height that the ledger is known to have reached.
	seen      atomic.Uint64
	verifiers *route.Verifiers
	pulse     pulse
	tastings  tastings
	// crawl is the last sign that all nodes are slow to take batches.
	crawl atomic.Pointer[crawl]
	// shunned has the last nodes that the client caught at fault, no more than may be faulty.
	shunned atomic.Pointer[[]int]

	stay atomic.Pointer[stay]
	// doubts has a value when Compare has been called.
	doubts chan struct{}
	// opened has a value when a stream has been opened.
	opened chan struct{}
	// streams counts the open streams, and heard is set whenever one brings a message.
	streams atomic.Int32
	heard   atomic.Bool
	// uploading says that a relay's stream has sent a large request, which is yet to be echoed.
	uploading atomic.Bool
	// warmed is when keepHeirWarm last looked.
	warmed atomic.Pointer[time.Time]
}

type node struct {
	Node
	link    *rpc.Client
	service ledgerv1connect.LedgerServiceClient
	// left is when the client last moved away from it, if it has, and doubted when Doubt last did so.
	left, doubted *atomic.Pointer[time.Time]
	// choked is when it last failed as a taster.
	choked *atomic.Pointer[time.Time]
}

// A connection with no call ends a Config.Ping after it was warmed, so a busy link warms its second one twice in that.
const warmingsPerPing = 2

// faultShunnedFor bounds how often one faulty node can cost a client a block.
const faultShunnedFor = 5 * time.Minute

// A stay is one period of using one node. Its end breaks the streams that were opened during it.
type stay struct {
	index int
	ctx   context.Context
	end   context.CancelFunc
	began time.Time
}

// Dial returns a client. It does no I/O: a node is reached when first needed.
func Dial(config Config) (*Client, error) {
	if len(config.Nodes) == 0 {
		return nil, fmt.Errorf("ledger %s has no nodes", config.Name)
	}
	config.Logger, config.Patience = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Patience, patience)
	c := &Client{config: config, doubts: make(chan struct{}, 1), opened: make(chan struct{}, 1)}
	c.verifiers = attest.NewVerifiers()
	c.trust = newTrust(config, c.verifiers)
	for index, at := range drawOrder(len(config.Nodes), max(entryNodes, c.Witnesses())) {
		n := config.Nodes[at]
		link, err := rpc.NewMuxClient(rpc.ClientConfig{
			Address: n.Address, Server: n.Key, Key: config.Key, Ping: config.Ping, Unprobed: config.Unprobed,
			AnswerBytes: answerBytes, Silent: func() { c.leaveSilent(index) },
			Late: func() { c.warmHeir(index) },
		})
		if err != nil {
			return nil, fmt.Errorf("ledger %s, node %s: %w", config.Name, n.Name, err)
		}
		c.nodes = append(c.nodes, node{
			Node: n, link: link, service: ledgerv1connect.NewLedgerServiceClient(link.Client),
			left: new(atomic.Pointer[time.Time]), doubted: new(atomic.Pointer[time.Time]),
			choked: new(atomic.Pointer[time.Time]),
		})
		c.sources = append(c.sources, c.sourceOf(c.nodes[len(c.nodes)-1]))
	}
	c.prompt.Store(new(rand.Perm(min(c.Witnesses(), len(c.nodes)))))
	c.shunned.Store(new([]int))
	c.crawl.Store(new(crawl))
	c.tastings.open = map[route.Hash]tasting{}
	c.pulse.beats = make([]beat, len(c.nodes))
	c.life, c.close = context.WithCancel(context.Background())
	c.stay.Store(c.newStay(0))
	if len(c.nodes) > 1 {
		c.watcher.Go(c.watch)
		c.watcher.Go(c.approach)
	}
	return c, nil
}

// answerBytes bounds what a relay takes from a node, which any member's record may list. A list of numbers takes eight
// times its bytes once decoded, and all of a ledger's nodes may be asked at once.
var answerBytes = map[string]int{
	ledgerv1connect.LedgerServiceInfoProcedure: 4 << 10,
	// This has room for a brief of a thousand peers.
	ledgerv1connect.LedgerServiceSurveyProcedure:    128 << 10,
	ledgerv1connect.LedgerServiceCarryProcedure:     limit.DeliveryBytes,
	ledgerv1connect.LedgerServiceReadRouteProcedure: 2 * limit.DeliveryBytes,
	ledgerv1connect.LedgerServiceReadTailsProcedure: 2 * limit.DeliveryBytes,
	ledgerv1connect.LedgerServiceRotationsProcedure: 2 * limit.RotationPageBytes,
}

// entryNodes is how many of a ledger's nodes its clients start with, unless it takes more to include a sound one.
// A node that has clients writes to every other a few times a block, so a large set does better with few such nodes.
// See journal/large-sets.md.
const entryNodes = 4

// drawOrder puts the first few nodes before the rest. Each client has an order of its own, so the clients of a failed
// node spread over the others.
func drawOrder(nodes, few int) []int {
	order := rand.Perm(nodes)
	first := slices.DeleteFunc(slices.Clone(order), func(at int) bool { return at >= few })
	return append(first, slices.DeleteFunc(order, func(at int) bool { return at < few })...)
}

// Close fails the client's calls and streams, and frees its connections.
func (c *Client) Close() {
	c.close()
	c.watcher.Wait()
	for _, n := range c.nodes {
		n.link.Close()
	}
}

// Name is the ledger's name.
func (c *Client) Name() string { return c.config.Name }

// Node is the node now in use.
func (c *Client) Node() Node { return c.nodes[c.stay.Load().index].Node }

// Move leaves the present node, if there is another, and breaks the streams to it. It is for a caller
// that sees no progress from a node that answers.
func (c *Client) Move() { c.leave(c.stay.Load(), errors.New("no progress")) }

// Shun is Move for a caller that has found the node at fault. The client keeps away from it for a while.
func (c *Client) Shun() {
	from := c.stay.Load()
	c.shun(from, from.index+1, "the caller found it at fault")
}

// Doubt is Move for a caller that cannot tell whether the node is at fault. For as long as it would be shunned, the
// client comes back to it only from a node that fails, and not because it is near.
func (c *Client) Doubt() {
	from := c.stay.Load()
	c.nodes[from.index].doubted.Store(new(time.Now()))
	c.leave(from, errors.New("the caller doubts it"))
}

func (c *Client) newStay(index int) *stay {
	ctx, end := context.WithCancel(c.life)
	return &stay{index, ctx, end, time.Now()}
}

func (c *Client) leave(from *stay, why error) { c.moveTo(from, (from.index+1)%len(c.nodes), why) }

// leaveSilent moves on from a node that has hung, unless all seem to have.
func (c *Client) leaveSilent(index int) {
	from := c.stay.Load()
	if next, found := c.heir(from, index); found {
		c.nodes[next].link.Mux.Succeed(c.nodes[index].link.Mux)
		c.moveTo(from, next, errSilent)
	}
}

// warmHeir has the next node's handshake run while a late one is probed, so that a move finds its connection made.
func (c *Client) warmHeir(index int) {
	if next, found := c.heir(c.stay.Load(), index); found {
		c.nodes[next].link.Mux.Warm()
	}
}

// keepHeirWarm is for each delivery that a relay sends. A handshake with a far node outlasts the probe, and a node that
// dies gives no warning. So a far link keeps a second connection for as long as deliveries keep coming.
func (c *Client) keepHeirWarm(index int) {
	last, every := c.warmed.Load(), c.config.Ping/warmingsPerPing
	if last != nil && time.Since(*last) < every || !c.warmed.CompareAndSwap(last, new(time.Now())) {
		return
	}
	if last != nil && time.Since(*last) < 2*every && c.nodes[index].link.Mux.Trip() > nearby {
		c.warmHeir(index)
	}
}

// heir is the node that would follow one that hangs, if that is the one in use.
func (c *Client) heir(from *stay, index int) (_ int, found bool) {
	for _, next := range c.successors(index) {
		if from.index == index && !c.nodes[next].link.Mux.Silent() && !c.shuns(next) {
			return next, true
		}
	}
	return 0, false
}

// shun leaves a node that answers but does not do its work, and keeps away from it for a while, however quick or
// near it seems.
func (c *Client) shun(from *stay, to int, why string) {
	shunned := slices.DeleteFunc(slices.Clone(*c.shunned.Load()), func(index int) bool { return index == from.index })
	shunned = append(shunned, from.index)
	c.shunned.Store(new(shunned[max(0, len(shunned)-c.Witnesses()+1):]))
	c.moveTo(from, to%len(c.nodes), errors.New(why))
}

// shuns is false while no better node is in reach, since this one may only have been behind for a moment.
func (c *Client) shuns(index int) bool {
	atFault := func(node int) bool {
		return slices.Contains(*c.shunned.Load(), node) && inLast(faultShunnedFor, c.nodes[node].left)
	}
	if !atFault(index) {
		return false
	}
	for other, n := range c.nodes {
		if !atFault(other) && !n.link.Mux.OutOfReach() {
			return true
		}
	}
	return false
}

func inLast(span time.Duration, moment *atomic.Pointer[time.Time]) bool {
	at := moment.Load()
	return at != nil && time.Since(*at) < span
}

// moveTo does nothing if the client has already moved on, so many calls that fail together move it once.
func (c *Client) moveTo(from *stay, index int, why error) {
	for index != from.index && c.shuns(index) {
		index = (index + 1) % len(c.nodes)
	}
	if index == from.index || c.life.Err() != nil {
		return
	}
	next := c.newStay(index)
	if !c.stay.CompareAndSwap(from, next) {
		next.end()
		return
	}
	c.nodes[from.index].left.Store(new(time.Now()))
	from.end()
	c.config.Logger.Debug("moving to another node", "ledger", c.config.Name,
		"from", c.nodes[from.index].Name, "to", c.nodes[index].Name, "reason", why)
}

// Refusal reports whether err is a ledger's answer to the request itself, which sending it again, to
// this node or another, does not change.
func Refusal(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodePermissionDenied,
		connect.CodeUnauthenticated, connect.CodeResourceExhausted, connect.CodeFailedPrecondition,
		connect.CodeOutOfRange, connect.CodeDataLoss, connect.CodeUnimplemented:
		return true
	default:
		return false
	}
}

func (c *Client) wrap(err error) error { return fmt.Errorf("ledger %s: %w", c.config.Name, err) }
