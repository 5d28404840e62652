package process

import (
	"strings"
	"testing"
)

func TestATakeoverNeedsTheOperatorsWordUnlessItIsKnownToBeSafe(t *testing.T) {
	const unstopped, rehearsal = "cannot be stopped", "as in a rehearsal"
	genuine, drill := Generation{Number: 1}, Generation{Number: 2}
	ended := []Generation{genuine}
	for name, c := range map[string]struct {
		takeover
		refusal string
	}{
		"a fenced ledger that a member misses": {takeover{heard: true, ended: ended}, ""},
		"a reseat behind a fence":              {takeover{heard: true, reseats: true, ended: ended}, ""},
		"a second machine of a recovery":       {takeover{}, ""},
		"the ledger's own machine, cut off":    {takeover{ranHere: true, ended: ended, own: genuine}, ""},
		"a new machine that is cut off":        {takeover{ended: ended, own: genuine}, rehearsal},
		"a machine that has rehearsed before":  {takeover{ranHere: true, ended: ended, own: drill}, rehearsal},
		"no fence, on the nodes' own machine":  {takeover{doubt: errNoFence, ranHere: true}, ""},
		"no fence, on a new machine":           {takeover{doubt: errNoFence, heard: true}, unstopped},
		"no fence, and a reseat":               {takeover{doubt: errNoFence, ranHere: true, reseats: true}, unstopped},
	} {
		err := c.check()
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
		c.word.Gone = true
		if err := c.check(); err != nil {
			t.Errorf("%s, with the word: %v", name, err)
		}
	}
}
