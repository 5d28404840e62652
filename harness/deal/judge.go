package deal

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unique"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
)

// Judge holds the deals in the ledgers' histories to D1 to D6. It shares no logic with the broker, and is safe for
// concurrent use. The zero value is ready.
type Judge struct {
	mu    sync.Mutex
	deals map[string]*seen
	// saved has each source's keys.
	saved  map[sentKey]*seen
	faults []string
}

type sentKey struct{ ledger, key string }

// seen is what the logs say of one deal. Each set has a bit for each of its ledgers, with the source lowest.
type seen struct {
	id                         string
	ledgers                    unique.Handle[string]
	opened, committed, aborted uint16
	// sums are those of the legs' payloads, as first seen.
	sums [9][8]byte
	// outcomes counts the source's, and executed says what the last was.
	outcomes uint8
	executed bool
}

// Block takes the logs and outcomes of one of a ledger's blocks. Each ledger's must come in order.
func (j *Judge) Block(ledger string, logs, outcomes []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.deals == nil {
		j.deals, j.saved = map[string]*seen{}, map[sentKey]*seen{}
	}
	for log, err := range event.Logs(logs) {
		if err != nil {
			return err
		} else if log.Service == Name {
			j.run(ledger, strings.Fields(string(log.Data)))
		}
	}
	for outcome, err := range event.Outcomes(outcomes) {
		if err != nil {
			return err
		} else if d := j.saved[sentKey{ledger, outcome.Key}]; d != nil && outcome.Pair.From == Name {
			d.outcomes, d.executed = d.outcomes+1, outcome.Reason == contract.Executed
		}
	}
	return nil
}

func (j *Judge) fault(d *seen, format string, args ...any) {
	j.faults = append(j.faults, d.String()+": "+fmt.Sprintf(format, args...))
}

func (d *seen) String() string { return fmt.Sprintf("deal %s of %s", d.id, d.ledgers.Value()) }

func (j *Judge) run(ledger string, fields []string) {
	handler, d, details := fields[0], j.deals[fields[1]], fields[3:]
	if d == nil {
		d = &seen{id: strings.Clone(fields[1]), ledgers: unique.Make(fields[2])}
		j.deals[d.id] = d
	}
	position := slices.Index(strings.Split(d.ledgers.Value(), ","), ledger)
	if position < 0 || fields[2] != d.ledgers.Value() {
		j.fault(d, "%s has it as a deal of %s", ledger, fields[2])
		return
	}
	own, opens := uint16(1)<<position, handler == proposed || handler == prepared
	switch {
	case opens && d.opened&own != 0, (d.committed|d.aborted)&own != 0:
		j.fault(d, "%s has %s it, after an earlier run", ledger, handler)
	case !opens && d.opened&own == 0:
		j.fault(d, "%s has %s it, and never took it on", ledger, handler)
	}
	switch handler {
	case committed:
		d.committed |= own
	case aborted:
		d.aborted |= own
	case proposed:
		key := sentKey{ledger, strings.Clone(details[0])}
		if j.saved[key] != nil {
			j.fault(d, "its key has another deal")
		}
		j.saved[key], details, position = d, details[1:], 1
		fallthrough
	default:
		d.opened |= own
	}
	for i, sum := range details {
		if known := &d.sums[position+i]; *known == [8]byte{} {
			copy(known[:], sum)
		} else if string(known[:]) != sum {
			j.fault(d, "%s has %s it with another payload", ledger, handler)
		}
	}
}

// Heard takes what a client was last told, once all blocks have been taken.
func (j *Judge) Heard(ledger, key string, fate Fate) {
	d := j.saved[sentKey{ledger, key}]
	switch {
	case fate == Unknown:
	case d == nil && fate != Refused:
		j.faults = append(j.faults, fmt.Sprintf("the client was told that %s saved %s, and no block did", ledger, key))
	case d != nil && fate == Refused:
		j.fault(d, "the client was told that it would never be saved")
	case d != nil && fate != Saved && (d.outcomes == 0 || d.executed != (fate == Executed)):
		j.fault(d, "the client was told of an outcome that the source did not apply")
	}
}

// Fate is the most that a client has heard of a deal.
type Fate uint8

// The fates.
const (
	Unknown Fate = iota
	Refused
	Saved
	Executed
	RolledBack
)

// Findings is the judgement of all deals.
type Findings struct {
	Committed  int `json:"committed"`
	RolledBack int `json:"rolled_back"`
	// Unresolved deals are open on some ledger that should be able to end them.
	Unresolved int `json:"unresolved"`
	Violations int `json:"violations"`
	// Examples has a few of each.
	Examples []string `json:"examples,omitempty"`
}

// Err is nil if there is no violation and nothing is unresolved.
func (f *Findings) Err() error {
	if f.Violations+f.Unresolved == 0 {
		return nil
	}
	return fmt.Errorf("deals have %d violations, and %d are unresolved; for one, %s", f.Violations, f.Unresolved,
		f.Examples[0])
}

// Findings judges what it has taken so far. The excused ledgers lie or are out of reach, and their blocks do not count.
func (j *Judge) Findings(excused ...string) (f Findings) {
	faults, open := slices.Clone(j.faults), []string(nil)
	for _, id := range slices.Sorted(maps.Keys(j.deals)) {
		d, honest, others := j.deals[id], uint16(0), 0
		ledgers := strings.Split(d.ledgers.Value(), ",")
		for position, ledger := range ledgers {
			if slices.Contains(excused, ledger) {
				others++
			} else {
				honest |= 1 << position
			}
		}
		commits, aborts := d.committed&honest, d.aborted&honest
		waiting, sourceEnded := d.opened&honest&^(commits|aborts), (commits|aborts)&1 == 1
		if others == 1 && len(ledgers) == 3 {
			waiting &^= 1 // Of two legs, a source cannot tell which one lies.
		}
		switch {
		case commits != 0 && aborts|honest&^d.opened != 0:
			faults = append(faults, fmt.Sprintf("%v is split: its ledgers %b took it on, %b committed and %b aborted",
				d, d.opened, commits, aborts))
		case honest&1 == 1 && (d.outcomes > 1 || sourceEnded != (d.outcomes == 1) || d.executed != (commits&1 == 1)):
			faults = append(faults, fmt.Sprintf("%v has %d outcomes, which its handler does not match", d, d.outcomes))
		case waiting != 0 && (others == 0 || others == 1 && commits|aborts != 0):
			open = append(open, fmt.Sprintf("%v is open on its ledgers %b", d, waiting))
		case commits != 0:
			f.Committed++
		case aborts != 0:
			f.RolledBack++
		}
	}
	const examples = 5
	f.Violations, f.Unresolved = len(faults), len(open)
	f.Examples = slices.Concat(faults[:min(len(faults), examples)], open[:min(len(open), examples)])
	return f
}
