package tally_test

import (
	"fmt"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/tally"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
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
	openbug.Shows(t, "A peer that invents services can hide other peers' rollbacks from doctor",
		uncounted(counted, event.Verdict{Place: place("port", "desk", 1), Reason: contract.Refused}))
}
