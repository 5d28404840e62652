package inspect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/inspect"
)

// healthy is second n of a network whose route a -> b always has a segment and a call on their way.
func healthy(n uint64) *inspect.Snapshot {
	return &inspect.Snapshot{
		Taken:   time.Unix(int64(n), 0),
		Ledgers: []inspect.Ledger{{Name: "a", Own: true, Height: n}, {Name: "b", Own: true, Height: n}},
		Routes: []inspect.Route{{
			From: "a", To: "b",
			Source: &inspect.RouteSource{
				Head: n + 1, Saved: n + 1, Window: inspect.Window{Calls: 1, MaxCalls: 1000, MaxBytes: 100},
			},
			Destination: &inspect.RouteDestination{Cursor: n, Pending: n},
		}},
	}
}

func TestDoctor(t *testing.T) {
	pair := inspect.Pair{From: "a/x", To: "b/y"}
	stop := func(s *inspect.Snapshot) { *s.Routes[0].Destination = inspect.RouteDestination{} }
	foreign := func(s *inspect.Snapshot) { s.Ledgers[1], s.Routes[0].Destination = inspect.Ledger{Name: "b"}, nil }
	// In each second nine calls to the pair's service execute, and the pair's last is rolled back.
	rollsBack := func(s *inspect.Snapshot, n uint64, reason string) {
		s.Held = []inspect.PairEnd{{Pair: pair, Inbound: 10 * n, Rollback: 10 * n, Round: n, Hold: inspect.HoldWorker}}
		minute := inspect.Ended{Calls: 10 * n, RolledBack: n, Reasons: map[string]uint64{reason: n}}
		s.Routes[0].Destination.Recent = &inspect.Recent{Flows: []inspect.Flow{{Callee: "y", Minute: minute}}}
	}
	for name, c := range map[string]struct {
		change func(s *inspect.Snapshot, second uint64)
		want   string
	}{
		"busy":          {func(*inspect.Snapshot, uint64) {}, ""},
		"busy, one end": {func(s *inspect.Snapshot, _ uint64) { foreign(s) }, ""},
		"cursor stands": {func(s *inspect.Snapshot, _ uint64) { stop(s) }, "neglected route a -> b"},
		"halt explains it": {func(s *inspect.Snapshot, _ uint64) {
			stop(s)
			s.Ledgers[1].Height = 1
		}, "halted ledger b"},
		"freeze explains": {func(s *inspect.Snapshot, _ uint64) {
			stop(s)
			s.Routes[0].Destination.Frozen = "fork"
		}, "frozen route a -> b"},
		"a ledger is ahead": {func(s *inspect.Snapshot, _ uint64) {
			s.Ledgers[0].Time, s.Ledgers[1].Time = s.Taken.Add(time.Minute), s.Taken.Add(8*time.Hour)
		}, "ledger ahead b"},
		"Abandon has failed": {func(s *inspect.Snapshot, _ uint64) {
			s.Routes[0].Destination.Overdue = 1
		}, "overdue calls a -> b"},
		"not a peer": {func(s *inspect.Snapshot, _ uint64) {
			s.Routes[0].Destination = nil
		}, "unregistered peer a -> b"},
		"idle by design": {func(s *inspect.Snapshot, _ uint64) { s.Ledgers[0].Height = 1 }, ""},
		"work waits on an idle ledger": {func(s *inspect.Snapshot, _ uint64) {
			s.Ledgers[0].Height, s.Ledgers[0].BlockOverdue = 1, true
		}, "halted ledger a"},
		"half a route open": {func(s *inspect.Snapshot, _ uint64) {
			s.Routes[0].Source.Window.Bytes = 50
		}, "full route a -> b"},
		"a validator idles": {func(s *inspect.Snapshot, _ uint64) {
			s.Ledgers[1].Validators = &inspect.Validators{Total: 4, Signing: 3, Idle: []string{"b.node1"}}
		}, "lost redundancy b"},
		"a spare idles": {func(s *inspect.Snapshot, _ uint64) {
			s.Ledgers[1].Validators = &inspect.Validators{Total: 4, Signing: 4, Idle: []string{"b.node4"}}
		}, ""},
		"a key signs twice": {func(s *inspect.Snapshot, _ uint64) {
			s.Ledgers[1].Validators = &inspect.Validators{Total: 4, Signing: 4, DoubleSigners: []string{"key"}}
		}, "double signer b"},
		"no receipts": {func(s *inspect.Snapshot, n uint64) {
			foreign(s)
			s.Routes[0].Source.Window.Calls = n + 1
		}, "unanswered route a -> b"},
		"own callback fails": {func(s *inspect.Snapshot, n uint64) {
			foreign(s)
			s.Routes[0].Source.Window.Calls, s.Routes[0].Source.Answered = n+1, n
			s.Held = []inspect.PairEnd{{Pair: pair, AtSource: true, Received: n, Hold: inspect.HoldHandler}}
		}, "failing handler a/x -> b/y"},
		"a receipt at each far stall limit": {func(s *inspect.Snapshot, n uint64) {
			foreign(s)
			s.Routes[0].Source.Window.Calls = n + 1 - n/30
		}, "unanswered route a -> b"},
		"worker at work": {func(s *inspect.Snapshot, n uint64) {
			s.Held = []inspect.PairEnd{{Pair: pair, Inbound: n, Hold: inspect.HoldWorker, HeldMS: 900}}
		}, ""},
		"each call stalls until its limit": {func(s *inspect.Snapshot, n uint64) {
			s.Held = []inspect.PairEnd{{
				Pair: pair, Inbound: n / 3, Rollback: n / 3, Hold: inspect.HoldNotReady, HeldMS: 1000 * int64(n%3),
			}}
		}, "stalled pair a/x -> b/y"},
		"worker refuses each call": {func(s *inspect.Snapshot, n uint64) {
			s.Held = []inspect.PairEnd{{Pair: pair, Inbound: n, Rollback: n, Hold: inspect.HoldWorker, HeldMS: 900}}
		}, ""},
		"worker gone, calls expire": {func(s *inspect.Snapshot, n uint64) {
			s.Held = []inspect.PairEnd{{
				Pair: pair, Inbound: n / 20, Rollback: n / 20, Hold: inspect.HoldWorker, HeldMS: 1000 * int64(n%20),
			}}
		}, "stalled pair a/x -> b/y"},
		"worker gone, a call expires every other second": {func(s *inspect.Snapshot, n uint64) {
			s.Held = []inspect.PairEnd{{
				Pair: pair, Inbound: n / 2, Rollback: n / 2, Round: n / 2, Hold: inspect.HoldWorker, HeldMS: 900,
			}}
		}, "stalled pair a/x -> b/y"},
		"worker at work, and every third call expires": {func(s *inspect.Snapshot, n uint64) {
			s.Held = []inspect.PairEnd{{
				Pair: pair, Inbound: n, Rollback: n - n%3, Round: n / 3, Hold: inspect.HoldWorker, HeldMS: 900,
			}}
		}, ""},
		"worker at work, and each of its runs ends at a cancel": {func(s *inspect.Snapshot, n uint64) {
			rollsBack(s, n, "cancelled")
		}, ""},
		"worker at work on other pairs, and this one's calls expire": {func(s *inspect.Snapshot, n uint64) {
			rollsBack(s, n, "expired")
		}, "stalled pair a/x -> b/y"},
		"own relay gone": {func(s *inspect.Snapshot, _ uint64) {
			s.Relays = []inspect.Relay{
				{Name: "a.relay0", Own: true, Misses: []string{"a"}}, {Name: "c.relay0", Misses: []string{"a"}},
			}
		}, "process down a.relay0"},
		"a dead relay comes before its effect": {func(s *inspect.Snapshot, second uint64) {
			stop(s)
			if second > 5 { // so that the route's wait ends before the relay's own
				s.Relays = []inspect.Relay{{Name: "a.relay0", Own: true, Misses: []string{"a", "b"}}}
			}
		}, "process down a.relay0; neglected route a -> b"},
		"worker within the operator's target": {func(s *inspect.Snapshot, n uint64) {
			s.Routes[0].Destination.Recent = &inspect.Recent{TargetMS: 30_000}
			s.Held = []inspect.PairEnd{
				{Pair: pair, Inbound: n / 25, Hold: inspect.HoldWorker, HeldMS: 1000 * int64(n%25)},
			}
		}, ""},
		"worker gone": {func(s *inspect.Snapshot, n uint64) {
			s.Held = []inspect.PairEnd{{Pair: pair, Hold: inspect.HoldWorker, HeldMS: 1000 * int64(n)}}
		}, "stalled pair a/x -> b/y"},
	} {
		var doctor inspect.Doctor
		network := &netfile.Network{Ledgers: []netfile.Ledger{
			{Name: "a", BlockMS: 1000, EmptyBlocks: new(false)}, {Name: "b", BlockMS: 1000},
		}}
		concluded := false
		for second := uint64(1); second < 90; second++ {
			s := healthy(second)
			c.change(s, second)
			diagnosis := doctor.Observe(network, s)
			var found []string
			for _, f := range diagnosis.Findings {
				found = append(found, fmt.Sprint(f.Kind, " ", f.Subject))
			}
			// A first look may not accuse the healthy, and a conclusion may not miss the fault.
			if got := strings.Join(found, "; "); got != c.want && (diagnosis.Conclusive || got != "") {
				t.Errorf("%s: at second %d found %q, want %q", name, second, got, c.want)
				break
			}
			concluded = concluded || diagnosis.Conclusive && second < 30
		}
		if !concluded {
			t.Errorf("%s: no conclusion in 30 s", name)
		}
	}
}
