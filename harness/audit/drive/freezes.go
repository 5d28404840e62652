package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/wire"
)

// betweenFreezes keeps a short run to one freeze.
const betweenFreezes = 25 * time.Second

// freeze is one run through the runbook's story of a frozen peer. The amnesiac forgets a call and
// saves another in its place. Every audited ledger must freeze it, and take it back after a thaw.
type freeze struct {
	*amnesiac
	round uint64
	peers map[*ledger]*accuser
}

// accuser bounds, for one audited ledger, the times that R15 reckons a pardon by.
type accuser struct {
	// before is no later than the block that froze, and pardoned no earlier than the pardon's end.
	before, pardoned time.Time
	lead             time.Duration
}

// freezes repeats that until starting ends, so that it meets whatever else befalls the ledgers.
func (a *amnesiac) freezes(ctx, starting context.Context) error {
	for round := uint64(0); ; round++ {
		f := &freeze{amnesiac: a, round: round, peers: map[*ledger]*accuser{}}
		for _, l := range a.ledgers {
			f.peers[l] = &accuser{}
		}
		if err := f.run(ctx); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		// A thaw on a ledger whose clock is wrong pardons the amnesiac for some time to come.
		wait := betweenFreezes
		for _, peer := range f.peers {
			wait = max(wait, time.Until(peer.pardoned))
		}
		if !pause(starting, wait) {
			return nil
		}
	}
}

func (f *freeze) run(ctx context.Context) error {
	// up runs the amnesiac while something is done about each of its peers.
	up := func(hidden bool, do func(context.Context, *ledger) error) error {
		defer f.stop()
		if err := f.start(ctx, hidden); err != nil {
			return err
		}
		return each(f.ledgers, func(l *ledger) error { return do(ctx, l) })
	}
	for _, step := range []func() error{
		func() error { return up(true, func(context.Context, *ledger) error { return nil }) },
		func() error { return f.copy(ctx, "", "old", data, keys) },
		func() error {
			return up(false, func(ctx context.Context, l *ledger) error { return f.exchange(ctx, l, 1) })
		},
		func() error { return f.copy(ctx, "", "true", data, keys) },

		func() error { return os.RemoveAll(f.path(data, "")) },
		func() error { f.probeRefusal(ctx, "is empty"); return f.copy(ctx, "old", "", data) },
		func() error { f.probeRefusal(ctx, "is old"); return f.copy(ctx, "old", "", keys) },
		// In the open it might freeze its peers first, for acks of segments that it has forgotten.
		func() error { f.deaf = true; return up(true, f.fork) },
		func() error { return up(false, f.awaitFreeze) },

		func() error { f.deaf = false; return f.copy(ctx, "true", "", data, keys) },
		func() error { return up(false, f.thaw) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// exchange makes the round's first or second call each way, which must run under the next index.
func (f *freeze) exchange(ctx context.Context, l *ledger, n uint64) error {
	index := 2*f.round + n
	return each([][2]*ledger{{f.ledger, l}, {l, f.ledger}}, func(way [2]*ledger) error {
		return way[0].envoy(ctx, way[1], fmt.Sprint("true:", index), true,
			answer(index, ferryv1.Verdict_VERDICT_EXECUTED))
	})
}

func (f *freeze) fork(ctx context.Context, l *ledger) error {
	before, err := l.blockTime(ctx)
	if err != nil {
		return err
	}
	f.peers[l].before = before
	index := 2*f.round + 1
	return f.envoy(ctx, l, fmt.Sprint("false:", index), false, answer(index, ferryv1.Verdict_VERDICT_UNSPECIFIED))
}

func (f *freeze) awaitFreeze(ctx context.Context, l *ledger) error {
	err := insist(ctx, func() error {
		route, err := l.route(ctx, l.anyNode(), f.Name)
		if err == nil && route.Frozen == "" {
			return errors.New(l.Name + " has not frozen a peer that forked its route")
		}
		return err
	})
	f.peers[l].lead = max(0, time.Since(f.peers[l].before))
	return err
}

// thaw wants the freeze to have outlasted the false history, and its evidence to be harmless afterwards.
func (f *freeze) thaw(ctx context.Context, l *ledger) error {
	if err := l.envoy(ctx, f.ledger, fmt.Sprint("frozen:", f.round), false, frozen); err != nil {
		return err
	}
	// Twice, as an admin must who did not hear the first answer.
	for range 2 {
		if err := l.administer(ctx, "thaw", l.Name, f.Name); err != nil {
			return err
		}
	}
	for _, step := range []func(context.Context, *ledger) error{
		f.replayEvidence, func(ctx context.Context, l *ledger) error { return f.exchange(ctx, l, 2) }, f.probeBook,
	} {
		if err := step(ctx, l); err != nil {
			return err
		}
	}
	after, err := l.blockTime(ctx)
	f.peers[l].pardoned = after.Add(f.peers[l].lead)
	return err
}

// evidence exports the last freeze, verifies it and forgeries of a field offline, and returns any delivery in it.
func (f *freeze) evidence(ctx context.Context, l *ledger, field string, flags ...string) (delivery []byte, err error) {
	var text []byte
	if err := insist(ctx, func() (err error) {
		text, err = l.network.Command(ctx, append([]string{"admin", "evidence", l.Name, f.Name}, flags...)...).Output()
		return err
	}); err != nil {
		return nil, fmt.Errorf("exporting the evidence of %s: %w", l.Name, err)
	}
	var file struct{ Delivery []byte }
	var fields map[string]any
	if err := errors.Join(json.Unmarshal(text, &file), json.Unmarshal(text, &fields)); err != nil {
		return nil, err
	}
	verified, verifyErr := l.verify(ctx, text, offline...)
	forgeries, forgeErr := l.forge(ctx, fields, field)
	if err := errors.Join(verifyErr, forgeErr); err != nil {
		return nil, err
	}
	l.found("R15", "its evidence verifies, and these forgeries of it", "true []", fmt.Sprint(verified, forgeries))
	return file.Delivery, nil
}

// replayEvidence checks both forms of the evidence, and has the rogue offer its delivery again.
func (f *freeze) replayEvidence(ctx context.Context, l *ledger) error {
	leaked, err := f.evidence(ctx, l, "seal")
	if err != nil {
		return err
	}
	l.found("R18", "the bytes of calls in evidence that is not disclosed", "0", fmt.Sprint(len(leaked)))
	delivery, err := f.evidence(ctx, l, "delivery", "--disclose")
	if err != nil {
		return err
	}
	return insist(ctx, func() error {
		n := l.anyNode()
		route, err := l.route(ctx, n, f.Name)
		if err != nil {
			return err
		}
		if route.Frozen != "" {
			return fmt.Errorf("%s is frozen on %s after its thaw: %s", f.Name, n.Name, route.Frozen)
		}
		key, err := n.encryptionKey(ctx)
		if err != nil {
			return err
		}
		return l.tell(ctx, n, f.Name, whole("pardoned evidence", wire.Envelope(key, delivery)))
	})
}

// probeBook wants the calls of the true history in the envoy's book, and no other.
func (f *freeze) probeBook(ctx context.Context, l *ledger) error {
	var book history.Book
	var got, want []string
	for index := range 2*f.round + 2 {
		want = append(want, f.plain(history.Envoy, "", 0, fmt.Sprint("true:", index+1, ":", l.Name)).order.ID)
	}
	err := insist(ctx, func() error {
		if err := l.readBook(ctx, history.Envoy, &book); err != nil {
			return err
		}
		got = nil
		for _, entry := range book.Entries {
			if entry.Step == escrow.Executed {
				got = append(got, entry.Order.ID)
			}
		}
		if len(got) < len(want) {
			return fmt.Errorf("the envoy of %s has executed only %v", l.Name, got)
		}
		return nil
	})
	l.found("R15", "the amnesiac's calls that ran", fmt.Sprint(want), fmt.Sprint(got))
	return err
}

var frozen = fmt.Sprint(ferryv1.Cause_CAUSE_FROZEN, ferryv1.Retry_RETRY_NEVER)

func answer(index uint64, verdict ferryv1.Verdict) string {
	return fmt.Sprintf("call %d, %v", index, verdict)
}

func (l *ledger) envoy(ctx context.Context, peer *ledger, key string, wait bool, want string) error {
	return l.demand(ctx, "R15", l.plain(history.Envoy, peer.service(history.Envoy), 0, key+":"+peer.Name), wait, want)
}

// demand resends a call until the ledger answers, and wants a certain answer. If that is a refusal and
// an earlier attempt is unanswered, it withdraws the key, which must not have been saved.
func (l *ledger) demand(ctx context.Context, promise string, c call, wait bool, want string) error {
	var unanswered bool
	return insist(ctx, func() error {
		g := l.pick()
		call, _ := l.begin(g, c)
		response, err := ask(ctx, g, g.Call, &ferryv1.CallRequest{Call: call, Wait: wait})
		got := answer(response.GetIndex(), response.GetOutcome().GetVerdict())
		if err != nil {
			f := failure(err)
			if unreachable(f.Cause) || f.Cause == ferryv1.Cause_CAUSE_GATEWAY_FULL {
				unanswered = unanswered || unknown(f.Cause)
				return fmt.Errorf("%s: %w", c.order.ID, err)
			}
			if got = fmt.Sprint(f.Cause, f.Retry); unanswered {
				l.bar(ctx, promise, c)
			}
		}
		l.found(promise, c.key, want, got)
		return nil
	})
}

func (l *ledger) bar(ctx context.Context, promise string, c call) {
	l.unfinished("withdrawing "+c.order.ID, insist(ctx, func() error {
		g := l.pick()
		response, err := ask(ctx, g, g.Withdraw, &ferryv1.WithdrawRequest{Service: c.pair.From, Key: c.key})
		if err == nil {
			l.found(promise, "withdrawing "+c.key, ferryv1.Stage_STAGE_WITHDRAWN.String(),
				response.Call.GetStage().String())
		}
		return err
	}))
}
