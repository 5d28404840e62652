package host_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/wire/route"
)

func TestR28TheAllowanceBindsAPeerThatIgnoresItsOffer(t *testing.T) {
	const blockBytes, size = 64 << 10, 60 << 10
	const allowed = 128 * blockBytes / size
	f := newFixture(t)
	f.Stop()
	f.Configure = func(config *host.Config) { config.BlockBytes = blockBytes }
	f.Start()
	// The service's worker is absent.
	call := route.Message{
		Kind: route.Call, Pair: route.Pair{From: "echo", To: "worker"}, Body: make([]byte, size),
		DeadlineMs: time.Now().Add(time.Hour).UnixMilli(),
	}
	for len(f.Host.Pending()) == 0 && call.Index < 2*allowed {
		call.Index++
		f.Host.Offer(f.peer.Forge(call.AppendTo(nil)), "")
		f.Step()
	}
	if call.Index < allowed*15/16 || call.Index > allowed+1 {
		t.Errorf("inboxes that allow %d such calls took %d", allowed, call.Index-1)
	}
}
