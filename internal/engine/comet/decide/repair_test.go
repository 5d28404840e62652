package decide

import (
	"fmt"
	"strings"
	"testing"
)

func TestALargeSetAsksForVotesLessOften(t *testing.T) {
	for validators, want := range map[int][2]int{4: {25, 35}, 64: {3, 8}} {
		s := new(script)
		s.play("0 start")
		s.turns = nil
		for i := range validators {
			s.turns = append(s.turns, Address(rune('a'+i)))
		}
		s.play("0 ballot 10, work")
		asks := 0
		for at := 0; at < 60_000; at += 50 {
			asks += strings.Count(s.play(fmt.Sprint(at, " tick")), "Ask{")
		}
		if asks < want[0] || asks > want[1] {
			t.Errorf("one of %d validators asked %d times in a minute without a block", validators, asks)
		}
	}
}
