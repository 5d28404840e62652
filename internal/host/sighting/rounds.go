package sighting

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
)

const (
	// askedAtOnce is how many nodes get each question, so that one or two that are down hide nothing.
	askedAtOnce = 3
	// moveOnEvery is how often one of them gives way to the next member's, while all is well.
	moveOnEvery = 20 * time.Second
	// lapseAfter is longer than any gap between the questions of a node that is busy or fenced.
	lapseAfter = 2 * listenEvery
)

// Member is another ledger, with at least one node.
type Member struct {
	Name  string
	Nodes []ledger.Node
}

// Rounds chooses whom a running node asks for dismissals. It sweeps through the members, three to a question.
//
// A ledger that is fenced through a bucket does not rest on these questions, and is dismissed only once it seems gone.
// So its nodes sweep only after a start, a lapse or a question that nobody answered. Otherwise they keep their links,
// since handshakes cost far more than questions. See journal/cheap-blocks.md. The zero value is ready.
type Rounds struct {
	// mayStay says that the ledger is fenced so.
	mayStay atomic.Bool

	mu sync.Mutex
	// lines are those of the last question, in the order of their turns.
	lines []*Line
	turns int
	// unswept counts the members that are yet to be asked since the last break.
	unswept int
	movedOn time.Time
	lapse   *time.Timer
}

// Line is one node's part in one question.
type Line struct {
	Member string
	ledger.Node

	rounds *Rounds
	// turn picks the member, and with misses its node. link is nil unless that node has answered.
	turn, misses int
	link         *rpc.Client
	// inherited is the link of the question before, if any.
	inherited *rpc.Client
}

// Next returns the lines of a question, each of which the caller must Ask once.
func (r *Rounds) Next(members []Member) (due []*Line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.ContainsFunc(r.lines, func(l *Line) bool { return l.link != nil }) {
		r.unswept = len(members)
	}
	before, staying := r.lines, r.lines
	if r.unswept > 0 || !r.mayStay.Load() {
		staying, r.movedOn = nil, time.Now()
		r.unswept = max(0, r.unswept-askedAtOnce)
	} else if isOlder(r.movedOn, moveOnEvery) && len(staying) > 0 {
		staying, r.movedOn = staying[1:], time.Now()
	}
	r.lines = nil
	for i := 0; i < askedAtOnce && len(members) > 0; i++ {
		l := r.follow(staying, i)
		// Each member's first node comes before any member's second.
		member := members[l.turn%len(members)]
		l.Member, l.Node = member.Name, member.Nodes[(l.turn/len(members)+l.misses)%len(member.Nodes)]
		isSame := func(other *Line) bool { return other.Member == l.Member && other.Node == l.Node }
		if r.lines = append(r.lines, l); slices.ContainsFunc(due, isSame) {
			continue
		}
		due = append(due, l)
		for _, old := range before {
			if isSame(old) && old.link != nil {
				l.inherited, old.link = old.link, nil
			}
		}
	}
	hangUp(before)
	if r.lapse == nil {
		r.lapse = time.AfterFunc(lapseAfter, r.Break)
	}
	r.lapse.Reset(lapseAfter)
	return due
}

// follow returns the line for a place in a question. A node that has not answered gives way to another of its member.
func (r *Rounds) follow(staying []*Line, place int) *Line {
	if place >= len(staying) {
		r.turns++
		return &Line{rounds: r, turn: r.turns}
	}
	last := staying[place]
	l := &Line{rounds: r, turn: last.turn, misses: last.misses}
	if last.link == nil {
		l.misses++
	}
	return l
}

// Break closes the links, and has the next questions sweep through all members.
func (r *Rounds) Break() {
	r.mu.Lock()
	defer r.mu.Unlock()
	hangUp(r.lines)
	r.lines = nil
	if r.lapse != nil {
		r.lapse.Stop()
	}
}

func hangUp(lines []*Line) {
	for _, l := range lines {
		if l.link != nil {
			l.link.Close()
		}
	}
}

// Ask is Dismissals.
func (l *Line) Ask(
	ctx context.Context, key ed25519.PrivateKey, of string, record []byte,
) (untrusted [][]byte, err error) {
	link := l.inherited
	if link == nil {
		if link, err = dial(l.Node, key); err != nil {
			return nil, err
		}
	}
	untrusted, err = dismissalsAt(ctx, link, of, record)
	l.end(link, err == nil || errors.Is(err, ErrUnsure))
	return untrusted, err
}

// end keeps the link for the next question, unless that has begun.
func (l *Line) end(link *rpc.Client, answered bool) {
	l.rounds.mu.Lock()
	defer l.rounds.mu.Unlock()
	if answered && slices.Contains(l.rounds.lines, l) {
		l.link = link
	} else {
		link.Close()
	}
}
