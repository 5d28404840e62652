package rpcserver

import (
	"maps"
	"math"
	"time"
)

// Enough members can fill the memory with parts that are each smaller than a sound relay's delivery. But they must keep
// it full, and a delivery passes. So where no owner holds much, they are judged by what they have held of late.
// See journal/bugs/many-faulty-relays-keep-large-deliveries-out.md.
const (
	// soundBytes is more than an owner holds for one delivery, and closing one of under slightBytes frees too little.
	soundBytes, slightBytes = 16 << 20, 256 << 10
	usageMemory             = time.Minute
	// Averages that differ by less than usageGrain are alike.
	usageGrain = 64 << 10
	// spareUsages may be kept of owners that hold nothing.
	spareUsages = 4096
)

// A usage is what an owner has held, on an average that fades over usageMemory.
type usage struct {
	bytes float64
	at    time.Time
	// grew is the serial of its last growth.
	grew uint64
}

// usageOf brings an owner's up to date. It comes before any change to what that holds.
func (a *accounts) usageOf(owner string) *usage {
	now, u := time.Now(), a.usages[owner]
	if u == nil {
		if a.usages == nil {
			a.usages = map[string]*usage{}
		} else if len(a.usages) > len(a.held.parts)+spareUsages {
			maps.DeleteFunc(a.usages, func(other string, _ *usage) bool { return a.held.parts[other] == nil })
		}
		u = &usage{at: now}
		a.usages[owner] = u
	}
	held := 0.0
	if part := a.held.parts[owner]; part != nil {
		held = float64(part.bytes)
	}
	u.bytes, u.at = held+(u.bytes-held)*math.Exp(-now.Sub(u.at).Seconds()/usageMemory.Seconds()), now
	return u
}

// ownerToShrink chooses among all holdings. Of owners that are alike, it takes the last to have grown.
func (a *accounts) ownerToShrink(all *holding) (chosen *holding) {
	lately := all.weigh(func(owner *holding) int { return int(a.usageOf(owner.name.(string)).bytes) })
	most := -1
	for owner, weight := range all.weigh(func(owner *holding) int { return owner.bytes }) {
		if weight > most || weight == most && owner.bytes > chosen.bytes {
			chosen, most = owner, weight
		}
	}
	if most > soundBytes {
		return chosen
	}
	most, last := -1, uint64(0)
	for owner, weight := range lately {
		grains, grew := weight/usageGrain, a.usages[owner.name.(string)].grew
		if owner.bytes >= slightBytes && (grains > most || grains == most && grew > last) {
			chosen, most, last = owner, grains, grew
		}
	}
	return chosen
}
