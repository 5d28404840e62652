package tally_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/tally"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// uncounted counts a verdict, and is an error unless that begins a streak of rollbacks.
func uncounted(counted *tally.Tally, verdict event.Verdict) error {
	add(counted, time.Minute, &ledgerv1.Block{Verdicts: verdict.AppendTo(nil)})
	for _, flow := range counted.Recent(start.Add(time.Minute)).Flows {
		if flow.Peer == verdict.Peer && flow.Streak == 1 {
			return nil
		}
	}
	return fmt.Errorf("%s has no streak after a call that ended as %v", verdict.Peer, verdict.Reason)
}

func TestNamesThatOnePeerMakesUpHideNoRollbacksOfAnother(t *testing.T) {
	counted, flood := tally.New(start), new(ledgerv1.Block)
	equal(t, uncounted(counted, event.Verdict{Place: place("bank", "desk", 1), Reason: contract.Refused}), nil)
	for i := range 17_000 {
		verdict := event.Verdict{Place: place("rogue", fmt.Sprint("made-up-", i), 1), Reason: contract.UnknownService}
		flood.Verdicts = verdict.AppendTo(flood.Verdicts)
	}
	add(counted, time.Minute, flood)
	equal(t, uncounted(counted, event.Verdict{Place: place("port", "desk", 1), Reason: contract.Refused}), nil)
	equal(t, uncounted(counted, event.Verdict{Place: place("dock", "gone", 1), Reason: contract.UnknownService}), nil)
	equal(t, streaks(counted, time.Minute)["rogue/*"], 17_000-16)
}

func streaks(counted *tally.Tally, after time.Duration) map[string]uint64 {
	all := map[string]uint64{}
	for _, flow := range counted.Recent(start.Add(after)).Flows {
		all[flow.Peer+"/"+flow.Callee] = flow.Streak
	}
	return all
}

func TestADealCountsOnEachLegsRouteAndBlamesOnlyTheLegsThatEndedIt(t *testing.T) {
	legs := route.Manifest{Source: contract.Address{Ledger: "port", Service: "pay"}}
	for _, peer := range []string{"bank", "customs"} {
		legs.Legs = append(legs.Legs, route.LegEntry{To: contract.Address{Ledger: peer, Service: "vault"}, Index: 1})
	}
	for _, c := range []struct {
		reason               contract.Reason
		prepared, rolledBack route.LegSet
		want                 string
	}{
		{contract.Executed, 0b11, 0, "map[bank/vault:0 customs/vault:0]"},
		{contract.Refused, 0, 0b10, "map[bank/vault:0 customs/vault:1]"},
		{contract.Expired, 0b10, 0, "map[bank/vault:1 customs/vault:0]"},
		{contract.Cancelled, 0, 0, "map[bank/vault:0 customs/vault:0]"},
	} {
		counted := tally.New(start)
		deal := event.Outcome{
			Place: place("bank", "vault", 1), Reason: c.reason,
			Deal: &event.Deal{Manifest: legs, Prepared: c.prepared, RolledBack: c.rolledBack},
		}
		add(counted, 0, &ledgerv1.Block{Outcomes: deal.AppendTo(nil)})
		equal(t, streaks(counted, 0), c.want)
		equal(t, len(counted.Metrics("port")), 6) // Each peer and the service have a count and a histogram.
	}
}

func TestADeferredLegKeepsItsOwnReasonUnlessItsDealWasCalledOff(t *testing.T) {
	for reason, want := range map[contract.Reason]contract.Reason{
		contract.Refused: contract.Refused, contract.Expired: contract.Expired,
		contract.Cancelled: contract.Cancelled, contract.Failed: contract.Cancelled,
	} {
		counted := tally.New(start)
		leg := event.Verdict{Place: place("bank", "desk", 1), Reason: reason, WasPending: true, Deal: make([]byte, 32)}
		add(counted, 0, &ledgerv1.Block{Verdicts: leg.AppendTo(nil)})
		equal(t, counted.Recent(start).Routes[0].Hour.Reasons[want], 1)
	}
}

func TestCallsThatAWorkerLeavesUnvotedAddUpHoweverSparseTheyAre(t *testing.T) {
	counted := tally.New(start)
	for i, reason := range []contract.Reason{contract.Expired, contract.Stalled, contract.Expired, contract.Refused} {
		call, at := place("port", "desk", uint64(i+1)), time.Duration(i)*time.Hour
		equal(t, len(streaks(counted, at)), 0)
		add(counted, at, &ledgerv1.Block{Offers: (&event.Offer{Place: call, Last: call.Index}).AppendTo(nil)})
		add(counted, at, &ledgerv1.Block{Verdicts: (&event.Verdict{Place: call, Reason: reason}).AppendTo(nil)})
		equal(t, counted.Recent(start.Add(at)).Flows[0].Unvoted, (i+1)%4)
	}
}

func TestALongTextIsCutBetweenCharacters(t *testing.T) {
	counted := tally.New(start)
	text := []byte(strings.Repeat("货", 70))
	refusal := event.Verdict{Place: place("port", "desk", 1), Reason: contract.Refused, Result: text}
	add(counted, 0, &ledgerv1.Block{Verdicts: refusal.AppendTo(nil)})
	equal(t, string(counted.Recent(start).Flows[0].Text), strings.Repeat("货", 66)+"…")
}

func TestANodeThatCatchesUpCountsNoOldCallsAsNew(t *testing.T) {
	counted := tally.New(start)
	old := &ledgerv1.Block{TimeUnixMs: start.UnixMilli(), Outcomes: outcomes(9000, contract.Expired)}
	counted.Add(old, start.Add(20*time.Minute), nil)
	equal(t, len(counted.Metrics("port")), 0)
	equal(t, counted.Recent(start.Add(20*time.Minute)).CoveredMs, 300_000)
}
