package history

import (
	"slices"

	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
)

type links = map[ledger.Node]*rpc.Client

// relist follows a change to the ledger's other nodes.
func (h *History) relist(siblings []ledger.Node) {
	wasAlone := len(h.links.Get()) == 0
	h.dialSiblings(siblings)
	if wasAlone != (len(siblings) == 0) {
		h.unsafe.Store(new(h.config.firstDoubt()))
		wake.Raise(h.doubtsBucket)
	}
	if h.archive == nil || h.config.Siblings == nil {
		return
	}
	h.archive.FollowNodes(h.readers)
	readers := h.archive.Readers()
	if h.progress.get().Readers == readers {
		return
	}
	if err := h.progress.change(func(p *progress) { p.Readers, p.Unshared = readers, p.Tended }); err != nil {
		h.logger.Warn("cannot record the archive's readers", "error", err)
	}
	if h.latest.Load() != nil {
		h.wakeWorkers()
	}
}

// MeetSiblings lets an idle history ask those of the other nodes that run, until part.
func (h *History) MeetSiblings() (part func()) {
	h.dialSiblings(h.config.Siblings.Get())
	return func() { h.dialSiblings(nil) }
}

// dialSiblings keeps the links of those that stay. It does no I/O.
func (h *History) dialSiblings(siblings []ledger.Node) {
	former, next := h.links.Get(), links{}
	for _, node := range siblings {
		link := former[node]
		if link == nil {
			var err error
			if link, err = rpc.NewMuxClient(rpc.ClientConfig{
				Address: node.Address, Server: node.Key, Key: h.config.Key, MaxMessageBytes: mostBlockBytes,
			}); err != nil {
				h.logger.Error("cannot ask a node for old blocks", "node", node.Name, "error", err)
				continue
			}
		}
		next[node] = link
	}
	h.links.Set(next)
	for node, link := range former {
		if next[node] == nil {
			link.Close()
		}
	}
}

// anySilentBut reports whether the node has a sibling other than those that were heard.
func (h *History) anySilentBut(heard []string) bool {
	for node := range h.links.Get() {
		if !slices.Contains(heard, node.Name) {
			return true
		}
	}
	return false
}
