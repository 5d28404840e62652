package host_test

import (
	"context"
	"errors"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// besideSurvivor returns a ledger whose peer shows a settlement, of which no other member knows.
func besideSurvivor(t *testing.T) *fixture {
	f := newFixture(t)
	f.Configure = func(config *host.Config) {
		config.Sightings.AskForDismissal = func(_ context.Context, _ *registry.Registry, of string, heard func(bool)) {
			heard(of == peerName)
		}
	}
	f.Stop()
	f.Start()
	return f
}

// Promise 3: a sibling took the delivery before their machines were suspended, and the source has refunded it since.
func TestNoBlockTakesAWaitingDeliveryOfASourceThatHasSettled(t *testing.T) {
	f := besideSurvivor(t)
	f.peer.Age = time.Minute
	f.Host.Offer(f.peer.Call("echo", "refunded"), "")
	var wrong error
	f.Host.Fill(func(tx *txn.Tx) host.Fate {
		if tx.Delivery != nil {
			wrong = errors.New("it is proposed")
		}
		return host.Taken
	})
	openbug.Shows(t, "A ledger that has been settled with runs the calls that its nodes already held", wrong)
}

// Promise 3: the source has refunded the call that its relay has held on to.
func TestAnOldDeliveryWaitsForWordOfASettlementFromItsSource(t *testing.T) {
	f := besideSurvivor(t)
	stream := f.watch(f.relay)
	deliver := func(key string, want ledgerv1.Admission) {
		t.Helper()
		_, answers := f.exchange(stream, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", key)}})
		if len(answers) != 1 || answers[0].GetAdmission() != want || answers[0].GetPending() != 1 {
			t.Fatalf("the %s delivery got %v", key, answers)
		}
	}
	deliver("new", ledgerv1.Admission_ADMISSION_ACCEPTED)
	f.peer.Age = time.Minute
	deliver("old", ledgerv1.Admission_ADMISSION_FULL)
}
