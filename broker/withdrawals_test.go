package broker_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR7AServiceListsEachOfItsOwnKeysThatWasBarredOnce(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	saved, others := f.calls(0, "ok")[0], onKey(txn.Withdraw, "another's")
	others.Service = "app2"
	f.a.Do(saved, onKey(txn.Withdraw, saved.Key), others, onKey(txn.Withdraw, txn.FenceKey(1)),
		onKey(txn.Withdraw, txn.NewDatedKey(f.a.Env.Time)))
	const keys = 5000
	for first := 0; first < keys; first += 100 {
		ops := []txn.Op{onKey(txn.Withdraw, "0")}
		for i := range 100 {
			ops = append(ops, onKey(txn.Withdraw, fmt.Sprint(first+i)))
		}
		f.a.Do(ops...)
	}
	view := f.a.View()
	first, next := view.Withdrawals("app", 0)
	rest, end := view.Withdrawals("app", next)
	f.equal(end, uint64(0))
	f.equal(len(first)+len(rest), keys)
	for i, status := range append(first, rest...) {
		f.equal(status.Key, fmt.Sprint(i))
		f.equal(status.WithdrawnHeight, view.LookupKey("app", status.Key).WithdrawnHeight)
	}
}
