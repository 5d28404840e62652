package broker_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/route"
)

func TestOnlyAReceiptOfThisHistoryForAnOpenCallIsAnEarlyVerdictR15(t *testing.T) {
	f, pair := newFixture(t, brokertest.Terms()), &ferryv1.Pair{From: "a/app", To: "b/app"}
	calls := f.calls(0, "ok")
	f.a.Do(calls...)
	head, _, _ := f.a.View().Outgoing("b")
	forked, ahead := head, head
	forked.Link[0]++
	ahead.Segment++
	for ack, want := range map[route.Cursor]bool{head: true, forked: false, ahead: false} {
		f.equal(f.a.View().SharesHistory(&route.Seal{Source: "b", Ack: ack}), want)
	}
	key, awaits := f.a.View().AwaitsReceipt(pair, 1)
	f.equal(key, calls[0].Key)
	f.equal(awaits, true)
	_, awaits = f.a.View().AwaitsReceipt(pair, 2)
	f.equal(awaits, false)
	f.b.Receive(f.a)
	f.a.Receive(f.b)
	_, awaits = f.a.View().AwaitsReceipt(pair, 1)
	f.equal(awaits, false)
}
