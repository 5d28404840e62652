package fault

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
)

// remindEvery is how often a liar is told to go on, in case it has been restarted, and is asked for its count.
const remindEvery = 500 * time.Millisecond

// needsLiars reports whether the nodes must run under package liar, which also knows who follows them.
func (e *episode) needsLiars() bool { return e.Kind == scenario.Lie || e.Target == scenario.Serving }

func (in *Injector) liarIn(node netfile.Process) liar.Remote {
	return liar.Remote{Link: in.bed.Node(node.Name).Client}
}

// lie keeps an episode's nodes lying until its end.
func (in *Injector) lie(ctx context.Context, e *episode, end time.Time) error {
	for time.Now().Before(end) {
		if err := in.setActive(ctx, e, true); err != nil {
			return err
		}
		if err := sleepUntil(ctx, time.Now().Add(min(remindEvery, time.Until(end)))); err != nil {
			return err
		}
	}
	return in.setActive(ctx, e, false)
}

// setLying tells a node whether any episode has it lying, and books its lies to this one.
func (in *Injector) setLying(ctx context.Context, e *episode, p netfile.Process) error {
	if p.Role != netfile.RoleLedger {
		return nil
	}
	lying := len(in.inForce(p, scenario.Lie)) > 0
	set := func() error {
		if !in.bed.Running(p.Name) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, controlPatience)
		defer cancel()
		told, err := in.liarIn(p).Set(ctx, lying)
		in.mu.Lock()
		defer in.mu.Unlock()
		in.events[e.number].AddLies(told)
		return err
	}
	if lying {
		_ = set() // A node that is paused or starting is told with the next reminder.
		return nil
	}
	return persist(ctx, set)
}

// AddLies adds to the event's count.
func (e *Event) AddLies(told map[liar.Way]uint64) {
	for way, count := range told {
		if e.Lies == nil {
			e.Lies = map[liar.Way]uint64{}
		}
		e.Lies[way] += count
	}
}

// Sound returns a client of a ledger that reaches only the nodes which have not lied, if there are any. The
// testbed closes it.
func (in *Injector) Sound(number int) (*ledger.Client, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	liars := map[string]bool{}
	for _, e := range in.episodes {
		if e.Kind == scenario.Lie {
			maps.Copy(liars, e.a.names())
		}
	}
	all := ledger.NodesOf(&in.bed.Network.Ledgers[number])
	sound := slices.DeleteFunc(slices.Clone(all), func(node ledger.Node) bool { return liars[node.Name] })
	if len(sound) == 0 || len(sound) == len(all) {
		return in.bed.Admins[number], nil
	}
	return in.bed.AdminOf(number, sound)
}
