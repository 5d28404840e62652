package broker_test

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// Reading the baton panics if its record does not decode, as the next block would.
func TestOnlyACrewKeepsLotsWhateverItsCopiesDoW5(t *testing.T) {
	f, random := newFixture(t, brokertest.Terms()), rand.New(rand.NewPCG(1, 1))
	f.a.Do(f.jobs(0, 2, 0)...)
	f.b.Receive(f.a)
	takenWhileKept := 0
	for range 500 {
		before, name := f.b.View().Baton("worker"), 1+random.Uint32N(3)
		op := crewOp([]txn.Kind{txn.Join, txn.Leave, txn.Keep, txn.Vote}[random.IntN(4)], name)
		switch op.Kind {
		case txn.Keep:
			op.Index = random.Uint64()
		case txn.Vote:
			f.a.Do(f.jobs(0, 1, 0)...)
			f.b.Receive(f.a)
			op = f.yeses(f.b.View().Baton("worker").Begin(name), 0, 0)[0]
		default:
		}
		f.b.Do(op)
		after := f.b.View().Baton("worker")
		if len(after.Crew) == 0 && after.Kept != 0 {
			t.Fatalf("after %+v, lots are kept with no crew", op)
		}
		if op.Kind == txn.Vote && before.Kept != 0 && len(after.Crew) == 0 {
			takenWhileKept++
		}
	}
	if takenWhileKept == 0 {
		t.Error("no lone copy took the baton from a crew that kept lots")
	}
}
