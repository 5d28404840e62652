package decide

import "slices"

// AddPeer gives a node the next place.
func (n *Node) AddPeer(name string) {
	n.cfg.Peers, n.peers = append(slices.Clip(n.cfg.Peers), name), append(n.peers, &peer{turn: noTurn})
	if n.awaited > 0 {
		n.awaited++
	}
}

// RemovePeer forgets all that a peer has said. Its place stays empty, and it must not be heard again.
func (n *Node) RemovePeer(place int) {
	*n.peers[place] = peer{turn: noTurn, gone: true}
	n.awaited = min(n.awaited, n.listedPeers())
	n.judge()
}

func (n *Node) listedPeers() int { return len(n.names(func(*peer) bool { return true })) }
