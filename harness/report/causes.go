package report

import (
	"slices"
	"time"

	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
)

// The causes of a slow call, in the order in which they are tried. Each is only what coincided with its worst phase, on
// the ledger that it waited for.
const (
	byFault   = "a fault"
	byTheft   = "a machine's time was stolen"
	byWork    = "a machine's cores were full"
	byDisk    = "a machine waited for its disk"
	byWaiting = "none of these"
)

var causeNames = [...]string{byFault, byTheft, byWork, byDisk, byWaiting}

// These shares of a machine's time make it a cause. What is stolen counts towards its cores being full.
const (
	muchStolen = 0.25
	muchWork   = 0.85
	muchDisk   = 0.5
)

// stolenSeconds is how many seconds, from the one of its sending, decide a call's band. The call's own length would put
// slow calls in worse bands merely because they meet more seconds.
const stolenSeconds = 3

func (t *tracer) cause(s *source, number uint32, taken way, worst int) string {
	call := s.calls.Call(number)
	stretch := span{call.ScheduledUs, call.ScheduledUs}
	for _, us := range taken[:worst+1] {
		stretch = span{stretch.end, stretch.end + us}
	}
	ledgers := []int{s.awaited(call, worst)}
	if phases[worst].carried {
		ledgers = []int{s.number, s.destination(call)}
	}
	if slices.ContainsFunc(t.Events, func(e fault.Event) bool {
		return t.hit(&e, ledgers, phases[worst].carried, stretch)
	}) {
		return byFault
	}
	from, to := t.sinceStart(stretch)
	var stolen, work, disk float64
	for _, ledger := range ledgers {
		for _, m := range t.machines[ledger] {
			u := m.between(from, to+time.Second)
			if u.total() > 0 {
				stolen, disk = max(stolen, u.stolen()), max(disk, u.of(diskStall)/u.seconds())
				work = max(work, u.stolen()+u.of(testbed.Kernel.Busy)/u.total())
			}
		}
	}
	switch {
	case stolen >= muchStolen:
		return byTheft
	case work >= muchWork:
		return byWork
	case disk >= muchDisk:
		return byDisk
	}
	return byWaiting
}

// hit reports whether an event held a process of the ledgers, or a relay if that matters, during a stretch of time. A
// restarted node is held until it votes.
func (t *tracer) hit(e *fault.Event, ledgers []int, relays bool, stretch span) bool {
	if e.StartUs == 0 || e.StartUs > stretch.end {
		return false
	}
	return slices.ContainsFunc(e.Targets, func(name string) bool {
		if rejoin := e.Rejoins[name]; rejoin != scenario.Forever && e.EndUs < stretch.start-rejoin.Microseconds() {
			return false
		}
		if ledger, known := t.ledgerOf[name]; known {
			return slices.ContainsFunc(ledgers, func(i int) bool { return t.Network.Ledgers[i].Name == ledger })
		}
		return relays && t.Network.Relay(name) != nil
	})
}

// mostStolen gives, for each second, the largest share that one of the machines lost over stolenSeconds from it.
func mostStolen(machines []*Machine) (shares []float64) {
	for _, m := range machines {
		for second := range int(m.sampleAt(scenario.Forever).At / time.Second) {
			if second == len(shares) {
				shares = append(shares, 0)
			}
			from := time.Duration(second) * time.Second
			if u := m.between(from, from+stolenSeconds*time.Second); u.total() > 0 {
				shares[second] = max(shares[second], u.stolen())
			}
		}
	}
	return shares
}

func (t *tracer) stolenFrom(s *source, call *record.Call) (share float64) {
	second := max(0, int(t.seconds(call.ScheduledUs)))
	for _, ledger := range [...]int{s.number, s.destination(call)} {
		if second < len(t.stolen[ledger]) {
			share = max(share, t.stolen[ledger][second])
		}
	}
	return share
}
