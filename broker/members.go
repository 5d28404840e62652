package broker

import (
	"fmt"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// takeRecord follows another member's change to its machines (R20). The signature was checked by txn.Parse.
func (b *Block) takeRecord(record *member.Record) error {
	if err := b.settings.Takes(b.broker.config.Ledger, record); err != nil {
		return err
	}
	change := registry.Change{SetMember: record}
	key := peerKey(nil, tagRecordRation, record.Name)
	stored := codec.NewReader(b.store.Get(key))
	wholeAt, left := member.Ration(time.UnixMilli(stored.Int()), time.UnixMilli(b.nowMs))
	if !left {
		return fmt.Errorf("%s has used up its ration of records", record.Name)
	}
	if err := b.register(change, "record"); err != nil {
		return err
	}
	b.store.Set(key, codec.AppendUints(nil, uint64(wholeAt.UnixMilli())))
	return nil
}

// closures says why no new call is saved to each peer to which none is (R21).
func closures(ledger string, r *registry.Registry) map[string]string {
	closed, leaving := map[string]string{}, map[string]member.Standing{}
	for _, record := range r.Members {
		if record.Standing != member.Active {
			leaving[record.Name] = record.Standing
		}
	}
	for i := range r.Peers {
		peer := &r.Peers[i]
		if peer.Suspended {
			closed[peer.Name] = ledger + " has suspended " + peer.Name
		}
		for _, name := range [...]string{ledger, peer.Name} {
			if standing, leaves := leaving[name]; leaves {
				closed[peer.Name] = name + " is " + standing.String()
			}
		}
	}
	return closed
}

// admits reports whether the service takes calls from the pair's caller.
func (s *service) admits(p *pair) bool {
	return !p.routes.peer.Suspended && !p.routes.gone() && s.Allows(p.routes.peer.Name, p.name.From)
}

// maxPairsRead bounds the work of one answer from OpenPairs.
const maxPairsRead = 10_000

// OpenPairs lists this ledger's pairs that have calls to a peer with no verdict yet. It reads on from a
// position, which starts at zero, and returns the next, or zero at the end. It sees only pairs that have a number.
func (v *View) OpenPairs(peer string, after uint64) (open []*ferryv1.PairStatus, next uint64) {
	ids, next := v.numberedPairs(after)
	for _, id := range ids {
		if _, to, _ := readPairID(id); to != peer {
			continue
		}
		if p := v.pairByID(id); p.outbound > p.received || v.longTally(p.longID()).pending > 0 {
			open = append(open, v.pairStatus(p))
		}
	}
	return open, next
}

// OpenUnnumberedPairs lists the rest, which have saved no call since rules version 1. Only their keys name them.
func (v *View) OpenUnnumberedPairs(
	peer string, keysWith func(prefix []byte) ([][]byte, error),
) (open []*ferryv1.PairStatus, err error) {
	keys, err := keysWith(codec.AppendBytes(codec.AppendBool([]byte{tagPair}, true), peer))
	for _, key := range keys {
		if v.reader.Get(key) == nil {
			continue // It is from a later block.
		}
		if p := v.pairByID(key[1:]); p.number == 0 && p.outbound > p.received {
			open = append(open, v.pairStatus(p))
		}
	}
	return open, err
}
