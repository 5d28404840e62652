package report

import (
	"math"
	"slices"
	"time"

	"tidewater.example/ferry/harness/testbed"
)

// use is what a machine did between two of its samples.
type use struct {
	first, last testbed.Sample
	// late is the most by which a sample between them was late.
	late time.Duration
}

// between reaches back from samples that were late, since those all show the same moment.
func (m *Machine) between(from, to time.Duration) use {
	first, last := m.indexAt(from), m.indexAt(to)
	for first > 0 && m.Samples[first].Late >= time.Second {
		first--
	}
	u := use{first: m.Samples[first], last: m.Samples[last]}
	for i := first; i <= last; i++ {
		u.late = max(u.late, m.Samples[i].Late)
	}
	return u
}

func (u *use) of(count func(testbed.Kernel) float64) float64 {
	return count(u.last.Kernel) - count(u.first.Kernel)
}

func (u *use) total() float64 { return u.of(testbed.Kernel.Total) }

func (u *use) seconds() float64 {
	return (u.last.At + u.last.Late - u.first.At - u.first.Late).Seconds()
}

func (u *use) stolen() float64 { return (u.last.Kernel.Stolen - u.first.Kernel.Stolen) / u.total() }

func diskStall(k testbed.Kernel) float64 { return k.DiskStall }

func ofCores(count func(testbed.Kernel) float64) func(*use) float64 {
	return func(u *use) float64 { return 100 * u.of(count) / u.total() }
}

func ofTime(count func(testbed.Kernel) float64) func(*use) float64 {
	return func(u *use) float64 { return 100 * u.of(count) / u.seconds() }
}

func usedBy(cpu func(*testbed.Sample) float64) func(*use) float64 {
	return func(u *use) float64 { return 100 * (cpu(&u.last) - cpu(&u.first)) / u.total() }
}

// machineFigures begins with six shares of a machine's cores that add up to all of them.
var machineFigures = []struct {
	name string
	of   func(*use) float64
}{
	{"computing, %", ofCores(func(k testbed.Kernel) float64 { return k.User })},
	{"in system calls, %", ofCores(func(k testbed.Kernel) float64 { return k.System })},
	{"in interrupts, %", ofCores(func(k testbed.Kernel) float64 { return k.Interrupts })},
	{"stolen, %", ofCores(func(k testbed.Kernel) float64 { return k.Stolen })},
	{"idle for the disk, %", ofCores(func(k testbed.Kernel) float64 { return k.DiskWait })},
	{"idle, %", ofCores(func(k testbed.Kernel) float64 { return k.Idle })},
	{"used by the network's processes, %", usedBy((*testbed.Sample).CPU)},
	{"used by the load and buckets, %", usedBy(func(s *testbed.Sample) float64 { return s.Load.CPU + s.Archive.CPU })},
	{"some thread waits for a core, %", ofTime(func(k testbed.Kernel) float64 { return k.CoreStall })},
	{"some thread waits for the disk, %", ofTime(diskStall)},
	{"the disk is busy, %", ofTime(func(k testbed.Kernel) float64 { return k.DiskBusy })},
	{"sent, MB/s", func(u *use) float64 {
		return (u.last.Kernel.SentBytes - u.first.Kernel.SentBytes) / u.seconds() / 1e6
	}},
	{"segments sent again, %", func(u *use) float64 {
		return 100 * (u.last.Kernel.Resent - u.first.Kernel.Resent) / (u.last.Kernel.Segments - u.first.Kernel.Segments)
	}},
	{"a bucket's request over its delay, ms", func(u *use) float64 {
		return 1e3 * (u.last.Serving - u.first.Serving).Seconds() / float64(u.last.Requests-u.first.Requests)
	}},
	{"the latest sample, ms", func(u *use) float64 { return 1e3 * u.late.Seconds() }},
}

// working leaves out a leader that only checks.
func (t *tracer) working() (machines []*Machine) {
	for i := range t.Machines {
		if m := &t.Machines[i]; slices.ContainsFunc(m.Samples, func(s testbed.Sample) bool { return s.CPU() > 0 }) {
			machines = append(machines, m)
		}
	}
	return machines
}

// loaded is the part of a stretch in which the load ran.
func (t *tracer) loaded(stretch span) (from, to time.Duration) {
	return t.sinceStart(span{stretch.start, min(stretch.end, t.at(t.Plan.LoadS))})
}

func (t *tracer) machineSpreads(stretch span) (spreads []Spread) {
	machines := t.working()
	for _, row := range machineFigures {
		var figures []figure
		for _, m := range machines {
			figures = append(figures, figure{m.Name, Number(row.of(new(m.between(t.loaded(stretch)))))})
		}
		spreads = append(spreads, spread(row.name, figures))
	}
	return spreads
}

var stageNames = [len(testbed.Stages{})]string{
	testbed.Deciding: "cut to decided, ms", testbed.Executing: "executing, ms",
	testbed.Copying: "copying to the archive, ms", testbed.Publishing: "stored to attested, ms",
	testbed.Queueing: "a thread's wait for its turn, ms",
}

func (t *tracer) nodeSpreads(stretch span) (spreads []Spread) {
	from, to := t.loaded(stretch)
	for stage, name := range stageNames {
		var figures []figure
		for i := range t.Machines {
			first := t.Machines[i].sampleAt(from).Stages
			for node, stages := range t.Machines[i].sampleAt(to).Stages {
				mean, before, after := math.NaN(), first[node][stage], stages[stage]
				if after.Count > before.Count {
					mean = 1e3 * (after.Seconds - before.Seconds) / (after.Count - before.Count)
				}
				figures = append(figures, figure{node, Number(mean)})
			}
		}
		spreads = append(spreads, spread(name, figures))
	}
	return spreads
}
