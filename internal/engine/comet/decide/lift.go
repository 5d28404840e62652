package decide

import "tidewater.example/ferry/internal/wire/registry"

// EarlierReleaseDecides reports whether an honest validator that runs older rules than this program is deciding this
// node's next block.
func (s *standing) EarlierReleaseDecides() bool {
	decides := func(p *peer) bool { return isSigning(p) && p.LiftsTo < registry.OldestRules && p.Height == s.height }
	return overAThird(s.count(decides), len(s.turns))
}
