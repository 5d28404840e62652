package comet

import (
	"testing"

	"tidewater.example/ferry/broker"
)

func TestABlockMustNameAllThatAValidatorDoubts(t *testing.T) {
	both := []string{"bank", "mint"}
	d := doubt{lacked: []string{"bank", "gone", "mint"}, sinceMs: 5}
	for name, c := range map[string]struct {
		named broker.Unheard
		omits bool
	}{
		"all":                     {broker.Unheard{Peers: both, SinceMs: 5}, false},
		"one, and any other":      {broker.Unheard{Peers: both[:1], Others: true, SinceMs: 6}, false},
		"none":                    {broker.Unheard{}, true},
		"one":                     {broker.Unheard{Peers: both[:1], SinceMs: 5}, true},
		"all, since too early":    {broker.Unheard{Peers: both, SinceMs: 4}, true},
		"no peer, and any others": {broker.Unheard{Peers: []string{"nobody"}, Others: true, SinceMs: 5}, true},
	} {
		if omits := d.isOmittedBy(c.named, append([]string{"another's"}, both...)); omits != c.omits {
			t.Errorf("%s: omits is %v", name, omits)
		}
	}
}
