// Package muster is how a node gets relays for its ledger's routes (R16).
//
// A few relays attend each node. The first two that answer are on duty, and the rest cost nothing until one of those
// falls silent (roll.go). A relay may also answer and carry nothing, so the node summons them all, a few at a time,
// for any peer whose answers are overdue (overdue.go), or whose documents do not come (lack.go).
// See journal/relays-on-demand.md.
package muster

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// gathering is how long relays get to come back to a node that begins to serve, before it counts any as missing.
	gathering = 2 * time.Second
	// A relay is silent once it has owed an answer for leastPatience, plus slowFactor times its slowest recent answer.
	// So machines that are short of CPU call no reserves.
	leastPatience = 80 * time.Millisecond
	slowFactor    = 3
	// An answer that took over slowestAnswer is that of a relay which was paused, and says nothing of the next.
	slowestAnswer = 3 * time.Second
	// firstPatience is for a relay that has never answered.
	firstPatience = time.Second
)

// Duties are those of the first relays that answer.
var Duties = [...]musterv1.Duty{musterv1.Duty_DUTY_CARRY, musterv1.Duty_DUTY_WATCH}

// Roll is the relays that attend one node. It is safe for concurrent use, and the zero value is closed.
type Roll struct {
	// reading is held while the ledger is read, and is taken before mu.
	reading, mu sync.Mutex
	// attendants are in order of rank.
	attendants []*Attendant
	// gather is nil while the roll is closed, and gathered says that it has rung.
	gather      *time.Timer
	gathered    bool
	keyReplaced bool
	interval    time.Duration
	debts       debts
	// reportedAt is when Report last passed anything on, and reported has the same for each ledger.
	reportedAt time.Time
	reported   map[string]time.Time
}

// An Attendant is one relay's stream.
type Attendant struct {
	// Ready is raised when Next has a summons.
	Ready wake.Signal

	roll *Roll
	rank uint32
	duty musterv1.Duty
	// short is what the relay was last told of the reserves.
	short bool
	// These four are for the next summons, if due is set.
	peer    string
	segment uint64
	overdue map[string]bool
	lost    string
	due     bool
	// askedAt is zero unless an answer is owed.
	askedAt  time.Time
	answered bool
	silent   bool
	slowest  time.Duration
	timer    *time.Timer
}

// Open is for a node that begins to serve. It does nothing if the roll is open.
func (r *Roll) Open(ledger Ledger) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.gather != nil {
		return
	}
	r.debts = debts{Ledger: ledger, byPeer: map[string]*debt{}, lacks: map[string]*debt{}, openedAt: time.Now()}
	r.reported = map[string]time.Time{}
	r.gather = time.AfterFunc(gathering, func() {
		defer r.lockToRead()()
		if r.gathered = r.gather != nil; r.gathered {
			r.assign()
			r.expect(ledger.Peers())
		}
	})
}

// Close is for a node that stops serving, and so ends its streams. The ledger is not read again.
func (r *Roll) Close() {
	defer r.lockToRead()()
	if r.gather != nil {
		r.gather.Stop()
		r.debts.stop()
	}
	r.gather, r.gathered, r.debts = nil, false, debts{}
}

// SetKeyReplaced says whether the ledger has had an earlier encryption key.
func (r *Roll) SetKeyReplaced(replaced bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keyReplaced = replaced
}

// SetInterval gives the ledger's time between blocks.
func (r *Roll) SetInterval(interval time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.interval = interval
}

// Join adds a relay until its Leave. It may be a visitor that looks for work, so the roll is called for it.
func (r *Roll) Join(rank uint32) *Attendant {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &Attendant{Ready: wake.NewSignal(), roll: r, rank: rank, overdue: r.debts.sample()}
	r.attendants = append(r.attendants, a)
	r.assign()
	for _, other := range r.attendants {
		if other == a || other.duty != musterv1.Duty_DUTY_UNSPECIFIED {
			other.ask()
		}
	}
	return a
}

// Call asks the relay that has a duty for a sign of life, and names a segment that it should have heard of.
func (r *Roll) Call(duty musterv1.Duty, peer string, segment uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range r.attendants {
		if a.duty == duty {
			a.peer, a.segment = peer, segment
			a.ask()
		}
	}
}

// assign tells each relay whose standing has changed.
func (r *Roll) assign() {
	slices.SortStableFunc(r.attendants, func(a, b *Attendant) int { return cmp.Compare(a.rank, b.rank) })
	if !r.gathered {
		return
	}
	live := r.live()
	for _, a := range r.attendants {
		var duty musterv1.Duty
		if place := slices.Index(live[:min(len(live), len(Duties))], a); place >= 0 {
			duty = Duties[place]
		}
		if short := !a.silent && len(live) <= len(Duties); duty != a.duty || short != a.short {
			a.duty, a.short = duty, short
			a.ask()
		}
	}
}

func (r *Roll) live() []*Attendant {
	return slices.DeleteFunc(slices.Clone(r.attendants), func(a *Attendant) bool { return a.silent })
}

// ask has a summons sent, and awaits the answer.
func (a *Attendant) ask() {
	a.due = true
	wake.Raise(a.Ready)
	if !a.askedAt.IsZero() {
		return
	}
	a.askedAt = time.Now()
	patience := firstPatience
	if a.answered {
		patience = leastPatience + slowFactor*a.slowest
	}
	a.await(patience)
}

func (a *Attendant) await(patience time.Duration) {
	r, askedAt, ringsAt := a.roll, a.askedAt, time.Now().Add(patience)
	a.timer = time.AfterFunc(patience, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !a.askedAt.Equal(askedAt) {
			return
		}
		// A node that was held up itself may have the answer unread.
		if late := time.Since(ringsAt); late > leastPatience/4 && time.Since(askedAt) < slowestAnswer {
			a.await(late)
			return
		}
		// Relays hang in numbers, so the node finds out about all the others at once.
		a.silent = true
		if a.duty != musterv1.Duty_DUTY_UNSPECIFIED {
			for _, other := range r.live() {
				other.ask()
			}
		}
		r.assign()
	})
}

// Answer takes a request from the relay.
func (a *Attendant) Answer(rank uint32) {
	a.roll.mu.Lock()
	defer a.roll.mu.Unlock()
	if a.askedAt.IsZero() {
		return
	}
	if took := time.Since(a.askedAt); took < slowestAnswer {
		a.slowest = max(took, a.slowest-a.slowest/4)
	}
	changed := a.silent || rank != a.rank
	a.timer.Stop()
	a.askedAt, a.answered, a.silent, a.rank = time.Time{}, true, false, rank
	if changed {
		a.roll.assign()
	}
}

// Next returns the summons to send, or nil. Those that a relay has not read merge into one.
func (a *Attendant) Next() *musterv1.AttendResponse {
	a.roll.mu.Lock()
	defer a.roll.mu.Unlock()
	if !a.due {
		return nil
	}
	summons := &musterv1.AttendResponse{
		Duty: a.duty, ShortHanded: a.short, KeyReplaced: a.roll.keyReplaced, Peer: a.peer, Segment: a.segment,
		Overdue: slices.Sorted(maps.Keys(a.overdue)), Lost: a.lost,
	}
	a.due, a.peer, a.segment, a.lost = false, "", 0, ""
	clear(a.overdue)
	return summons
}

// Leave is for the end of the stream.
func (a *Attendant) Leave() {
	r := a.roll
	r.mu.Lock()
	defer r.mu.Unlock()
	a.timer.Stop()
	a.askedAt = time.Time{}
	r.attendants = slices.DeleteFunc(r.attendants, func(other *Attendant) bool { return other == a })
	r.assign()
}
