package sim

import (
	"context"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func TestANodeSignsNoBlockWhileItJudgesADismissal(t *testing.T) {
	f, asked := newFixture(t), make(chan func(bool))
	f.Sightings.AskForDismissal = func(_ context.Context, _ *registry.Registry, heard func(bool)) {
		select {
		case asked <- heard:
		case <-t.Context().Done():
		}
	}
	f.Sightings.AskSource = func(context.Context, *registry.Registry, string, route.TrustRoot, func(bool), func()) {}
	s := f.serve()
	height := func() uint64 {
		info, err := s.Info(t.Context(), &ledgerv1.InfoRequest{})
		must(t, err)
		return info.GetHeight()
	}
	_, _, err := s.Transact(t.Context(), send("first"))
	must(t, err)
	judge := <-asked
	judge(true)
	last := height() + 1 // That one may have been signed already.
	if time.Sleep(20 * f.Schedule.Interval); height() > last {
		t.Error("it makes blocks")
	}
	judge(false)
	s.follow(t, last+1, func(*ledgerv1.Block) bool { return true })
}
