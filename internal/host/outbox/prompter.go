package outbox

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/wire/registry"
)

// Relays of the last release are connected to every ledger, and find neglected routes by surveying them in turn.
const (
	// sweepTurn is the time between two relays' turns. It is twice that in a network of over wideLedgers.
	sweepTurn   = 250 * time.Millisecond
	wideLedgers = 40
	// sweepSilence is how long a ledger goes unsurveyed before the first wave of prompts. One of several nodes gets
	// only its share of the surveys, and waits replicatedSilence.
	sweepSilence      = 1500 * time.Millisecond
	replicatedSilence = 3 * sweepSilence
	waveInterval      = 500 * time.Millisecond
)

// A Prompter asks those relays to sweep when none has for a while (R16).
type Prompter struct {
	// Replicated says that the ledger has other nodes, which get most of the surveys.
	Replicated bool

	mu     sync.Mutex
	relays map[registry.Key]*sweeper
	// timer starts the next wave. It runs only while a relay is connected.
	timer *time.Timer
	// surveys counts those by connected relays, and prompted the relays asked since the last.
	surveys  uint64
	prompted int
	// eager has made the last survey, which did not count. It may be the last relay alive, so it is in every wave.
	eager *sweeper
	// patient says that the timer is set for more than sweepSilence. A relay that leaves ends that.
	patient bool
}

// A sweeper is a connected relay.
type sweeper struct {
	key      registry.Key
	outboxes []*Box
	// survey is the number of its last, or zero.
	survey uint64
	// countsAt is when its surveys count again.
	countsAt time.Time
}

// Join adds a relay's stream, until leave is called.
func (p *Prompter) Join(key registry.Key, box *Box) (leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.relays) == 0 {
		p.relays, p.prompted, p.timer = map[registry.Key]*sweeper{}, 0, time.AfterFunc(sweepSilence, p.wave)
	}
	s := cmp.Or(p.relays[key], &sweeper{key: key})
	p.relays[key], s.outboxes = s, append(s.outboxes, box)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.outboxes = slices.DeleteFunc(s.outboxes,
			func(other *Box) bool { return other == box })
		if len(s.outboxes) == 0 {
			delete(p.relays, key)
		}
		if len(p.relays) == 0 {
			p.timer.Stop()
		} else if p.patient {
			p.patient = false
			p.timer.Reset(sweepSilence)
		}
	}
}

// Surveyed ignores the ledger's members, who look and carry nothing. A relay may do so too, so one that comes much more
// often than its turn among so many does not keep the others from being prompted.
func (p *Prompter) Surveyed(key registry.Key, ledgers, relays int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.relays[key]; s != nil && time.Now().Before(s.countsAt) {
		p.eager = s
	} else if s != nil {
		s.countsAt, p.eager = time.Now().Add(max(time.Duration(relays)*sweepTurn, time.Second)/2), nil
		p.surveys++
		s.survey, p.prompted, p.patient = p.surveys, 0, p.Replicated
		switch {
		case !p.patient:
			p.timer.Reset(sweepSilence)
		case ledgers > wideLedgers:
			p.timer.Reset(2 * replicatedSilence)
		default:
			p.timer.Reset(replicatedSilence)
		}
	}
}

// wave takes those who swept last first. They are the likeliest to be alive, and the same on every ledger.
func (p *Prompter) wave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.relays) == 0 {
		return
	}
	p.patient = false
	order := slices.SortedFunc(maps.Values(p.relays), func(a, b *sweeper) int {
		return cmp.Or(cmp.Compare(b.survey, a.survey), bytes.Compare(a.key[:], b.key[:]))
	})
	upTo := min(2*p.prompted+1, len(order))
	wave := order[min(p.prompted, upTo):upTo]
	if p.eager != nil {
		wave = append(wave, p.eager)
	}
	for _, s := range wave {
		for _, box := range s.outboxes {
			box.prompt()
			box.Wake()
		}
	}
	wait := waveInterval
	p.prompted = upTo
	if upTo == len(order) {
		p.prompted, wait = 0, sweepSilence
	}
	p.timer.Reset(wait)
}
