package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
)

// O10: the pair that was held first has lost its place at the front of the queue, and must still be listed.
func TestTheLongestHeldPairsAreListedWhenThereAreTooMany(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.stalling = true
	for lane := range uint8(12) {
		f.a.Do(f.calls(lane, "stall")...)
		f.roundTrip()
	}
	// Each block asks only the first few again, which then go to the back.
	f.b.Env.Steps = 20
	for range 5 {
		f.b.Step()
		held, total := f.b.View().Held("", 2)
		f.equal([]uint32{held[0].GetPair().GetLane(), held[1].GetPair().GetLane(), uint32(total)}, []uint32{0, 1, 12})
	}
}
