package history

import (
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/kv"
)

// A node that was away stores the blocks after a sibling's removal before its process hears of that. So whoever is to
// be given a block or a key is also looked up in the state that the stored blocks have led to.

// listed returns the ledger's nodes by that state, or nil if it has no list. A state that cannot be read
// gives no span's key away either.
func (h *History) listed() (nodes []identity.PublicKey) {
	if h.config.Listed != nil && h.disk != nil {
		_ = h.disk.View(func(state kv.Reader) { nodes = h.config.Listed(h.config.OwnRecord(state)) })
	}
	return nodes
}

// IsRemoved reports whether a stored block has taken a node off the list, though it may still be among the Siblings.
func (h *History) IsRemoved(node identity.PublicKey) bool { return isLeftOut(h.listed(), node) }

func isLeftOut(listed []identity.PublicKey, node identity.PublicKey) bool {
	return listed != nil && !slices.Contains(listed, node)
}

// readers lists the nodes for which the archive is encrypted.
func (h *History) readers() []identity.PublicKey {
	nodes, listed := []identity.PublicKey{identity.Public(h.config.Key)}, h.listed()
	for _, sibling := range h.config.Siblings.Get() {
		if !isLeftOut(listed, sibling.Key) {
			nodes = append(nodes, sibling.Key)
		}
	}
	return nodes
}

// leaveReaders keeps the archive, which may outlast the store, from asking the state again.
func (h *History) leaveReaders() {
	if h.archive != nil && h.config.Siblings != nil {
		last := h.readers()
		h.archive.FollowNodes(func() []identity.PublicKey { return last })
	}
}
