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
		return Baton{Holder: f.next(0), Version: f.Version + 1, Crew: slices.Repeat([]Shift{f.next(name)}, Lots)}
	}
	f.Crew, f.Kept = slices.Clone(f.Crew), f.Kept&^f.lotsOf(name)
	f.give(f.spare(), []uint32{name})
	for lots := f.lots(); ; lots[name]++ {
		from, most := -1, lots[name]+1
		for lot, s := range f.Crew {
			if lots[s.Name()] > most && f.Kept>>lot&1 == 0 {
				from, most = lot, lots[s.Name()]
			}
		}
		if from < 0 {
			f.Version++
			return f
		}
		lots[f.Crew[from].Name()]--
		f.Crew[from] = f.next(name)
	}
}

// Left returns the baton with a copy's lots given to those that have the fewest.
func (f Baton) Left(name uint32) Baton {
	heirs := f.freeBeside(name)
	if len(heirs) == 0 {
		heirs = slices.DeleteFunc(f.Copies(), func(other uint32) bool { return other == name })
	}
	if len(heirs) == 0 {
		return Baton{Holder: f.Holder, Version: f.Version + 1}
	}
	f.Crew, f.Kept = slices.Clone(f.Crew), f.Kept&^f.lotsOf(name)
	f.give(f.lotsOf(name), heirs)
	f.Version++
	return f
}

// Keeping returns the baton after a Keep by one of the crew.
func (f Baton) Keeping(name uint32, lots uint64) Baton {
	own := f.lotsOf(name)
	if lots&own == 0 {
		return f.Joined(name)
	}
	f.Crew, f.Kept = slices.Clone(f.Crew), f.Kept&^own|lots&own
	f.give(f.spare(), f.freeBeside(name))
	f.Version++
	return f
}

// give changes the crew in place. Each of the lots goes to the heir that has the fewest, if there is one.
func (f Baton) give(given uint64, heirs []uint32) {
	lots := f.lots()
	for lot := range f.Crew {
		if given>>lot&1 == 1 && len(heirs) > 0 {
			poorest := slices.MinFunc(heirs, func(a, b uint32) int { return lots[a] - lots[b] })
			f.Crew[lot] = f.next(poorest)
			lots[poorest]++
		}
	}
}

// lotsOf has a bit for each of a copy's lots.
func (f Baton) lotsOf(name uint32) (lots uint64) {
	for lot, s := range f.Crew {
		if s.Name() == name {
			lots |= 1 << lot
		}
	}
	return lots
}

// freeBeside names the other copies that keep no lot.
func (f Baton) freeBeside(name uint32) []uint32 {
	return slices.DeleteFunc(f.Copies(), func(other uint32) bool {
		return other == name || f.lotsOf(other)&f.Kept != 0
	})
}

// spare has a bit for each lot whose copy keeps only others.
func (f Baton) spare() (lots uint64) {
	for _, name := range f.Copies() {
		if own := f.lotsOf(name); own&f.Kept != 0 {
			lots |= own &^ f.Kept
		}
	}
	return lots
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
