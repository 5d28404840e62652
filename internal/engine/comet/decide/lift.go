package decide

// EarlierReleaseDecides reports whether an honest validator that lifts no ledger is deciding this node's next block.
func (s *standing) EarlierReleaseDecides() bool {
	decides := func(p *peer) bool { return isSigning(p) && p.LiftsTo == 0 && p.Height == s.height }
	return overAThird(s.count(decides), len(s.turns))
}
