package host

import (
	"bytes"
	"testing"
	"time"

	"tidewater.example/ferry/internal/broker"
	"tidewater.example/ferry/internal/registry"
)

// R9
func TestLimitsFollowTheTimeThatHandlersTook(t *testing.T) {
	h := &handlers{share: 500 * time.Millisecond, services: map[string]*timing{}}
	services := []registry.Service{{Name: "echo", Contract: registry.Echo}, {Name: "one"}, {Name: "two"}}
	ran := func(height uint64, service string, runs int, each time.Duration) {
		h.run = broker.Run{Height: height, Service: service}
		for range runs {
			h.charge(each)
		}
	}
	expect := func(height uint64, why string, runs ...uint64) {
		t.Helper()
		if got, want := h.limits(services, height), broker.EncodeLimits(runs); !bytes.Equal(got, want) {
			t.Errorf("%s: the limits are %v, want %v", why, got, want)
		}
	}
	expect(0, "nothing has run", 0, trialRuns, trialRuns)
	ran(1, "one", 64, 10*time.Millisecond)
	ran(1, "two", 64, time.Microsecond)
	expect(1, "one is slow", 0, 50, 0)
	ran(2, "two", 64, 10*time.Millisecond-time.Microsecond)
	expect(2, "both are slow", 0, 25, 50)
	expect(9, "both have been idle", 0, 50, 100)
	for height := uint64(10); height < 20; height++ {
		ran(height, "one", 100, time.Microsecond)
	}
	expect(19, "one has become quick", 0, 0, 100)
}
