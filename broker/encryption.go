package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Proposal is what a block's proposer chooses beside its transactions. With Seed and DiskLow it can only show
// others what it can read itself, or turn away calls that it could as well have left out. A Key whose secret the
// other nodes lack shuts every incoming route, so they should fetch that before they vote (R19).
type Proposal struct {
	// Seed is secret from all but the ledger's own nodes and members.
	Seed route.Seed
	// Key, unless it is zero, becomes the ledger's encryption key.
	Key route.PublicKey
	// DiskLow makes the block refuse apps' new calls, which leaves the disk to those that are saved (R8).
	DiskLow bool
}

// Append encodes the proposal, for an engine that must bring it to other nodes.
func (p *Proposal) Append(out []byte) []byte {
	return codec.AppendBool(append(append(out, p.Seed[:]...), p.Key[:]...), p.DiskLow)
}

// ReadProposal decodes what Append wrote.
func ReadProposal(r *codec.Reader) Proposal {
	return Proposal{Seed: r.Hash(), Key: r.Hash(), DiskLow: r.Bool()}
}

// OwnKey is the public half of the ledger's encryption key. The broker never sees the other half (R19).
type OwnKey struct {
	route.Key
	// Height is the block that adopted and stated it.
	Height uint64
	// Retired means that the next proposer is to supply another. The key serves until then.
	Retired bool
}

// OwnKey is zero until a block has proposed one.
func (v *View) OwnKey() OwnKey { return v.ownKey() }

func (s *state) ownKey() OwnKey {
	stored := s.reader.Get(ownKeyKey)
	if stored == nil {
		return OwnKey{}
	}
	in := codec.NewReader(stored)
	key := OwnKey{route.ReadKey(&in), in.Uint(), in.Bool()}
	mustDecode("encryption key", in.Done())
	return key
}

func (b *Block) setOwnKey(key OwnKey) {
	b.set(ownKeyKey, codec.AppendBool(codec.AppendUints(key.Append(b.value[:0]), key.Height), key.Retired))
}

// adoptKey comes first in a block, so that a later change in the same block retires the new key too.
func (b *Block) adoptKey() {
	proposed := b.env.Proposal.Key
	if proposed.IsZero() {
		return
	}
	if old := b.ownKey(); proposed != old.Public {
		b.stateKey(old, proposed, false)
		b.notice(event.KeyReplaced, "", proposed.String())
	}
}

func (b *Block) stateKey(old OwnKey, public route.PublicKey, retired bool) {
	b.adopted = &route.Key{Number: max(old.Number+1, uint64(max(b.nowMs, 0))), Public: public}
	b.setOwnKey(OwnKey{Key: *b.adopted, Height: b.env.Height, Retired: retired})
}

func (b *Block) retireKey() {
	if key := b.ownKey(); !key.Public.IsZero() {
		key.Retired = true
		b.setOwnKey(key)
	}
}

// peerKey is zero until the peer has announced one.
func (s *state) peerKey(r *peerRoutes) (key route.HeldKey) {
	if stored := s.reader.Get(s.keys.plain(tagPeerKey, r.id)); stored != nil {
		in := codec.NewReader(stored)
		key = route.HeldKey{Key: route.ReadKey(&in), Attester: in.Hash(), Via: string(in.Rest())}
		mustDecode("peer's encryption key", in.Done())
	}
	return key
}

func (b *Block) setPeerKey(r *peerRoutes, key route.HeldKey) {
	b.set(b.keys.plain(tagPeerKey, r.id), append(append(key.Append(b.value[:0]), key.Attester[:]...), key.Via...))
	b.noteMoved(r.peer.Name)
}

// takeKey records a peer's key, so that no node of this ledger can be talked back to an earlier one, or its opening.
// A frozen peer's is refused, since whoever stole its validators' keys could announce their own.
func (b *Block) takeKey(tx *txn.Tx) error {
	r := b.routesWith(tx.Announcement.Ledger)
	switch {
	case r == nil:
		return ErrUnknownPeer
	case r.frozen != "":
		return ErrFrozen
	case uint64(len(tx.Raw)) > r.peer.Accept.DeliveryBytes:
		return ErrTooLarge
	}
	receiver := b.receiver(r)
	receiver.Key, receiver.NowMs = b.peerKey(r), b.clockMs
	next, err := receiver.Hear(b.broker.config.Verifier, tx.Announcement)
	switch {
	case err != nil:
	case tx.Announcement.IsOpening():
		b.followRotation(r, next.Root)
	default:
		b.setPeerKey(r, next.Key)
	}
	return err
}
