package admin

import (
	"path/filepath"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// A validator that is down cannot prove its seat, and then looks like a dead spare beside a validator that denies
// its own. But a proof does not age, so the admin notes each that it has checked, as an empty file.

func (a *Admin) provenFile(node netfile.Node, key identity.PublicKey) string {
	return filepath.Join(a.layout.LedgerKeys(a.Ledger.Name), "seats", key.String()+"."+node.Key.String())
}

// noteProven notes who holds each of some validator keys.
func (a *Admin) noteProven(seats *Seats, validators []identity.PublicKey) {
	for _, node := range seats.nodes {
		for _, key := range seats.held[node.Name] {
			if path := a.provenFile(node, key); slices.Contains(validators, key) && !netfile.Has(path) {
				// The keys may be read-only. Without the note, that node must answer for itself.
				_ = identity.WriteSecret(path, nil)
			}
		}
	}
}

// awayWith finds the keys that a silent node has proved before, or keeps on this machine.
func (a *Admin) awayWith(seats *Seats) map[identity.PublicKey]string {
	away := map[identity.PublicKey]string{}
	for _, key := range seats.Validators {
		if len(seats.holders(key)) > 0 {
			continue
		}
		at := a.layout.Holder(a.Ledger, key)
		for _, node := range seats.nodes {
			_, answered := seats.held[node.Name]
			if !answered && (netfile.Has(a.provenFile(node, key)) || at >= 0 && a.Ledger.Nodes[at].Name == node.Name) {
				away[key] = node.Name
			}
		}
	}
	return away
}
