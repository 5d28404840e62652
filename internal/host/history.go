package host

import (
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/member"
)

// History returns the node's old blocks. It works before Start.
func (h *Host) History() *history.History { return h.history }

// historyConfig completes the engine's with what the ledger's state says.
func (h *Host) historyConfig() history.Config {
	config := h.config.History
	config.Needed = h.neededProofs
	config.OwnRecord = func(state kv.Reader) *member.Record {
		return h.config.Broker.View(state).Registry().Member(h.config.Ledger)
	}
	return config
}

// neededProofs lists the blocks that prove the ledger's validators, its encryption key, and each segment that is not
// acked (R13). Calls would stall without them, so they never depend on the archive.
func (h *Host) neededProofs() (heights []uint64, err error) {
	defer h.catchUnreadable(&err)
	p := h.chain.retain()
	if p == nil {
		return nil, h.unavailable()
	}
	defer p.Release()
	heights = append(append(heights, p.roles.registry.Rotations...), max(p.key.Height, 1))
	view := h.config.Broker.View(p.state)
	for _, route := range view.Routes() {
		for number := route.GetAcked() + 1; number <= route.GetHead(); number++ {
			segment, _ := view.Segment(route.GetPeer(), number)
			heights = append(heights, segment.Height)
		}
	}
	return heights, nil
}
