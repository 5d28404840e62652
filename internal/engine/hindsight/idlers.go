package hindsight

import (
	"cmp"
	"slices"
	"time"
)

// When a whole network boots, its requests take all of its processors for many seconds, and most of them go to members
// that the asker has never called. So a fenced ledger asks those last, and slowly once it has gone on.
// See journal/unheard-peers.md.

// idleEvery spaces those requests then.
const idleEvery = 40 * time.Millisecond

// idlers are the sources for whose answers no call is known to wait.
type idlers struct {
	waiting []Source
	// slow says that the node has gone on in doubt. due then has a value once the next may go.
	slow bool
	due  <-chan time.Time
}

func (t Tip) isIdler(source Source) bool {
	of := source.Of
	return t.CheckFence != nil && of.Role == Member && !of.Keeper && t.Heads[of.Name] == 0 && !t.isAwaited(of)
}

func (t Tip) isAwaited(of Witness) bool { return t.IsAwaited != nil && t.IsAwaited(of.Name) }

// sortByUse puts a fenced ledger's busiest peers first, behind the sources that are no members.
func (t Tip) sortByUse(sources []Source) {
	use := func(s Source) uint64 {
		if s.Of.Role != Member || s.Of.Keeper {
			return goneHead
		}
		return t.Heads[s.Of.Name]
	}
	if t.CheckFence != nil {
		slices.SortStableFunc(sources, func(a, b Source) int { return cmp.Compare(use(b), use(a)) })
	}
}

// callIdlers moves the sources for which calls now wait to the head of the queue.
func (p *poll) callIdlers() {
	var awaited []Source
	take := func(source Source) bool {
		if !p.tip.isAwaited(source.Of) {
			return false
		}
		awaited = append(awaited, source)
		return true
	}
	if p.idlers.slow {
		p.queue, p.idlers.waiting = slices.DeleteFunc(p.queue, take), slices.DeleteFunc(p.idlers.waiting, take)
		p.queue = append(awaited, p.queue...)
	}
	p.callIdler()
}

// callIdler gives an empty queue the next one, if that is due.
func (p *poll) callIdler() {
	i := &p.idlers
	if len(p.queue) > 0 || len(i.waiting) == 0 || i.due != nil {
		return
	}
	if p.queue, i.waiting = append(p.queue, i.waiting[0]), i.waiting[1:]; i.slow && len(p.sources) > fewSources {
		i.due = time.After(idleEvery)
	}
}
