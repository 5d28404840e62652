package broker

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// administer takes an admin's signature of one registry.Change.
func (b *Block) administer(signer registry.Key, encoded []byte) event.Result {
	if !b.settings.IsAdmin(signer) {
		return refuse(event.Rejected, "only the ledger's admin may make changes")
	}
	change, field, err := registry.DecodeChange(encoded)
	switch {
	case err != nil || change.Rules() > b.settings.versions.Rules:
		return event.Result{Code: event.Rejected, Detail: registry.ErrNotAChange.Error()}
	case change.Unsign != 0:
		return b.unsign(signer, change.Unsign)
	case b.broker.config.Modules == nil && (change.Module != nil || change.ModulePart != nil):
		return refuse(event.Rejected, "this ledger's engine cannot run WebAssembly modules")
	case change.ModulePart != nil:
		return b.takeModulePart(change.ModulePart, field)
	}
	return b.sign(b.settings.Holder(signer), change, field)
}

// makeChange applies a change that has its approvals, whole or not at all.
func (b *Block) makeChange(change registry.Change, field string) event.Result {
	var err error
	change, holds := b.settings.Rebased(change)
	switch {
	case !holds:
		return refuse(event.Conflict, "what the change would overwrite is not as its admin read it")
	case change.DropRecord == b.broker.config.Ledger:
		err = errors.New("a ledger keeps its own record")
	case change.Thaw != nil:
		if err = b.thaw(change.Thaw.Peer); err == nil {
			b.grantPardon(change.Thaw)
		}
	case change.Upgrade != nil:
		err = b.planUpgrade(*change.Upgrade, field)
	case change.SetPace != nil:
		err = b.planPace(*change.SetPace, field)
	case change.Module != nil:
		err = b.changeModule(*change.Module, field)
	case change.Trust != nil:
		err = b.trust(change.Trust, field)
	case change.Reseal != "":
		return b.askReseal(change.Reseal)
	case change.Waive != nil:
		err = b.waive(change.Waive)
	case change.Settle != nil:
		err = b.takeSettlement(change.Settle, field)
	case change.VoidOrder != nil:
		b.voidOrder(*change.VoidOrder, field)
	case change.Rotate != nil:
		err = b.rotate(*change.Rotate)
	case change.RetireKey:
		b.retireKey()
	default:
		err = b.register(change, field)
	}
	if err != nil {
		return event.Result{Code: event.Rejected, Detail: cleanText(err.Error())}
	}
	return event.Result{Code: event.Done}
}

func (b *Block) register(change registry.Change, field string) error {
	next, err := b.settings.With(change)
	if err != nil {
		return err
	}
	if err := b.settings.CheckApprovers(b.broker.config.Ledger, change); err != nil {
		return err
	}
	if change.SetMember != nil && change.SetMember.Name == b.broker.config.Ledger {
		next.Handovers = nil
	}
	if service := change.SetService; service != nil && !b.settings.HasContract(service.Contract) {
		return fmt.Errorf("no contract %.80q is in force", service.Contract)
	}
	if relay := change.SetRelay; relay != nil {
		if err := b.settings.CheckListed(*relay); err != nil {
			return err
		}
	}
	if peer := change.SetPeer; peer != nil {
		if err := b.broker.checkPeer(peer); err != nil {
			return err
		}
		// Terms are never lowered, so a delivery that no block holds would stop its route for good.
		if old := b.settings.peers[peer.Name]; peer.Accept.DeliveryBytes > uint64(b.env.Bytes) &&
			(old == nil || old.Accept.DeliveryBytes < peer.Accept.DeliveryBytes) {
			return fmt.Errorf("delivery_bytes is %d, and a block holds %d", peer.Accept.DeliveryBytes, b.env.Bytes)
		}
		// Naming the registered root again, as when raising terms, must not undo the peer's rotations.
		if old := b.settings.peers[peer.Name]; old == nil || !old.Root.Equal(peer.Root) {
			b.replaceRoot(peer)
		}
		b.noteRaise(peer)
	}
	b.noteWithdrawal(next)
	b.setRegistry(next, field)
	b.admitEndorsed(change)
	return nil
}

func (b *Block) trust(t *registry.Trust, field string) error {
	registered := b.settings.peers[t.Peer]
	if registered == nil {
		return fmt.Errorf("%.80q is not a peer", t.Peer)
	}
	peer := *registered
	peer.Root = t.Root
	err := b.register(registry.Change{SetPeer: &peer}, field)
	if err == nil {
		b.replaceRoot(&peer)
	}
	return err
}

func (b *Block) replaceRoot(peer *registry.Peer) {
	b.store.Set(peerKey(nil, tagRoot, peer.Name), peer.Root.Encode())
	// Whoever held the replaced validators' keys may have announced an encryption key, under any number.
	b.store.Delete(peerKey(nil, tagPeerKey, peer.Name))
	b.endPardon(peer.Name)
	b.noteMoved(peer.Name)
}

func (b *Block) setRegistry(next *registry.Registry, field string) {
	closed := b.settings.closed
	saveRegistry(b.store, b.settings.stored, *next)
	b.settings, b.lastService = b.broker.settings(b.store), nil
	for name, r := range b.routes {
		r.peer = b.settings.peers[name]
	}
	b.noteReopened(closed)
	b.notice(event.Changed, "", field)
}

// rotate has End announce the new root on every route, under the old validators' attestation (R14).
func (b *Block) rotate(root route.TrustRoot) error {
	switch {
	case b.rotation != nil:
		return errors.New("this block already has a rotation")
	case root.Kind != b.settings.Root.Kind:
		return fmt.Errorf("this ledger's trust root is of kind %s", b.settings.Root.Kind)
	case root.Equal(b.settings.Root):
		return nil
	}
	if err := b.broker.config.Verifier.CheckRoot(root); err != nil {
		return err
	}
	if b.env.CheckRotation != nil {
		if err := b.env.CheckRotation(root); err != nil {
			return err
		}
	}
	b.Rotate(root)
	// Those who leave know the old secret, and a peer that has followed the rotation cannot check the old key.
	b.retireKey()
	return nil
}

func (b *Block) waive(w *registry.Waiver) error {
	if w.Peer == b.broker.config.Ledger && w.From == w.To && !w.Leg {
		return b.waiveTimer(w.From, w.Index)
	}
	r := b.routesWith(w.Peer)
	if r == nil {
		return fmt.Errorf("%.80q is not a peer", w.Peer)
	}
	p := b.pair(r, !w.Leg, route.Pair{From: w.From, To: w.To, Lane: w.Lane})
	what := "index"
	switch {
	case w.Leg:
		if what = "leg"; !b.waiveDuty(p, w.Index) {
			return fmt.Errorf("leg %d is not waiting for its Commit or Abort", w.Index)
		}
	case b.waivePending(p, w.Index):
	case w.Index <= p.done || w.Index > p.received:
		return fmt.Errorf("outcome %d is not waiting: the pair has applied up to %d and has verdicts up to %d", w.Index,
			p.done, p.received)
	case b.isPassedOver(p, w.Index):
		return fmt.Errorf("outcome %d is not waiting: its call is pending, or has settled", w.Index)
	default:
		m := b.remark(p, w.Index)
		m.waived = true
		b.setRemark(p, w.Index, m)
	}
	b.notice(event.Waived, w.Peer, fmt.Sprintf("%s to %s, lane %d, %s %d", w.From, w.To, w.Lane, what, w.Index))
	return nil
}
