// Package simulation runs a small Ferry network inside one goroutine, on a clock and a network of its own.
//
// The broker, the mempool, the attestations and the relays' decisions are the product's own code.
// The engines, gateways, workers and admins round them are models. A seed draws the network's shape,
// its traffic and its faults, and nothing else is random, so a seed replays a run exactly.
//
// A run has three acts. In the storm, anything may fail. Then all heals but one ledger and all relays
// but one may stay dead, and every call that avoids that ledger must settle (promise 5, R16). Then the
// ledger returns, and all must settle. A monitor holds each finalized block to the promises, and
// package check judges the whole history at the end.
package simulation

import (
	"container/heap"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"time"

	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	networkName = "simulation"
	// patience is the simulated time that each act after the storm may take.
	patience = 5 * time.Minute
)

// Result describes a run.
type Result struct {
	// Seen counts what happened, by name, so that a test can tell what the seeds exercise.
	Seen map[string]int
	// Digest covers every finalized block and its time.
	Digest [sha256.Size]byte
}

// Run plays one seed. It returns an error if a promise broke or calls did not settle. It writes what
// happens to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) (Result, error) { return run(seed, trace, func(*world) {}) }

func run(seed uint64, trace io.Writer, choose func(*world)) (result Result, err error) {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, seen: map[string]int{}, digest: sha256.New(),
		seed: seed, verifiers: route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}}),
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = fmt.Errorf("seed %d, at %v: %s", seed, w.now, cause)
		default:
			err = fmt.Errorf("seed %d, at %v: panic: %v\n%s", seed, w.now, cause, debug.Stack())
		}
		result.Seen = w.seen
		w.digest.Sum(result.Digest[:0])
	}()
	choose(w)
	w.build()
	w.storm()
	if absent := w.heal(); absent != nil {
		if w.chains() { // Those touch every ledger.
			w.runUntil(w.now + stormLength)
		} else {
			w.settle(absent)
		}
		absent.start()
	}
	w.settle(nil)
	w.judge()
	return result, nil
}

type world struct {
	*rand.Rand
	seed   uint64
	now    time.Duration
	agenda agenda
	// scheduled numbers the events, so that those of one instant keep their order.
	scheduled uint64

	weather
	ledgers   []*ledger
	relays    []*relay
	roster    *rank.Roster
	verifiers *route.Verifiers
	liar      liar
	traffic   traffic
	monitor   monitor
	// dealJudge is nil in a world that has no deals.
	dealJudge *deal.Judge
	// links has what the chain service has begun and not ended. It is nil in a world that has no such service.
	links map[string]int

	trace  io.Writer
	seen   map[string]int
	digest hash.Hash
}

// failure unwinds a run from wherever the fault shows.
type failure string

func (w *world) fail(format string, args ...any) { panic(failure(fmt.Sprintf(format, args...))) }

// must is for what the product's code can refuse only if it is broken.
func (w *world) must(err error) {
	if err != nil {
		w.fail("%v", err)
	}
}

// note counts an event and traces it.
func (w *world) note(what string, details ...any) {
	w.seen[what]++
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f %s: %s", w.now.Seconds(), what, fmt.Sprintln(details...))
	}
}

func (w *world) ledger(name string) *ledger {
	for _, l := range w.ledgers {
		if l.name == name {
			return l
		}
	}
	w.fail("no ledger is named %q", name)
	return nil
}

func (w *world) chance(share float64) bool { return w.Float64() < share }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)+1))
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *world) after(delay time.Duration, do func()) {
	w.scheduled++
	heap.Push(&w.agenda, appointment{w.now + delay, w.scheduled, do})
}

func (w *world) runUntil(end time.Duration) {
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		next := heap.Pop(&w.agenda).(appointment)
		w.now = next.at
		next.do()
	}
	w.now = end
}

// settle runs until nothing is left to do but what involves the absent ledger.
func (w *world) settle(absent *ledger) {
	for deadline := w.now + patience; ; w.runUntil(w.now + 500*time.Millisecond) {
		unfinished := w.unfinished(absent)
		if len(unfinished) == 0 {
			return
		}
		if w.now >= deadline {
			w.fail("no progress after healing: %s", strings.Join(unfinished, "; "))
		}
	}
}

type appointment struct {
	at     time.Duration
	number uint64
	do     func()
}

// agenda is a heap of what is to happen.
type agenda []appointment

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(appointment)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].number < a[j].number
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
