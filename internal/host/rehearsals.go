package host

import (
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
)

// restFactor is how many times as long as a failed rehearsal took its route and relay then get none.
const restFactor = 32

var (
	errResting = errors.New("a delivery from before the source was thawed has just been refused; offer this one later")
	errAborted = errors.New("the node could not check the delivery")
)

// A bringer is charged for failed rehearsals. It includes the relay, so that a faulty one, which can repeat a thawed
// peer's nonsense, does not use up the turns of those that bring the true segments. Other nodes are one relay.
type bringer struct{ peer, relay string }

// rehearsalRests has when each bringer's rest ends. The zero value is ready.
type rehearsalRests map[bringer]time.Time

func (r *rehearsalRests) charge(who bringer, took time.Duration) {
	if *r == nil {
		*r = rehearsalRests{}
	}
	now := time.Now()
	maps.DeleteFunc(*r, func(_ bringer, end time.Time) bool { return end.Before(now) })
	(*r)[who] = now.Add(restFactor * took)
}

// prepareRehearsal needs the intake's lock. It returns what is left to do without that, if anything is.
func (h *Host) prepareRehearsal(rehearsal *mempool.Rehearsal, c *mempool.Candidate, from origin) (run func()) {
	in, who := &h.intake, bringer{peer: c.Peer}
	if from.client {
		who.relay = from.carrier
	}
	conclude := func(refusal error) {
		in.pool.Conclude(rehearsal, refusal)
		h.decided(c, from)
	}
	if time.Now().Before(in.rests[who]) {
		conclude(errResting)
		return nil
	}
	state := in.tip.hold()
	return func() {
		began, refusal := time.Now(), errAborted
		// A state that cannot be read panics, and the lane must open again then too.
		defer in.with(func(*mempool.Pool) {
			if refusal != nil {
				in.rests.charge(who, time.Since(began))
			}
			conclude(refusal)
		})
		defer state.Release()
		refusal = rehearsal.Run()
	}
}

// sharedState is released once its last holder has released it.
type sharedState struct {
	State
	others atomic.Int32
}

func share(state State) *sharedState { return &sharedState{State: state} }

func (s *sharedState) hold() State {
	s.others.Add(1)
	return s
}

func (s *sharedState) Release() {
	if s.others.Add(-1) < 0 {
		s.State.Release()
	}
}
