// Package schedule plans when a simulated ledger cuts its blocks.
//
// The plan is a pure function of the Unix clock, so a ledger, its restarted self and an outside
// observer all agree on it. A slot is not a height: a halted, idle or stopped ledger lets slots pass.
package schedule

import "time"

// Schedule is one ledger's plan. Planned times are whole microseconds and rise strictly with the slot.
type Schedule struct {
	// Seed draws the phase and each slot's jitter.
	Seed uint64
	// Interval is the mean time between blocks, at least a microsecond.
	Interval time.Duration
	// Jitter moves each block by up to this much either way. So that blocks keep their order,
	// no block moves by half an interval or more.
	Jitter time.Duration
}

// At returns the planned time of a slot.
func (s Schedule) At(slot int64) time.Time { return time.UnixMicro(s.micros(slot)) }

// After returns the first slot that is planned later than t.
func (s Schedule) After(t time.Time) int64 {
	now := t.UnixMicro()
	// Phase and jitter add less than two intervals, so this slot is not later than t.
	slot := now/s.Interval.Microseconds() - 2
	for s.micros(slot) <= now {
		slot++
	}
	return slot
}

// Next returns the first planned time that is later than t.
func (s Schedule) Next(t time.Time) time.Time { return s.At(s.After(t)) }

func (s Schedule) micros(slot int64) int64 {
	interval := s.Interval.Microseconds()
	jitter := min(s.Jitter.Microseconds(), (interval-1)/2)
	stream := mix(s.Seed)
	phase := int64(stream % uint64(interval))
	shift := int64(mix(stream+mix(uint64(slot)))%uint64(2*jitter+1)) - jitter
	return slot*interval + phase + shift
}

// mix is one step of SplitMix64. It is spelled out because the plan must not change with the Go release.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
