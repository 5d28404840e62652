package outbox

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/wire/registry"
)

func TestPromptsSpreadUntilARelaySweeps_R16(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Prompter
		boxes := make([]*Box, 5)
		for i := range boxes {
			boxes[i] = New()
			defer p.Join(registry.Key{byte(i)}, boxes[i])()
		}
		after := func(wait time.Duration, want ...int) {
			t.Helper()
			time.Sleep(wait)
			synctest.Wait()
			var got []int
			for i, box := range boxes {
				if response, _ := box.Next(); response.GetSweep() {
					got = append(got, i)
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("relays %v were prompted, want %v", got, want)
			}
		}
		for range 5 {
			after(time.Second)
			p.Surveyed(registry.Key{3}, 2, 1)
		}
		after(time.Second)
		p.Surveyed(registry.Key{'a', 'd', 'm', 'i', 'n'}, 2, 1)
		after(sweepSilence-time.Second, 3)
		after(waveInterval, 0, 1)
		after(waveInterval, 2, 4)
		after(sweepSilence, 3)
		p.Surveyed(registry.Key{4}, 2, 1)
		after(sweepSilence, 4)
	})
}

func TestOneOfSeveralNodesPromptsLaterUnlessARelayLeaves_R16(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, box := Prompter{Replicated: true}, New()
		defer p.Join(registry.Key{1}, box)()
		leave := p.Join(registry.Key{2}, New())
		promptedAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			synctest.Wait()
			response, _ := box.Next()
			return response.GetSweep()
		}
		p.Surveyed(registry.Key{1}, 2, 1)
		if promptedAfter(replicatedSilence-1) || !promptedAfter(1) {
			t.Error("the first prompt is not at the end of the longer silence")
		}
		p.Surveyed(registry.Key{1}, 2, 1)
		leave()
		if !promptedAfter(sweepSilence) {
			t.Error("no prompt follows the loss of a relay")
		}
	})
}

func TestARelayThatOnlySurveysKeepsNoOtherFromBeingPrompted_R16(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Prompter
		honest := New()
		defer p.Join(registry.Key{1}, New())()
		defer p.Join(registry.Key{2}, honest)()
		for range 30 {
			p.Surveyed(registry.Key{1}, 2, 300)
			time.Sleep(100 * time.Millisecond)
		}
		if response, _ := honest.Next(); !response.GetSweep() {
			t.Error("the other relay has not been prompted in 3 s")
		}
	})
}
