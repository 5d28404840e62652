package decide

import (
	"strings"
	"testing"
)

func TestBlockOneGoesWithoutAValidatorOnlyOnTheOperatorsWord(t *testing.T) {
	for _, c := range []struct {
		present, named string
		signs          bool
	}{{"bc", "", false}, {"bc", "c", false}, {"bc", "d", true}, {"b", "cd", false}} {
		n := &Node{cfg: Config{Peers: peerNames[:3]}, standing: newStanding(3, 0, 2)}
		n.advance(0, fourValidators, []Address{"a"})
		for name := range strings.SplitSeq(c.present, "") {
			n.hear(name, from(name, 0, false))
		}
		if n.Excuse(func(name string) bool { return strings.Contains(c.named, name) }); n.maySign(1, true) != c.signs {
			t.Errorf("%+v: it says %q", c, n.obstacle())
		}
	}
}
