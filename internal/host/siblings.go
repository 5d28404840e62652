package host

import (
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
)

func (h *Host) isSibling(caller identity.PublicKey) bool {
	return slices.ContainsFunc(h.config.Keyring.Siblings.Get(), func(n ledger.Node) bool { return n.Key == caller })
}
