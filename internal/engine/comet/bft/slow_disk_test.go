package bft

import (
	"log/slog"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

const slowSync = 100 * time.Millisecond

type slowLog struct{ memoryLog }

func (l *slowLog) ExtendLog(height int64, at int, entries []byte) error {
	<-time.After(slowSync)
	return l.memoryLog.ExtendLog(height, at, entries)
}

// Two syncs are the proposer's, and the third comes before this validator's prevote. A busy machine only adds to them.
func TestAValidatorWithASlowDiskWaitsForTheProposersSyncs(t *testing.T) {
	c := newCouncil(4)
	view := &decide.Outlook{Turns: c.Turns, Self: c.Proposer(height, 3), Patience: time.Millisecond}
	m := must(Start(t.Context(), Config{
		Signer: c.signer(t, t.TempDir(), view.Self), Height: height, Outlook: view, Log: new(slowLog),
		Logger: slog.New(slog.DiscardHandler),
	}))
	defer m.Stop()
	voteAt(t, m, step(height, 0, decide.Prevote))
	c.giveQuorum(m, step(height, 0, decide.Prevote), decide.BlockID{})
	voteAt(t, m, step(height, 0, decide.Precommit))
	began := time.Now()
	c.giveQuorum(m, step(height, 0, decide.Precommit), decide.BlockID{})
	if voteAt(t, m, step(height, 1, decide.Prevote)); time.Since(began) < 3*slowSync {
		t.Errorf("it gave up on the proposal within %v", time.Since(began))
	}
}
