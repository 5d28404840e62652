package txn

import (
	"hash/crc32"
	"math/bits"
	"slices"
)

// Lots is how many parts a crew deals a service's pairs in, and so the most copies that it can have.
const (
	Lots    = 1 << lotBits
	lotBits = 6
)

// LotOf returns the lot of a caller's lane. Neighbouring lanes are far apart, so that they go to different copies.
func LotOf(ledger, service string, lane uint8) int {
	caller := crc32.ChecksumIEEE([]byte(ledger + "/" + service))
	return int(bits.Reverse8(uint8(caller)+lane) >> (8 - lotBits))
}

// Name tells the shift from others. All the shifts of one copy in a crew have the same.
func (s Shift) Name() uint32 { return NameOf(uint64(s)) }

// InCrew reports whether a copy has any lot.
func (f Baton) InCrew(name uint32) bool {
	return slices.ContainsFunc(f.Crew, func(s Shift) bool { return s.Name() == name })
}

// Copies names the crew, in the order of each copy's first lot.
func (f Baton) Copies() (names []uint32) {
	for _, s := range f.Crew {
		if !slices.Contains(names, s.Name()) {
			names = append(names, s.Name())
		}
	}
	return names
}

// Joined returns the baton with an equal part of the lots given to a copy, from those that have the most. A crew that
// is full stays as it is.
func (f Baton) Joined(name uint32) Baton {
	if len(f.Crew) == 0 {
		return Baton{f.next(0), f.Version + 1, slices.Repeat([]Shift{f.next(name)}, Lots), nil}
	}
	crew, lots := slices.Clone(f.Crew), f.lots()
	for {
		richest := slices.MaxFunc(crew, func(a, b Shift) int { return lots[a.Name()] - lots[b.Name()] })
		if lots[richest.Name()] <= lots[name]+1 {
			return Baton{f.Holder, f.Version + 1, crew, f.Kept}
		}
		crew[slices.Index(crew, richest)] = f.next(name)
		lots[richest.Name()]--
		lots[name]++
	}
}

// Left returns the baton without a copy. Its lots go to a copy that only keeps pairs if there is no other.
func (f Baton) Left(name uint32) Baton {
	f.Kept = slices.DeleteFunc(slices.Clone(f.Kept), func(k Kept) bool { return k.Shift.Name() == name })
	if others := f.others(name); len(others) > 0 {
		return f.dealt(name, others)
	}
	if len(f.Kept) > 0 {
		return f.dealt(name, []Shift{f.Kept[0].Shift})
	}
	return Baton{Holder: f.Holder, Version: f.Version + 1}
}

// others has the shifts of the lots that a copy does not have.
func (f Baton) others(name uint32) []Shift {
	return slices.DeleteFunc(slices.Clone(f.Crew), func(s Shift) bool { return s.Name() == name })
}

// dealt returns the baton with a copy's lots given to those among the others that have the fewest.
func (f Baton) dealt(name uint32, others []Shift) Baton {
	crew, lots := slices.Clone(f.Crew), f.lots()
	for lot := range crew {
		if crew[lot].Name() == name {
			poorest := slices.MinFunc(others, func(a, b Shift) int { return lots[a.Name()] - lots[b.Name()] })
			crew[lot] = f.next(poorest.Name())
			lots[poorest.Name()]++
		}
	}
	return Baton{f.Holder, f.Version + 1, crew, f.Kept}
}

// next is the shift for a lot that changes hands now. The version then rises, so a lot that comes back to a copy has
// another shift than before, and none of them can take the whole baton.
func (f Baton) next(name uint32) Shift { return Shift(name)<<32 | Shift(f.Version) }

func (f Baton) lots() map[uint32]int {
	lots := map[uint32]int{}
	for _, s := range f.Crew {
		lots[s.Name()]++
	}
	return lots
}
