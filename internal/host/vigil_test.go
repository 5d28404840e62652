package host_test

import (
	"context"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/wire/registry"
)

// Promise 3: the source has refunded the call that its relay has held on to, and no other member knows of that.
func TestAnOldDeliveryWaitsForWordOfASettlementFromItsSource(t *testing.T) {
	f := newFixture(t)
	f.Configure = func(config *host.Config) {
		config.Sightings.AskForDismissal = func(_ context.Context, _ *registry.Registry, of string, heard func(bool)) {
			heard(of == peerName)
		}
	}
	f.Stop()
	f.Start()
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
