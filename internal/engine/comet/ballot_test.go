package comet

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// firstVote has a machine propose a block and leave the round, and returns the first vote that it signs.
func firstVote(t *testing.T, c council, last *bft.LastSigned) decide.Vote {
	self := c.Proposer(10, 0)
	m := must(bft.Start(t.Context(), bft.Config{
		Signer: bft.NewSigner(last, c.Epoch, c.keys[self]), Height: 10, Logger: slog.New(slog.DiscardHandler),
		Outlook: &decide.Outlook{Turns: c.Turns, Self: self, Patience: time.Hour},
		Log:     recentOn(t, vfs.NewMem(), journalRules),
	}))
	defer m.Stop()
	for {
		switch output := (<-m.Outputs).(type) {
		case error:
			t.Fatal(output)
		case bft.Wanted:
			m.Propose(hash{1})
		case decide.Doubt:
			m.Answer(true)
			m.EndRound(10, 0)
		case decide.Vote:
			return output
		}
	}
}

func TestOnlyItsOwnTrueVoteSilencesASigner(t *testing.T) {
	c := newCouncil(4)
	emptyDisk := func() *bft.LastSigned {
		last := must(bft.OpenLastSigned(vfs.Default, t.TempDir()))
		t.Cleanup(func() { _ = last.Close() })
		return last
	}
	for _, forged := range []bool{true, false} {
		n := &node{ballot: &ballot{height: 10}, shared: shared{
			keys: newValidatorKeys(""), disk: &disk{lastSigned: emptyDisk()}, chain: &chain{epoch: c.Epoch},
			core: decide.New(decide.Config{Pacer: decide.Pacer{Interval: time.Second}}),
		}}
		for _, key := range c.keys {
			n.keys.add(key)
		}
		n.core.Begin(time.Now(), time.Now(), decide.Ballot{Height: 10, Turns: c.Turns})
		shown := firstVote(t, c, emptyDisk())
		if forged {
			shown.Signature[0]++
		}
		n.takeVote(shown)
		if next := firstVote(t, c, n.disk.lastSigned); (next.Step == shown.Step) != forged {
			t.Errorf("shown a prevote that is forged (%v), it next signed %+v", forged, next.Step)
		}
	}
}
