// Package courier decides how the votes and signatures of a height travel while all goes as usual: one proposal, and
// only votes for it. It makes no decision of consensus, and can only delay a message.
//
// Nothing follows from a vote until a quorum has cast one like it. So those that arrive wait in a pile, unchecked, and
// the driver is woken once for each stage. Those beyond the quorum are never checked.
//
// In a large set the proposer may also collect. Each validator then sends its own to the proposer alone, which passes
// a quorum on to all. A validator that hears nothing back sends them to all itself, so a collector that dies or lies
// costs a short wait.
//
// Anything unusual ends both for the height. The package has no clock or I/O. See journal/large-sets.md.
package courier

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

const (
	// collectorWait is how long a validator relies on a collector. One that gives up too soon only sends more.
	collectorWait = 50 * time.Millisecond
	// maxBodyBytes is more than any honest vote or signature takes.
	maxBodyBytes = 256
)

// Stage is one of the three exchanges that make a block.
type Stage int

// Signatures are those of the executed block.
const (
	Prevotes Stage = iota
	Precommits
	Signatures
	stages
)

// These stand in the place of a peer's number.
const (
	Self     = -1
	Everyone = -2
)

// Message is a vote or a signature.
type Message struct {
	Stage  Stage
	Height int64
	// Round and Block are a vote's.
	Round int32
	Block decide.BlockID
	Body  []byte
	// Peer is where it came from, or is to go.
	Peer int
}

// Proposal is the first one of a height.
type Proposal struct {
	Height     int64
	Round      int32
	Block      decide.BlockID
	Validators int
	// Source is the peer that sent it, or Self.
	Source int
	// Stall is how long this node may have nothing to send before the height counts as unusual.
	Stall time.Duration
}

// Courier follows one proposal at a time. Pile is for any goroutine, and the rest for the driver's.
type Courier struct {
	mu       sync.Mutex
	proposal Proposal
	usual    bool
	// active is when this node last had something to send.
	active time.Time
	// piles are unchecked. valid are checked, or this node's own, and passedOn says which of those all have been sent.
	piles, valid [stages][]Message
	passedOn     [stages]bool
	// collector is where this node's own messages go. withheld are those that only the collector has had.
	collector  int
	collecting bool
	withheld   []Message
	// toTake and toSend wait for Next.
	toTake, toSend []Message
}

// Open starts on a proposal, if it is its height's first. A second is unusual.
func (c *Courier) Open(now time.Time, p Proposal) (first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.giveUp()
	if p.Height <= c.proposal.Height {
		return false
	}
	c.proposal, c.usual, c.active, c.collecting = p, true, now, false
	c.valid, c.passedOn = [stages][]Message{}, [stages]bool{}
	return true
}

// Close is for a node that leaves the height, and calls Next no more for now.
func (c *Courier) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.giveUp()
}

// CollectAt takes a node's word that it collects at a height. Only the proposal's source is believed.
func (c *Courier) CollectAt(node int, height int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height != c.proposal.Height || node != c.proposal.Source {
		return
	}
	c.collecting = node == Self
	if c.usual {
		c.collector = node
	}
}

// Pile keeps a peer's message if it is a usual one. The driver must then be woken if there are enough.
func (c *Courier) Pile(m Message) (kept, enough bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	hasRoom := len(m.Body) <= maxBodyBytes && len(c.piles[m.Stage]) < 2*c.proposal.Validators
	if !c.usual || !c.expects(m) || !hasRoom {
		return false, false
	}
	c.piles[m.Stage] = append(c.piles[m.Stage], m)
	return true, len(c.piles[m.Stage]) == c.lacking(m.Stage)
}

// Piled lists the votes that wait, unchecked.
func (c *Courier) Piled() []Message {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Concat(c.piles[Prevotes], c.piles[Precommits])
}

// Count takes each message that has proved valid. The caller owes at most one for each validator, stage and block.
func (c *Courier) Count(m Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expects(m) {
		c.valid[m.Stage] = append(c.valid[m.Stage], m)
	} else if m.Height == c.proposal.Height && m.Round >= c.proposal.Round {
		c.giveUp()
	}
}

// Address says where one of this node's own messages goes for now.
func (c *Courier) Address(now time.Time, m Message) Message {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.active, m.Peer = now, Everyone
	if c.usual && c.expects(m) && c.collector != Everyone {
		c.withheld = append(c.withheld, m)
		m.Peer = c.collector
	}
	return m
}

// Next returns the messages to check and those to send. Call it until there are none to check.
func (c *Courier) Next(now time.Time) (take, send []Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for stage := range stages {
		c.release(stage)
	}
	if c.lacking(Signatures) == 0 {
		c.withheld = nil
	}
	if c.waits() && len(c.withheld) > 0 && !now.Before(c.deadline()) {
		c.bypassCollector()
	}
	if c.waits() && !now.Before(c.deadline()) {
		c.giveUp()
	}
	take, send, c.toTake, c.toSend = c.toTake, c.toSend, nil, nil
	return take, send
}

// Sooner returns when Next is due, if that is before another deadline.
func (c *Courier) Sooner(other time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waits() && c.deadline().Before(other) {
		return c.deadline()
	}
	return other
}

func (c *Courier) waits() bool { return c.usual && c.lacking(Signatures) > 0 }

func (c *Courier) deadline() time.Time {
	if len(c.withheld) > 0 {
		return c.active.Add(collectorWait)
	}
	return c.active.Add(c.proposal.Stall)
}

func (c *Courier) release(stage Stage) {
	lacking := c.lacking(stage)
	if lacking > 0 && len(c.piles[stage]) >= lacking {
		c.toTake, c.piles[stage] = append(c.toTake, c.piles[stage][:lacking]...), c.piles[stage][lacking:]
	}
	if lacking > 0 || !c.collecting || c.passedOn[stage] {
		return
	}
	c.passedOn[stage] = true
	for _, m := range c.valid[stage] {
		m.Peer = Everyone
		c.toSend = append(c.toSend, m)
	}
}

func (c *Courier) bypassCollector() {
	c.toSend = append(c.toSend, c.withheld...)
	c.collector, c.withheld = Everyone, nil
}

// giveUp leaves the height to go as it would without a courier. A collector still passes on what it has promised.
func (c *Courier) giveUp() {
	c.bypassCollector()
	c.toTake = append(c.toTake, slices.Concat(c.piles[:]...)...)
	c.usual, c.piles = false, [stages][]Message{}
}

func (c *Courier) expects(m Message) bool {
	p := c.proposal
	return m.Height == p.Height && (m.Stage == Signatures || m.Round == p.Round && m.Block == p.Block)
}

func (c *Courier) lacking(stage Stage) int {
	return max(0, quorum.Threshold(c.proposal.Validators)-len(c.valid[stage]))
}
