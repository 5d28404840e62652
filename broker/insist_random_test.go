package broker_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// a's handlers insist on calls to b, which is suspended and cut off at random.
func TestR6HandlersThatInsistNeverWaitAndEveryCallEnds(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			requests := make([]contract.Request, 1+random.IntN(4))
			for i := range requests {
				requests[i] = []contract.Request{noticeToB, longToB, dealWithB}[random.IntN(3)]
			}
			failing := map[string]unsent{}
			f := insistingWith(t, smallWindows(), failing, requests)
			var made *broker.Block
			f.a.Begun, f.a.PartOf = func(b *broker.Block) { made = b }, random.IntN(2)
			round := func(among ...*brokertest.Ledger) {
				f.rounds(1, among...)
				f.equal(made.Audit(f.a.State), nil)
				for call, u := range failing {
					if !u.Long && u.Legs == nil || !strings.HasSuffix(u.err.Error(), "window_full") {
						t.Fatalf("the handler of %s waits: %v", call, u.err)
					}
				}
				waiting := f.a.Blocks[len(f.a.Blocks)-1].Stats.Held + f.a.View().Routes()[1].Overdue
				f.equal(waiting <= uint64(len(failing)), true)
			}
			among := f.all
			for range 80 {
				op := f.calls(uint8(random.IntN(2)), "")[0]
				switch op.Long = random.IntN(2) == 0; random.IntN(8) {
				case 0:
					f.setSuspended(f.a, "b", random.IntN(2) == 0)
				case 1:
					among = [][]*brokertest.Ledger{f.all, f.without(f.b)}[random.IntN(2)]
				case 2:
					f.wait(20 * time.Minute)
				case 3:
					op.SetLegs([]contract.Leg{{To: appOf("a")}, {To: txn.AddressOf("b/echo")}})
					f.c.Do(op)
				case 4:
					op.Peer = appOf("a")
					f.c.Do(op)
				default:
					op.Peer = appOf("c")
					f.a.Do(op)
				}
				round(among...)
			}
			// One that waits for a long place does so only while its window moves.
			for range 30 {
				round(f.without(f.b)...)
			}
			f.equal(failing, map[string]unsent{})
			f.setSuspended(f.a, "b", false)
			for i := range 160 {
				if round(f.all...); i%4 == 0 {
					f.wait(2 * time.Hour)
				}
			}
			f.tidy(f.all...)
			for _, r := range f.a.View().Routes() {
				f.equal(r.Settled, r.Saved)
			}
		})
	}
}
