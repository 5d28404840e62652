package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
)

func TestAQuietPairsCallAndItsAckWriteNoRecordsOfTheirOwn(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	wrote := func(block brokertest.Block, tag byte) (count int) {
		for _, key := range block.Written {
			if key[0] == tag {
				count++
			}
		}
		return count
	}
	const call, pair = 'c', 'p'
	f.equal(wrote(f.a.Step(f.a.Sign("gateway", f.calls(0, "ok", "ok", "ok")...)), call), 1)
	f.b.Receive(f.a)
	f.equal(wrote(f.a.Receive(f.b), call), 1)
	f.equal(f.pair(f.b, 0).Window.Calls, uint64(3))
	f.a.Do(f.calls(1, "ok")...)
	f.equal(wrote(f.b.Receive(f.a), pair), 1)
	f.equal(f.pair(f.b, 0).Window.Calls, uint64(0))
}
