package comet

import (
	"slices"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/light"
)

// A peer keeps its place for as long as it is listed under one name and key, and no other ever gets that place. So a
// change to the list touches no link but its own node's, and a late message is never taken for another's.
// See journal/live-nodes.md.

// peerAt may be called on any goroutine.
func (s *shared) peerAt(place int) *peer { return (*s.places.Load())[place] }

// relist takes a list of the ledger's nodes, which has this one. It belongs to the driver.
func (n *node) relist(nodes []Node) {
	n.cfg.listed.Set(nodes)
	others := n.cfg.others()
	for place, p := range n.peers {
		if !p.gone && !slices.ContainsFunc(others, p.is) {
			p.gone, p.early, p.earlyBytes = true, nil, 0
			n.core.RemovePeer(place)
			n.disk.store.Disown(p.key.String())
			n.greetings.alike.Delete(p.key)
			n.noteStranger(generation.Stranger{Node: light.Node{Name: p.name}}, false)
		}
	}
	linked := map[int]mesh.Peer{}
	var copiers []catchup.Peer
	for _, other := range others {
		place := slices.IndexFunc(n.peers, func(p *peer) bool { return !p.gone && p.is(other) })
		if place < 0 {
			place, n.peers = len(n.peers), append(n.peers, &peer{name: other.Name, key: other.Key})
			n.core.AddPeer(other.Name)
			n.keepLogFor(other.Key, 0)
		}
		linked[place] = mesh.Peer{Name: other.Name, Address: other.ConsensusAddress, Key: other.Key}
		copiers = append(copiers, catchup.Peer{Name: other.Name, Address: other.Address, Key: other.Key})
	}
	n.places.Store(new(n.peers))
	n.copiers.Set(copiers)
	n.linked.Set(linked)
}

func (p *peer) is(listed Node) bool { return p.name == listed.Name && p.key == listed.Key }
