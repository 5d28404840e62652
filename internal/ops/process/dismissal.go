package process

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
)

// dismissalsAtOnce bounds the handshakes of a restore in a large network.
const dismissalsAtOnce = 32

// unseating is the dismissal of an order that has been carried out.
type unseating struct {
	Order      *Reseating `json:"order"`
	Generation Generation `json:"generation"`
}

// dismiss leaves an order with every other member, since the validators that it has replaced ask those before they run
// again. It returns why each node that it could not reach lacks it.
func dismiss(ctx context.Context, p *process, carried unseating) map[string]string {
	encoded, _ := json.Marshal(carried) // The order was read from JSON.
	var mu sync.Mutex
	var telling errgroup.Group
	telling.SetLimit(dismissalsAtOnce)
	untold := map[string]string{}
	for _, peer := range peersOf(p.Latest.withHeard(), p.Ledger) {
		for _, node := range ledger.NodesOf(peer) {
			if p.isAbsent(peer.Name) {
				continue
			}
			telling.Go(func() error {
				if err := sighting.Dismiss(ctx, node, p.PrivateKey, encoded); err != nil {
					mu.Lock()
					defer mu.Unlock()
					untold[node.Name] = err.Error()
				}
				return nil
			})
		}
	}
	_ = telling.Wait() // None fails.
	return untold
}

// checkNotDismissed fails if a member has shown a node what its own member has signed against its validators.
// No member's own word counts, or any could halt another.
func (w witnesses) checkNotDismissed(tip hindsight.Tip, member string, untrusted [][]byte) error {
	if tip.Registry == nil || w.isOverruled(member) {
		return nil
	}
	for _, shown := range untrusted {
		var carried unseating
		if change, _, err := registry.DecodeChange(shown); err == nil && w.hasSigned(tip, member, change.Settle) {
			w.Latest.dismissed.Store(true)
			return fmt.Errorf("%w, since their member has signed a settlement with %s", hindsight.ErrDismissed, member)
		} else if json.Unmarshal(shown, &carried) == nil && w.isUnseated(tip, carried) {
			w.Latest.dismissed.Store(true)
			return fmt.Errorf("%w, since their admins' order has replaced them in generation %s",
				hindsight.ErrDismissed, carried.Generation)
		}
	}
	return nil
}

func (w witnesses) hasSigned(tip hindsight.Tip, survivor string, s *registry.Settlement) bool {
	if s == nil || s.Peer != w.Ledger.Name || !s.IsSigned(w.Network.Name, survivor) {
		return false
	} else if record := tip.Registry.Member(s.Peer); record != nil {
		return s.Signer == record.Key
	}
	return tip.Registry.IsAdmin(s.Signer)
}

// isUnseated spares a node that is in the order's generation, and has yet to copy its block, or in a later one.
func (w witnesses) isUnseated(tip hindsight.Tip, carried unseating) bool {
	order := carried.Order
	if order == nil || generation.Compare(w.generation, carried.Generation) >= 0 || order.Network != w.Network.Name ||
		order.Ledger != w.Ledger.Name || order.GenesisMs != w.Ledger.GenesisUnixMS || !order.Replaces(tip.Root) {
		return false
	}
	_, enough := tip.Registry.Approvers(func(key registry.Key) bool { return order.SignedBy(identity.PublicKey(key)) })
	return enough
}
