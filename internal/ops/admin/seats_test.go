package admin

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// R14: nodes a to d are the validators A to D, e is new, and s is a spare. R is a retired key. A node answers
// with the keys after =, or is silent and has once proved those after a colon.
func TestOnlyOtherNodesCanClearANodeOfItsSeat(t *testing.T) {
	keysOf := func(letters string) (keys []identity.PublicKey) {
		for _, letter := range []byte(letters) {
			keys = append(keys, identity.PublicKey{letter})
		}
		return keys
	}
	for _, c := range []struct{ name, answers, replaced, want string }{
		{"a sound one", "a=A b=B c=C d=D e=E s=S", "d", "ABCE"},
		{"a dead one", "a=A b=B c=C e=E s=S", "d", "ABCE"},
		{"one that hides its key", "a=A b=B c=C d= e=E s=S", "d", "ABCE"},
		{"one that shows another's key", "a=A b=B c=C d=A e=E s=S", "d", "ABCE"},
		{"a sound one while another is down", "b=B c=C d=D e=E s=S", "d", "ABCE"},
		{"a spare", "a=A b=B c=C d=D e=E s=S", "s", "no seat"},
		{"a spare that was never started", "a=A b=B c=C d=D e=E", "s", "no seat"},
		{"one whose seat has passed", "a=A b=B c=C d=X e=D s=S", "d", "no seat"},
		{"one that hides its key while a spare is down", "a=A b=B c=C d= e=E", "d", "refused"},
		{"a spare while a validator is down", "a=A b=B c=C e=E s=S", "s", "refused"},
		{"a dead one while another is down", "a=A b=B e=E s=S", "d", "refused"},
		{"one with two seats", "a=A b=B c= d=CD e=E s=S", "d", "refused"},
		{"one whose key another has", "a=A b=B c=CD d=D e=E s=S", "d", "refused"},
		{"a dead one whose key went to a spare", "a=A b=B c=C e=E d:D s:D", "d", "refused"},
		{"that spare, dead too", "a=A b=B c=C e=E d:D s:D", "s", "refused"},
		{"by one that kept a retired key", "a=A b=B c=C d=D e=RE s=S", "d", "ABCE"},
		{"by one with only a retired key", "a=A b=B c=C d=D e=R s=S", "d", "refused"},
		{"by one with two keys, of which either may be retired", "a=A b=B c=C d=D e=EF s=S", "d", "refused"},
		{"one that has the new key too", "a=A b=B c=C d=DE e=E s=S", "d", "refused"},
	} {
		seats := &Seats{
			Validators: keysOf("ABCD"), used: keysOf("ABCR"), held: map[string][]identity.PublicKey{},
			away: map[identity.PublicKey][]string{},
		}
		for _, name := range strings.Fields("a b c d e s") {
			seats.nodes = append(seats.nodes, netfile.Node{Name: name})
		}
		for _, answer := range strings.Fields(c.answers) {
			if name, keys := answer[:1], keysOf(answer[2:]); answer[1] == '=' {
				seats.held[name] = keys
			} else {
				seats.away[keys[0]] = append(seats.away[keys[0]], name)
			}
		}
		next, err := seats.Passing(c.replaced, "e")
		got := ""
		for _, key := range next {
			got += string(key[:1])
		}
		if err != nil {
			got = "refused"
		} else if next == nil {
			got = "no seat"
		}
		if got != c.want {
			t.Errorf("replacing %s: got %s (%v), want %s", c.name, got, err, c.want)
		}
	}
}
