package mempool

import (
	"errors"
	"math"

	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

var (
	errUnrehearsed  = errors.New("the delivery needs a rehearsal")
	errPardonedFork = errors.New("the delivery is of a history that its source left before it was thawed")
)

// A Rehearsal finds out whether a block would take a pardoned delivery as its lane's next. One that it would not take
// freezes nobody, so a relay could offer it for ever to keep the true segments out (R15).
//
// The lane is full meanwhile, so a peer has one at a time. One that fails leaves nothing behind.
type Rehearsal struct {
	candidate *Candidate
	lane      *lane
	stage     *stage
	// ahead are the lane's entries that the stage has yet to have.
	ahead    []*txn.Tx
	rebuilds int
	ran      bool
}

// A stage is a block that is never made, with the number of a lane's entries that it has had.
type stage struct {
	deliver func(*txn.Tx) error
	had     int
}

// MayRehearse reports whether any delivery of a peer could need a rehearsal.
func (p *Pool) MayRehearse(peer string) bool {
	return p.state.Pardons(&route.Seal{Source: peer}, math.MinInt64)
}

func (p *Pool) beginRehearsal(l *lane, c *Candidate) *Rehearsal {
	r := &Rehearsal{candidate: c, lane: l, stage: l.stage, rebuilds: p.rebuilds}
	if r.stage == nil {
		r.stage = &stage{deliver: p.state.Rehearse()}
	}
	for _, e := range l.entries[r.stage.had:] {
		r.ahead = append(r.ahead, e.tx)
	}
	l.stage, l.rehearsing = nil, true
	return r
}

// Run returns a block's answer. It reads the state that the pool had at Add, which must not be released meanwhile.
func (r *Rehearsal) Run() error {
	r.ran = true
	for _, tx := range r.ahead {
		if tx.Delivery != nil {
			_ = r.stage.deliver(tx) // if it freezes the peer, so the answer below says
		}
	}
	r.stage.had += len(r.ahead) + 1
	return r.stage.deliver(r.candidate.entry.tx)
}

// Conclude decides a rehearsal's candidate, by the answer of Run or by the caller's reason not to run it.
func (p *Pool) Conclude(r *Rehearsal, refusal error) {
	c := r.candidate
	r.lane.rehearsing, c.entry.rehearsed = false, true
	c.refuse(refusal)
	p.Add(c)
	if (c.Admission == Accepted || !r.ran) && r.rebuilds == p.rebuilds {
		r.lane.stage = r.stage
	}
}
