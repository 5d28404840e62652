// Package liar makes a real node lie. The node keeps its keys, its links and a true copy of its ledger. What it
// serves, what it sends to the other validators and what it leaves in the archive are changed on their way out.
//
// A test runs a node under Liar.Wrap, and calls Set. For a node that is a process, see Command and Remote.
//
// A liar that only forged would be left at once, and do little harm. So it deals with each caller in one Way for a
// turn, and then draws another. Some ways say nothing that could be proven false.
package liar

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/txn"
)

// Way is a kind of lie.
type Way string

// The ways of lying to a caller.
const (
	// Forge alters, invents and leaves out facts: events, look-ups, inboxes, the registry, heads, state and heights.
	Forge Way = "forged answers"
	// Mislead tells the truth about all that is attested. It misstates schedules, speeds and limits, and claims to
	// have taken batches and deliveries that it drops.
	Mislead Way = "misleading answers"
	// Withhold answers nothing but requests for its height and echoes, so that it seems to be well.
	Withhold Way = "withheld answers"
	// Delay tells the truth late.
	Delay Way = "late answers"
	// Refuse fails requests as if they were wrong, or their answers lost for good.
	Refuse Way = "false refusals"
)

// The lies that are told to no caller.
const (
	twoProposals Way = "second proposals"
	twoVotes     Way = "second votes"
	falseSpans   Way = "false spans"
)

// Config describes a liar. The zero value lies to callers in every way, and only to them.
type Config struct {
	Seed uint64
	// Ways are those that it draws from, or all if there are none.
	Ways []Way
	// Turn is how long it keeps to one way with a caller. Zero means 4 s.
	Turn time.Duration
	// Interval is the ledger's time between blocks, by which it measures its delays. Zero means 1 s.
	Interval time.Duration
	// ValidatorKeys is the node's directory of them. With it the liar proposes and votes two ways.
	ValidatorKeys string
	// Admin is the key that a Remote must hold.
	Admin identity.PublicKey
}

// Liar is the lying of one node. It is safe for concurrent use, and starts out honest.
type Liar struct {
	config Config
	// since is when it began to lie, or nil.
	since atomic.Pointer[time.Time]
	// chainID is learned from the node's own proposals.
	chainID atomic.Pointer[string]

	mu   sync.Mutex
	told map[Way]uint64
	// dropped has the sequence after the last batch that it claimed to take, by session.
	dropped map[txn.Session]uint64
	open    map[*call]struct{}
	// proposals counts the heights at which it has proposed while lying, of which proposedAt is the last.
	proposals  int
	proposedAt int64
}

// New returns a liar.
func New(config Config) *Liar {
	if len(config.Ways) == 0 {
		config.Ways = []Way{Forge, Forge, Mislead, Withhold, Delay, Refuse}
	}
	config.Turn, config.Interval = cmp.Or(config.Turn, 4*time.Second), cmp.Or(config.Interval, time.Second)
	return &Liar{config: config, told: map[Way]uint64{}, dropped: map[txn.Session]uint64{}, open: map[*call]struct{}{}}
}

// Wrap returns the context in which to run the node, of any engine.
func (l *Liar) Wrap(ctx context.Context) context.Context {
	tamper := func(peer int, message []byte) [][]byte { return [][]byte{l.Tamper(peer, message)} }
	return mesh.WithTamper(rpcserver.WithWrap(ctx, l.serve), consensusLane, tamper)
}

// Set starts or stops the lying.
func (l *Liar) Set(lying bool) {
	if lying {
		l.since.CompareAndSwap(nil, new(time.Now()))
	} else {
		l.since.Store(nil)
	}
}

func (l *Liar) lying() bool { return l.since.Load() != nil }

// Told counts the lies since it was last called.
func (l *Liar) Told() map[Way]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer clear(l.told)
	return maps.Clone(l.told)
}

func (l *Liar) count(way Way) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.told[way]++
}

// turn is how the liar deals with a caller for a while. The zero value is honest.
type turn struct {
	way Way
	// lag is how late its blocks are, if it delays them. The smaller lags may never be noticed.
	lag time.Duration
	// drops says that it loses what the caller brings. That soon shows, so at times it only lies about the rest.
	drops bool
}

func (l *Liar) turnWith(caller identity.PublicKey) turn {
	since := l.since.Load()
	if since == nil {
		return turn{}
	}
	number := uint64(time.Since(*since) / l.config.Turn)
	random := rand.New(rand.NewPCG(l.config.Seed+number, binary.BigEndian.Uint64(caller[:])))
	way := l.config.Ways[random.IntN(len(l.config.Ways))]
	return turn{
		way: way, drops: way != Delay && random.IntN(2) == 0,
		lag: 5 * l.config.Interval / 2 >> random.IntN(6),
	}
}
