package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// admitEndorsed follows a change to the registry. An endorser's record, or a choice of endorsers, admits in the same
// block each newcomer on whom enough of them then agree (R20).
func (b *Block) admitEndorsed(change registry.Change) {
	byEndorser := change.SetMember != nil && slices.Contains(b.settings.Endorsers.Members, change.SetMember.Name)
	if !byEndorser && change.SetEndorsers == nil {
		return
	}
	frozen := func(peer string) bool { return b.routesWith(peer).frozen != "" }
	for _, e := range b.settings.Endorsed(b.clockMs, frozen) {
		_ = b.admitNewcomer(e) // One that does not fit is left to the admin, whose `member approve` says why.
	}
}

// admitNewcomer registers a peer and its record, or neither.
func (b *Block) admitNewcomer(e member.Endorsement) error {
	if err := b.settings.CheckUnknown(b.broker.config.Ledger, e.Record.Name); err != nil {
		return err
	}
	record := registry.Change{SetMember: e.Record}
	if _, err := b.settings.With(record); err != nil {
		return err
	}
	peer := registry.Peer{
		Name: e.Record.Name, Root: e.Root,
		Send: registry.Terms{}.Following(e.Accepts), Accept: b.settings.Endorsers.Accept,
	}
	if err := b.register(registry.Change{SetPeer: &peer}, "set_peer"); err != nil {
		return err
	}
	return b.register(record, "set_member")
}
