package bft

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

// No peer is given the logged precommits, so none would decide their block and supply it.
func TestRestartLeavesARoundWhoseBlockItHadOnlyThePrecommitsOf(t *testing.T) {
	c := newCouncil(4)
	start := c.starter(t, height, nil, decide.Outlook{Patience: time.Hour})
	m, precommit := start(), step(height, 0, decide.Precommit)
	for round := range int32(3) {
		m.GiveVote(c.vote(c.Proposer(height, round), precommit, someBlock("unseen")), false)
	}
	voteAt(t, m, precommit)
	m.Stop()

	m = start()
	defer m.Stop()
	m.EndRound(height, 0)
	for tooLate := time.After(time.Minute); ; {
		select {
		case output := <-m.Outputs:
			if entered, _ := output.(Entered); entered.Round == 1 {
				return
			}
		case <-tooLate:
			t.Fatal("it still waits for the block in round 0")
		}
	}
}
