package decide

// Excuse says which nodes the operator has named as absent.
func (n *Node) Excuse(isAbsent func(name string) bool) {
	for i, p := range n.peers {
		if !p.excused && isAbsent(n.cfg.Peers[i]) {
			p.excused = true
			n.judge()
		}
	}
}
