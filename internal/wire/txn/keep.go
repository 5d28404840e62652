package txn

import (
	"slices"

	"tidewater.example/ferry/contract"
)

const (
	// KeepRules is the first version of the rules that has Keep.
	KeepRules = 7
	// MaxKept bounds the pairs that one service's copies keep, which are all in its record.
	MaxKept = 256
)

// Kept is a pair that stays with a shift wherever its lot goes, until the calls up to Through are decided (W5).
type Kept struct {
	Peer    contract.Address
	Lane    uint8
	Shift   Shift
	Through uint64
}

// KeptAt returns the place of a caller's lane in Kept, or -1.
func (f Baton) KeptAt(peer contract.Address, lane uint8) int {
	return slices.IndexFunc(f.Kept, func(k Kept) bool { return k.Peer == peer && k.Lane == lane })
}

// HolderOf is the shift whose votes on a caller's lane stand.
func (f Baton) HolderOf(peer contract.Address, lane uint8) Shift {
	if len(f.Crew) == 0 {
		return f.Holder
	}
	if at := f.KeptAt(peer, lane); at >= 0 {
		return f.Kept[at].Shift
	}
	return f.Crew[LotOf(peer.Ledger, peer.Service, lane)]
}

// Keeps reports whether a copy keeps any pair.
func (f Baton) Keeps(name uint32) bool {
	return slices.ContainsFunc(f.Kept, func(k Kept) bool { return k.Shift.Name() == name })
}

// Has reports whether a copy has a lot or keeps a pair.
func (f Baton) Has(name uint32) bool { return f.InCrew(name) || f.Keeps(name) }

// Yielded returns the baton with a copy's lots given away, if another copy has any. It still keeps its pairs.
func (f Baton) Yielded(name uint32) Baton {
	if others := f.others(name); len(others) > 0 && f.InCrew(name) {
		return f.dealt(name, others)
	}
	return f
}
