package directory

import (
	"maps"
	"sync"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
)

// Heard keeps the records that a node was offered while its ledger could take none. They say where to look, and not
// whom to believe. The zero value is ready, and it is safe for concurrent use.
type Heard struct {
	Newcomers Newcomers
	// Absent has the name of each member that the node's operator has said not to wait for.
	Absent sync.Map

	mu      sync.Mutex
	records map[string]*member.Record
}

// Take keeps those that follow a network's, under its keys.
func (h *Heard) Take(network *netfile.Network, untrusted [][]byte) {
	h.Newcomers.Hear(untrusted)
	records := later(h.Over(network), untrusted)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.records == nil {
		h.records = map[string]*member.Record{}
	}
	for _, record := range records {
		if held := h.records[record.Name]; held == nil || held.Follows(record) != nil {
			h.records[record.Name] = record
		}
	}
}

// Over returns a network with those that still follow its own.
func (h *Heard) Over(network *netfile.Network) *netfile.Network {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.records, func(_ string, record *member.Record) bool { return !follows(network, record) })
	return network.With(sorted(h.records)...)
}
