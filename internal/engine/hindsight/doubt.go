package hindsight

// A bucket may have gone back with the disks. So a cold start that it has spared the wait for a peer stays in doubt
// about that peer, across restarts, until it has answered. See journal/unheard-peers.md.

// peersAmong leaves out the members that the data has never approved, and so cannot have called.
func (t Tip) peersAmong(unheard []Unheard) []Unheard {
	return Only(unheard, func(u Unheard) bool {
		_, isPeer := t.Heads[u.Name]
		return u.Role == Member && u.ID == "" && isPeer
	})
}

// IsInDoubt reports whether the last search that had such peers has yet to hear them all.
func (s *Search) IsInDoubt() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.memory.InDoubt
}

// noteDoubt returns the names of the peers that the node goes on without, once it would remember that there are any.
func (s *Search) noteDoubt(tip Tip, unheard []Unheard) (names []string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if tip.CheckFence != nil && (tip.IsCold() || tip.Running || s.memory.InDoubt) {
		for _, peer := range tip.peersAmong(unheard) {
			names = append(names, peer.Name)
		}
	}
	if s.memory.InDoubt == (names != nil) {
		return names, nil
	}
	s.memory.InDoubt = names != nil
	return names, s.memory.store(s.disk, s.dir)
}
