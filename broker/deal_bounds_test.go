package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
)

// One leg keeps asking about a deal whose source is away, and never hears the other's answers.
func TestD2WordsThatAreNotAckedAreBounded(t *testing.T) {
	terms := brokertest.Terms()
	terms.PayloadBytes, terms.PairBytes, terms.RouteBytes = 1024, 2048, 4096
	f := newDealing(t, terms, 2)
	deaf, leg := f.legs[0], f.legs[1]
	f.source.Do(f.deal("x", "x"))
	deaf.Receive(f.source)
	leg.Receive(f.source)
	sealedAfter := func(questions int) (bytes int) {
		for range questions {
			f.wait(24 * time.Hour)
			deaf.Step()
			leg.Receive(deaf)
		}
		for _, delivery := range leg.Pending(deaf) {
			bytes += len(delivery)
		}
		return bytes
	}
	few, most := sealedAfter(10), sealedAfter(200)
	f.equal(few < most, true)
	f.equal(sealedAfter(200), most)
}
