package bft

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

// machineAt starts the machine of the validator that proposes last at a height, and stops it with the test.
func (c council) machineAt(t *testing.T, height int64, view decide.Outlook) *Machine {
	m := c.starter(t, height, nil, view)()
	t.Cleanup(m.Stop)
	return m
}

func awaitRound(t *testing.T, m *Machine, round int32) {
	for hung := time.After(time.Minute); ; {
		select {
		case output := <-m.Outputs:
			if at, is := output.(Entered); is && at.Round >= round {
				return
			}
		case <-hung:
			t.Fatalf("the machine does not reach round %d", round)
		}
	}
}

// CometBFT's loop takes more steps after it has been told to stop, and each may schedule a timeout.
func TestAStoppingMachineCanScheduleTimeouts(t *testing.T) {
	m := newCouncil(4).machineAt(t, 40, decide.Outlook{Patience: time.Hour})
	awaitRound(t, m, 0)
	if err := m.state.Stop(); err != nil {
		t.Fatal(err)
	}
	scheduled := make(chan struct{})
	go func() {
		defer close(scheduled)
		for range 1000 {
			schedule(m.ticker.ScheduleTimeout, endOfRound(40, 0))
		}
	}()
	select {
	case <-scheduled:
	case <-time.After(time.Minute):
		t.Fatal("the ticker has stopped first")
	}
}

// Otherwise a node that has held no prevote would give up on each proposal before its proposer began the round.
func TestAHeldPrevoteDoesNotDelayTheNextRound(t *testing.T) {
	c := newCouncil(4)
	m := c.machineAt(t, 40, decide.Outlook{Patience: time.Millisecond, Held: time.Hour})
	for turn := range int32(3) {
		vote := c.vote(c.Proposer(40, turn), step(40, 5, decide.Precommit), someBlock(fmt.Sprint(turn)))
		m.GiveVote(vote, false)
	}
	awaitRound(t, m, 6)
}
