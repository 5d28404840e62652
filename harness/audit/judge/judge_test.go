package judge

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// sample is a history to break: that of `audit run -for 16s -stories 10 -rotate-every 3s -keep`, with
// most reads, lies and repeated attempts left out.
type sample struct {
	*history.History
	*testing.T
}

func load(t *testing.T) sample {
	h, err := history.Read("testdata/sound.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	return sample{h, t}
}

func find[T any](s sample, list []T, match func(*T) bool) *T {
	for i := range list {
		if match(&list[i]) {
			return &list[i]
		}
	}
	s.Fatal("the sample has nothing of that kind")
	return nil
}

func (s sample) ledger() *history.Ledger { return s.Ledgers["sim-0"] }

func (s sample) book() *history.Book { return s.ledger().Final.Books[history.Till] }

func (s sample) entry(step escrow.Step) *escrow.Entry {
	return find(s, s.book().Entries, func(e *escrow.Entry) bool { return e.Step == step })
}

func (s sample) add(entry escrow.Entry) { s.book().Entries = append(s.book().Entries, entry) }

func (s sample) outcome(reason ferryv1.Reason, service string) *history.Event {
	return find(s, s.ledger().Final.Outcomes.Events, func(e *history.Event) bool {
		return e.Reason == reason && strings.HasSuffix(e.Pair.To, service) && !e.Waived && e.Key[0] != '~'
	})
}

func (s sample) saved() *history.Attempt {
	return find(s, s.Attempts, func(a *history.Attempt) bool {
		return a.Fate == ferryv1.Fate_FATE_SAVED && !a.Duplicate
	})
}

func (s sample) refusal(cause ferryv1.Cause) *history.Attempt {
	return find(s, s.Attempts, func(a *history.Attempt) bool { return a.Cause == cause })
}

// refuseLater adds a refusal of a call that was already saved.
func (s sample) refuseLater(cause ferryv1.Cause) {
	a := *s.saved()
	a.Fate, a.Cause, a.Height = ferryv1.Fate_FATE_REFUSED, cause, a.Height+1
	a.Retry, a.RetryAfterMs, a.Message = ferryv1.Retry_RETRY_SAME_KEY, 1, "full"
	s.Attempts = append(s.Attempts, a)
}

// refuseAtRest adds a refusal long after the last call.
func (s sample) refuseAtRest(cause ferryv1.Cause) {
	s.refuseLater(cause)
	a := &s.Attempts[len(s.Attempts)-1]
	a.Key, a.Height, a.Began, a.Ended = "unsaved", 1<<20, time.Hour, time.Hour
}

func (s sample) lookup() *history.Reading {
	return find(s, s.Readings, func(r *history.Reading) bool {
		return r.Method == history.Lookup && r.Stage == settled
	})
}

func (s sample) counters(source bool) *history.Counters {
	return find(s, s.Counters, func(c *history.Counters) bool { return c.Source == source && c.Final })
}

func (s sample) sale(act escrow.Act) *escrow.Entry {
	return find(s, s.book().Entries, func(e *escrow.Entry) bool {
		return e.Step == escrow.Locked && e.Order.Act == act &&
			slices.ContainsFunc(s.book().Entries, func(end escrow.Entry) bool {
				return end.Step == escrow.Paid && end.Key == e.Key
			})
	})
}

func (s sample) errand(fate ferryv1.Fate) *history.Errand {
	return find(s, s.Errands, func(e *history.Errand) bool { return e.Fate == fate })
}

func isTimed(c *history.Counters) bool {
	_, service := history.Split(c.Pair.To)
	return c.Waiting && service != history.Shop
}

// holdThroughFullBlocks has a waiting call still wait so many blocks later, on a ledger whose blocks are all full.
func (s sample) holdThroughFullBlocks(blocks uint64) {
	later := *find(s, s.Counters, isTimed)
	later.Height += blocks
	s.Counters = append(s.Counters, later)
	to, _ := history.Split(later.Pair.To)
	s.Ledgers[to].BlockSteps = 1
}

const (
	executed = ferryv1.Reason_REASON_UNSPECIFIED
	refused  = ferryv1.Reason_REASON_REFUSED
	settled  = ferryv1.Stage_STAGE_SETTLED
)

func TestASoundHistoryPasses(t *testing.T) {
	if report := Judge(load(t).History); report.Err() != nil {
		t.Fatal(report, report.Err())
	}
}

func TestAFewFullBlocksMayPassAHeldPairOverR5(t *testing.T) {
	s := load(t)
	s.holdThroughFullBlocks(8)
	if breaches := Judge(s.History).Violations["R5"]; breaches != nil {
		t.Fatal(breaches)
	}
}

// The answer to a resend has the height at which the call was saved.
func TestResendsFillNoEarlierBlock(t *testing.T) {
	resend := history.Attempt{
		Exchange: history.Exchange{Height: 7}, Pair: escrow.Pair{From: "a/till", To: "b/till"},
		Fate: ferryv1.Fate_FATE_SAVED, Duplicate: true,
	}
	j := &court{History: &history.History{
		Ledgers: map[string]*history.Ledger{"a": {BlockSteps: 1}}, Attempts: []history.Attempt{resend},
	}}
	if j.fullBlocks(3)[block{"a", 7}] {
		t.Error("the block counts as full")
	}
}

func TestAKeptHistoryReadsBackTheSame(t *testing.T) {
	h, path := load(t).History, filepath.Join(t.TempDir(), "history.gz")
	if err := h.Write(path); err != nil {
		t.Fatal(err)
	}
	again, err := history.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	// An empty list may have been a nil one.
	text := func(h *history.History) string {
		data, _ := json.Marshal(h)
		return strings.ReplaceAll(string(data), ":null", ":[]")
	}
	if text(again) != text(h) {
		t.Error("it differs")
	}
}

func TestAnEmptyHistoryDoesNotPass(t *testing.T) {
	if Judge(&history.History{}).Err() == nil {
		t.Fatal("it passed")
	}
}

// Each case must be caught by the check meant for it, which is known by a phrase of its report.
func TestBrokenHistories(t *testing.T) {
	for _, c := range []struct {
		name, promise, phrase string
		spoil                 func(sample)
	}{
		{"a saved call is lost", "P1", "is lost", func(s sample) { s.saved().Key = "lost" }},
		{"a caller hears another index", "P1", "its caller heard", func(s sample) { s.saved().Index++ }},
		{"a call seen by a look-up is lost", "P1", "seen saved", func(s sample) { s.lookup().Key = "lost" }},
		{"an index is skipped", "P2", "was saved after", func(s sample) { s.entry(escrow.Locked).Index++ }},
		{"a call is executed twice", "P2", "execution of", func(s sample) { s.add(*s.entry(escrow.Executed)) }},
		{"a callback runs twice", "P2", "handler of", func(s sample) { s.add(*s.entry(escrow.Paid)) }},
		{"outcomes come in reverse", "P2", "outcome of", func(s sample) {
			slices.Reverse(s.ledger().Final.Outcomes.Events)
		}},
		{"verdicts come in reverse", "P2", "verdict of", func(s sample) {
			slices.Reverse(s.ledger().Final.Verdicts.Events)
		}},
		{"a call has no outcome", "P3", "has no outcome", func(s sample) {
			events := &s.ledger().Final.Outcomes.Events
			*events = (*events)[:len(*events)-1]
		}},
		{"an executed call is rolled back at its source", "P3", "destination's book", func(s sample) {
			s.outcome(executed, history.Till).End = history.End{
				Verdict: ferryv1.Verdict_VERDICT_ROLLED_BACK, Reason: refused,
			}
		}},
		{"a paid call was never executed", "P3", "destination's book", func(s sample) {
			s.entry(escrow.Executed).Step = ""
		}},
		{"an executed call is refunded", "P3", "its handler saw", func(s sample) {
			s.entry(escrow.Paid).Step = escrow.Refunded
		}},
		{"a worker hears another verdict", "P3", "the worker heard", func(s sample) {
			s.ledger().Final.Verdicts.Events[0].Result = "other"
		}},
		{"a waiting caller hears another outcome", "P3", "waited and heard", func(s sample) {
			s.saved().Outcome = &history.End{}
		}},
		{"an unsaved call is executed", "P4", "never saved", func(s sample) {
			s.entry(escrow.Executed).Index = 1 << 40
		}},
		{"a payload is altered", "P4", "changed on its way", func(s sample) { s.entry(escrow.Executed).Sum = "other" }},
		{"an offer is altered", "P4", "was offered", func(s sample) { s.Offers[0].Sum = "other" }},
		{"a forged proof verifies", "P4", "verifies with", func(s sample) { s.Proofs[0].Forgeries = []string{"path"} }},
		{"work is left over", "P5", "unfinished", func(s sample) { s.Unfinished = []string{"a call"} }},
		{"a route stands still between working ledgers", "P5", "while both", func(s sample) {
			for _, ledger := range s.Ledgers {
				blocks := &ledger.Live.Outcomes.Blocks
				for heard := time.Duration(0); heard > -time.Minute; heard -= time.Second {
					*blocks = slices.Insert(*blocks, 0, history.Block{Heard: heard})
				}
			}
			for i := range s.Attempts {
				s.Attempts[i].Began -= maxWait
			}
		}},
		{"a key is saved twice", "P6", "saved both", func(s sample) {
			again := *s.entry(escrow.Locked)
			again.Pair.Lane, again.Index = 222, 1
			s.add(again)
		}},
		{"two attempts both save a call", "P6", "each told", func(s sample) {
			s.Attempts = append(s.Attempts, *s.saved())
		}},
		{"outbound is wrong", "R1", "counters", func(s sample) { s.counters(true).Outbound++ }},
		{"callback falls", "R1", "counters", func(s sample) { s.counters(true).Callback-- }},
		{"inbound falls", "R1", "counters", func(s sample) { s.counters(false).Inbound-- }},
		{"rollback is wrong", "R1", "counters", func(s sample) { s.counters(false).Rollback++ }},
		{"money appears", "R2", "the account", func(s sample) { s.book().Account.Refunded++ }},
		{"a denied call is saved", "R2", "handler refused", func(s sample) {
			s.entry(escrow.Locked).Order.Act = escrow.Deny
		}},
		{"a handler's call is missing", "R2", "made a call", func(s sample) {
			find(s, s.book().Entries, func(e *escrow.Entry) bool {
				return e.Step == escrow.Locked && e.Key[0] == '~' && !dated(e.Key)
			}).Order.ID = "x"
		}},
		{"a failed handler's call is kept", "R3", "did not succeed", func(s sample) {
			child := *s.entry(escrow.Locked)
			child.Pair.Lane, child.Index, child.Key = 222, 1, "~x"
			child.Order = find(s, s.book().Entries, func(e *escrow.Entry) bool {
				return e.Order.Act == escrow.Refuse
			}).Order.Child()
			s.add(child)
		}},
		{"a failed handler's write is kept", "R3", "kept the write", func(s sample) {
			s.add(escrow.Entry{Step: escrow.Doomed})
		}},
		{"a call runs past its deadline", "R3", "past its deadline", func(s sample) {
			e := s.entry(escrow.Executed)
			e.Time = e.Deadline + 1
		}},
		{"a deadline is wrong", "R3", "the deadline of", func(s sample) { s.entry(escrow.Locked).Deadline++ }},
		{"a closed service runs", "R3", "no cause", func(s sample) {
			s.outcome(ferryv1.Reason_REASON_NOT_ALLOWED,
				history.Vault).End = history.End{Verdict: ferryv1.Verdict_VERDICT_EXECUTED}
		}},
		{"a call expires early", "R4", "no cause", func(s sample) {
			s.outcome(executed, history.Pulse).Reason = ferryv1.Reason_REASON_EXPIRED
		}},
		{"a call is cancelled by nobody", "R4", "no cause", func(s sample) {
			s.outcome(executed, history.Pulse).Reason = ferryv1.Reason_REASON_CANCELLED
		}},
		{"a ready call stalls", "R5", "no cause", func(s sample) {
			s.outcome(executed, history.Pulse).Reason = ferryv1.Reason_REASON_STALLED
		}},
		{"a stall is cut short", "R5", "stalled in the", func(s sample) {
			verdicts := s.ledger().Final.Verdicts.Events
			for i := range verdicts {
				verdicts[i].Time /= 2
			}
		}},
		{"a stall outlasts its limit", "R5", "still held", func(s sample) {
			later := *find(s, s.Counters, isTimed)
			later.Height += 8
			s.Counters = append(s.Counters, later)
		}},
		{"a renewed stall outlasts its limit", "R5", "still held", func(s sample) {
			renewed := *find(s, s.Counters, isTimed)
			renewed.Renewals = 1
			later := renewed
			later.Height += 8
			s.Counters = append(s.Counters, renewed, later)
		}},
		{"a stall limit is renewed too often", "R5", "began again", func(s sample) {
			find(s, s.Counters, isTimed).Renewals = mostRenewals + 1
		}},
		{"full blocks starve a held pair", "R5", "still held", func(s sample) { s.holdThroughFullBlocks(26) }},
		{"a handler is skipped", "R6", "never succeeded", func(s sample) { s.entry(escrow.Refunded).Step = "" }},
		{"a handler is waived by nobody", "R6", "no admin", func(s sample) { s.Waivers = nil }},
		{"other content passes for a duplicate", "R7", "other content", func(s sample) {
			a := s.refusal(ferryv1.Cause_CAUSE_CONFLICT)
			a.Fate, a.Duplicate = ferryv1.Fate_FATE_SAVED, true
		}},
		{"a resend is called a conflict", "R7", "without ground", func(s sample) {
			s.refuseLater(ferryv1.Cause_CAUSE_CONFLICT)
		}},
		{"a call passes the one that it names", "R7", "to come after", func(s sample) {
			for i := range s.Attempts {
				s.Attempts[i].After = s.Attempts[i].Key
			}
		}},
		{"a withdrawn key is saved", "R7", "barred", func(s sample) {
			s.lookup().Stage = ferryv1.Stage_STAGE_WITHDRAWN
		}},
		{"a pair's window is passed", "R8", "calls on a pair", func(s sample) { s.Ledgers["sim-1"].PairCalls-- }},
		{"a service takes over half a route", "R8", "calls on a caller's half", func(s sample) {
			s.Ledgers["sim-1"].RouteCalls = 40
		}},
		{"a pair's bytes are passed", "R8", "bytes on a pair", func(s sample) {
			s.Ledgers["sim-1"].PairBytes -= 100 << 10
		}},
		{"a callee takes over half a route's bytes", "R8", "bytes on a callee's half", func(s sample) {
			find(s, s.book().Entries, func(e *escrow.Entry) bool { return e.Pair.To == "sim-1/bulk" }).Size *= 2
		}},
		{"backpressure names no time", "R8", "without ground", func(s sample) {
			s.refusal(ferryv1.Cause_CAUSE_BACKPRESSURE).RetryAfterMs = 0
		}},
		{"a saved call meets backpressure", "R8", "without ground", func(s sample) {
			s.refuseLater(ferryv1.Cause_CAUSE_BACKPRESSURE)
		}},
		{"a prompt ledger is called overloaded", "load", "nothing was late", func(s sample) {
			s.refuseAtRest(ferryv1.Cause_CAUSE_GATEWAY_FULL)
		}},
		{"a prompt and empty route pushes back", "load", "nothing was late", func(s sample) {
			s.refuseAtRest(ferryv1.Cause_CAUSE_BACKPRESSURE)
		}},
		{"a prompt callee is called slow", "load", "nothing was late", func(s sample) {
			s.refuseAtRest(ferryv1.Cause_CAUSE_BACKPRESSURE)
			a := &s.Attempts[len(s.Attempts)-1]
			a.Message = a.Pair.To + " is answering more slowly than it is called"
		}},
		{"a delivery is not as documented", "R10", "with a flaw", func(s sample) { s.Fetches[0].Flaw = "its hash" }},
		{"a finalized write changes", "R11", "is gone", func(s sample) {
			s.ledger().Live.Books[history.Till].Entries[3].Height++
		}},
		{"a finalized block changes", "R11", "had time", func(s sample) { s.ledger().Live.Outcomes.Blocks[3].Time++ }},
		{"a lie is admitted", "R12", "accepted a lie", func(s sample) {
			find(s, s.Lies, func(l *history.Lie) bool {
				return l.Kind != history.Early
			}).Admission = ledgerv1.Admission_ADMISSION_ACCEPTED
		}},
		{"a cursor falls", "R12", "a route went", func(s sample) {
			later := *find(s, s.Routes, func(r *history.Route) bool { return r.Cursor > 0 })
			later.Height, later.Cursor = later.Height+1, later.Cursor-1
			s.Routes = append(s.Routes, later)
		}},
		{"a segment is dropped before its ack", "R13", "was dropped", func(s sample) {
			find(s, s.Fetches, func(f *history.Fetch) bool { return f.Served }).Served = false
		}},
		{"a lie freezes its victim", "R15", "was told", func(s sample) {
			s.Lies[0].Admission = ledgerv1.Admission_ADMISSION_FROZEN
		}},
		{"an admin sees an honest peer frozen", "R15", "honest peer", func(s sample) { s.Routes[0].Frozen = "a fork" }},
		{"an honest ledger is frozen", "R15", "without ground", func(s sample) {
			s.refuseLater(ferryv1.Cause_CAUSE_FROZEN)
		}},
		{"a refused call is saved", "answers", "was refused or", func(s sample) {
			for i := range s.Attempts {
				s.Attempts[i].Fate, s.Attempts[i].Cause = ferryv1.Fate_FATE_REFUSED, ferryv1.Cause_CAUSE_UNAVAILABLE
				s.Attempts[i].Retry = ferryv1.Retry_RETRY_SAME_KEY
			}
		}},
		{"a conflict is to be resent", "answers", "came with", func(s sample) {
			s.refusal(ferryv1.Cause_CAUSE_CONFLICT).Retry = ferryv1.Retry_RETRY_SAME_KEY
		}},
		{"a look-up misses a saved call", "look-ups", "not found", func(s sample) {
			s.lookup().Stage = ferryv1.Stage_STAGE_NOT_FOUND
		}},
		{"a look-up gives another result", "look-ups", "ended as", func(s sample) { s.lookup().Result = "other" }},
		{"a look-up ignores its least height", "look-ups", "older", func(s sample) {
			r := s.lookup()
			r.MinHeight = r.Height + 1
		}},
		{"a stage goes back", "look-ups", "went back", func(s sample) {
			later := *s.lookup()
			later.Stage, later.Height = ferryv1.Stage_STAGE_SAVED, later.Height+1
			s.Readings = append(s.Readings, later)
		}},
		{"a gateway reads an older block", "fresh reads", "had spoken", func(s sample) {
			s.Queries[len(s.Queries)-1].Height = 1
		}},
		{"a resumed stream skips an event", "streams", "is now", func(s sample) {
			s.ledger().Live.Outcomes.Events = slices.Delete(s.ledger().Live.Outcomes.Events, 5, 6)
		}},
		{"a resumed stream repeats its last event", "streams", "now have", func(s sample) {
			events := &s.ledger().Live.Verdicts.Events
			*events = append(*events, (*events)[len(*events)-1])
		}},
		{"block time falls", "block time", "falls", func(s sample) { s.ledger().Final.Outcomes.Blocks[5].Time = 0 }},
		{"a verdict has no vote", "workers", "the votes were", func(s sample) { s.Votes = nil }},
		{"a void vote decides", "workers", "the votes were", func(s sample) {
			for i := range s.Votes {
				s.Votes[i].Round = 0
			}
			s.Offers = nil
		}},
		{"a stock is oversold", "workers", "oversold", func(s sample) { s.sale(escrow.Take).Order.Amount = 1 << 40 }},
		{"a vote counts on a call that did not run", "workers", "counted on", func(s sample) {
			find(s, s.ledger().Final.Sales.Events,
				func(e *history.Event) bool { return e.Executed() }).Result = "1 in round 1"
		}},
		{"a shift takes the floor unaware of a decision", "workers", "after another decided", func(s sample) {
			for i := range s.Votes {
				s.Votes[i].Height = 1
			}
		}},
		{"a worker stops for good", "workers", "no vote of the shop", func(s sample) {
			sales := &s.ledger().Live.Sales
			for last, n := sales.Blocks[len(sales.Blocks)-1], 0; n < 25; n++ {
				last.Height, last.Heard = last.Height+1, last.Heard+time.Second
				stalled := history.Event{
					Place: history.Place{Height: last.Height}, End: history.End{Reason: ferryv1.Reason_REASON_STALLED},
				}
				sales.Blocks, sales.Events = append(sales.Blocks, last), append(sales.Events, stalled)
			}
		}},
		{"a worker commits a decision twice", "streams", "worker's store", func(s sample) {
			events := &s.ledger().Stores[1].Events
			*events = slices.Insert(*events, 3, (*events)[3])
		}},
		{"a call is passed over until it stalls", "workers", "out of order", func(s sample) {
			e := find(s, s.ledger().Final.Verdicts.Events, func(e *history.Event) bool {
				return e.Reason == ferryv1.Reason_REASON_STALLED && e.Pair.Lane == 98
			})
			next := find(s, s.Offers, func(o *history.Offer) bool {
				return o.Pair == e.Pair && o.Index == e.Index+1 && o.Height < e.Height
			})
			next.Follows = e.Index - 1
		}},
		{"a relay reads a call", "P7", "a relay read", func(s sample) { s.Taps[0].Leak = "plain" }},
		{"a key is forgotten early", "R7", "into the window", func(s sample) {
			s.Forgotten[0].Time -= history.KeyWindowMs
		}},
		{"an own key is forgotten", "R7", "kept for good", func(s sample) {
			a := s.refusal(ferryv1.Cause_CAUSE_CONFLICT)
			a.Key, a.Fate, a.Cause = "own", ferryv1.Fate_FATE_UNKNOWN, ferryv1.Cause_CAUSE_FORGOTTEN
		}},
		{"a forgotten key's call is not found", "R7", "to have nothing", func(s sample) {
			find(s, s.Readings, func(r *history.Reading) bool {
				return dated(r.Key) && r.Stage == settled
			}).Stage = ferryv1.Stage_STAGE_FORGOTTEN
		}},
		{"the client calls a saved call refused", "client", "never would be", func(s sample) {
			s.errand(ferryv1.Fate_FATE_SAVED).Fate = ferryv1.Fate_FATE_REFUSED
		}},
		{"the client gives up at backpressure", "client", "could have saved", func(s sample) {
			s.errand(ferryv1.Fate_FATE_REFUSED).Cause = ferryv1.Cause_CAUSE_BACKPRESSURE
		}},
		{"the client gives another index", "P1", "its caller heard", func(s sample) {
			s.errand(ferryv1.Fate_FATE_SAVED).Index++
		}},
		{"the client skips an outcome", "streams", "through the client", func(s sample) {
			s.ledger().Followed.Events = s.ledger().Followed.Events[1:]
		}},
		{"a listing misses a call", "listings", "its source lists", func(s sample) {
			s.ledger().Sent = s.ledger().Sent[1:]
		}},
		{"a listing repeats a call", "listings", "listed twice", func(s sample) {
			s.ledger().Sent[1] = s.ledger().Sent[0]
		}},
		{"the two ends list other reasons", "listings", "its destination lists", func(s sample) {
			s.ledger().Received[0].Reason++
		}},
		{"a contract refuses a call past its deadline", "R3", "its destination decided", func(s sample) {
			find(s, s.ledger().Received, func(e *history.Event) bool {
				return e.Reason == refused
			}).Time += time.Hour.Milliseconds()
		}},
		{"an offer is repeated", "workers", "out of order", func(s sample) { s.Offers[0].Follows = s.Offers[0].Index }},
		{"a decided call is offered", "workers", "was decided", func(s sample) { s.Offers[0].Height = 1 << 40 }},
		{"a ledger halts for longer than any fault", "recovery", "no fault explains", func(s sample) {
			blocks := s.ledger().Live.Outcomes.Blocks
			s.MaxSilence, blocks[0].Heard = 20*time.Second, blocks[1].Heard-21*time.Second
		}},
		{"a proof does not verify", "proofs", "the proof of", func(s sample) { s.Proofs[0].Verified = false }},
		{"a proof is of another call", "proofs", "the proof of", func(s sample) { s.Proofs[0].Stated.Index++ }},
		{"a token acts out of its scope", "tokens", "got accepted", func(s sample) {
			find(s, s.Probes, func(p *history.Probe) bool { return p.Promise == "tokens" }).Got = "accepted"
		}},
	} {
		t.Run(c.promise+" "+c.name, func(t *testing.T) {
			t.Parallel()
			s := load(t)
			c.spoil(s)
			report := Judge(s.History)
			if report.Err() == nil || !strings.Contains(strings.Join(report.Violations[c.promise], "\n"), c.phrase) {
				t.Errorf("no breach of %s says %q:\n%v", c.promise, c.phrase, report)
			}
		})
	}
}
