package drive

import (
	"context"
	"fmt"
	"math/rand/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// Broken handlers hold their pair until an admin acts, so they have lanes of their own from here.
const firstBrokenLane = 100

// administer runs an admin's command until it succeeds, as the manual says to after a failure.
func (l *ledger) administer(ctx context.Context, args ...string) error {
	args = append(append([]string{"admin"}, args...), "--wait", patience.String())
	return insist(ctx, func() error { return l.network.Ferry(ctx, args...) })
}

// rotate hands the ledger to each of its planned successors, about RotateEvery apart. Each time it
// also changes a busy service, which must keep its counters, and replaces the encryption key and the admin's key.
// Beside a liar it then checks what those commands did.
func (l *ledger) rotate(ctx, starting context.Context) error {
	sets, err := l.network.Successors(l.Name)
	if err != nil {
		return err
	}
	first, err := l.trueRegistry(ctx)
	if err != nil {
		return err
	}
	for n := 0; n < len(sets) && pause(starting, l.RotateEvery/2+rand.N(l.RotateEvery)); n++ {
		caller := fmt.Sprintf("%s/guest-%d", l.peers()[0].Name, n)
		l.rotating.Lock()
		err := l.administer(ctx, "rotate", l.Name, "--validators", sets[n])
		if l.rotating.Unlock(); err != nil {
			return err
		}
		for _, command := range [][]string{
			{"caller", "add", l.service(history.Till), caller},
			{"reencrypt", l.Name},
			{"rekey", l.Name},
		} {
			if err := l.administer(ctx, command...); err != nil {
				return err
			}
		}
		if err := l.readAdminKey(); err != nil {
			return err
		}
		if len(l.liars) == 0 {
			continue
		}
		if err := (auditor{l, first}).check(ctx, sets[n], caller); err != nil {
			return err
		}
	}
	return nil
}

// waive makes a call whose handler always fails and another behind it, and has the admin free them.
func (l *ledger) waive(ctx context.Context, n int) {
	peers := l.peers()
	to, lane := peers[n%len(peers)].service(history.Till), uint32(firstBrokenLane+n%100)
	c := l.plain(history.Till, to, lane, fmt.Sprintf("w%d", n))
	c.order.Act = escrow.Broken
	if l.save(ctx, c) == 0 {
		return
	}
	l.save(ctx, l.plain(history.Till, to, lane, c.key+">"))
	var refusal error
	l.unfinished("waiving "+c.order.ID, insist(ctx, func() error {
		r := l.read(ctx, l.pick(), history.Lookup, c, 0)
		if r.Stage == ferryv1.Stage_STAGE_SETTLED {
			return nil
		}
		if r.Stage == ferryv1.Stage_STAGE_DECIDED {
			note(l.driver, &l.history.Waivers, history.Waiver{Pair: c.pair, Index: r.Index})
			refusal = l.network.Ferry(ctx, "admin", "waive", c.pair.From, to, fmt.Sprint(r.Index),
				"--lane", fmt.Sprint(lane))
		}
		return fmt.Errorf("the call is at %v, and the admin last heard: %w", r.Stage, refusal)
	}))
}
