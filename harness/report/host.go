package report

import (
	"sort"
	"time"

	"tidewater.example/ferry/harness/testbed"
)

// Machine is what one host of a run measured of itself, and the leader of its clock.
type Machine struct {
	// Name is empty when the whole network is on one machine.
	Name string
	// ClockOffset is how far its clock is ahead of the leader's, give or take half of RoundTrip.
	RoundTrip, ClockOffset time.Duration
	// StartUp is how long its processes took to start, until the ledgers that take its load answered.
	StartUp time.Duration
	// Samples are in order of time, and the last is thorough.
	Samples []testbed.Sample
}

// Host is one machine during a section.
type Host struct {
	Name  string `json:"name"`
	Cores int    `json:"cores"`
	// Busy is the share of its cores that any program used.
	Busy          Number `json:"busy"`
	RoundTripMS   Number `json:"round_trip_ms"`
	ClockOffsetMS Number `json:"clock_offset_ms"`
}

// sampleAt is the last sample at or before a time.
func (m *Machine) sampleAt(at time.Duration) testbed.Sample { return m.Samples[m.indexAt(at)] }

func (m *Machine) indexAt(at time.Duration) int {
	return max(0, sort.Search(len(m.Samples), func(i int) bool { return m.Samples[i].At > at })-1)
}

// hosts describes the machines between two times, if there are several.
func (run *Run) hosts(from, to time.Duration) (hosts []Host) {
	if len(run.Machines) == 1 {
		return nil
	}
	for _, m := range run.Machines {
		first, last := m.sampleAt(from), m.sampleAt(to)
		hosts = append(hosts, Host{
			Name: m.Name, Cores: last.MachineCores,
			Busy: Number((last.MachineCPU - first.MachineCPU) / (last.At - first.At).Seconds() /
				float64(last.MachineCores)),
			RoundTripMS:   milliseconds(m.RoundTrip.Microseconds()),
			ClockOffsetMS: milliseconds(m.ClockOffset.Microseconds()),
		})
	}
	return hosts
}
