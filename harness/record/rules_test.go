package record

import "testing"

func TestTheFirstMendedRulesEndTheUnmendedBlocks(t *testing.T) {
	for _, c := range []struct {
		founded, want uint32
		notices       []string
	}{
		{5, 9, []string{"rules 6"}},
		{5, 9, []string{"rules 7, contract app 2"}},
		{5, 9, []string{"rules 6", "rules 7"}},
		{4, 29, []string{"rules 5", "contract app 7", "rules 7"}},
		{6, 0, []string{"rules 7"}},
	} {
		var l Ledger
		for i, text := range c.notices {
			l.noteUpgrade(uint32(10*(i+1)), text)
		}
		if l.FoundedUnder(c.founded); l.LastUnmended != c.want {
			t.Errorf("from rules %d through %q: got block %d, want %d", c.founded, c.notices, l.LastUnmended, c.want)
		}
	}
}
