package record_test

import (
	"sync"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

func lane(number uint8) contract.Pair {
	return contract.Pair{
		From: contract.Address{Ledger: "port", Service: "gate"}, To: contract.Address{Ledger: "bank", Service: "pay"},
		Lane: number,
	}
}

func TestConcurrentCallsSurviveSaveAndLoad(t *testing.T) {
	const senders, each = 4, 20_000
	r := record.New([]contract.Pair{lane(0)})
	client := r.AddClient(3)
	var group sync.WaitGroup
	for range senders {
		group.Go(func() {
			for i := range each {
				id := client.Add(record.Call{TimeoutMs: 5})
				client.Saved(id, uint64(id.Number())+1)
				if i > 0 {
					client.Heard(id, record.Outcome{Index: uint64(id.Number()) + 1, HeardUs: 9})
				}
			}
		})
	}
	group.Wait()
	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	loaded, err := record.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []*record.Client{client, loaded.Clients[0]} {
		if c.Len() != senders*each || c.Open() != senders {
			t.Fatalf("%d calls, %d open", c.Len(), c.Open())
		}
	}
	for id, call := range loaded.Clients[0].All() {
		if original, _ := client.Get(id); *call != original || call.Index != id.Number()+1 || call.Marks != 0 {
			t.Fatalf("call %x is %+v, and was %+v", id, *call, original)
		}
	}
}

func TestClientIgnoresOtherCalls(t *testing.T) {
	client := record.New([]contract.Pair{lane(0)}).AddClient(3)
	id := client.Add(record.Call{})
	for _, other := range []app.ID{id.FollowOn(), id + 1, app.NewID(4, 0)} {
		if client.Heard(other, record.Outcome{Index: 1, HeardUs: 1}) || client.Open() != 1 {
			t.Errorf("%x was taken for %x", other, id)
		}
	}
}

func TestTrails(t *testing.T) {
	r := record.New([]contract.Pair{lane(0)})
	client := r.AddClient(1)
	first, second := client.Add(record.Call{}), client.Add(record.Call{})
	client.Add(record.Call{})
	r.Ledgers = []*record.Ledger{
		{
			Name: "bank", Verdicts: []record.Verdict{
				{Index: 1, Height: 1}, {Index: 2, Height: 7, Reason: contract.Expired},
			},
		},
		{Name: "port", Outcomes: []record.Verdict{{Index: 1, Height: 2}, {Index: 2, Height: 9}}, Runs: []record.Run{
			{Kind: app.Sent, ID: app.NewID(99, 0), Index: 1, Height: 1},
			{Kind: app.Sent, ID: second, Index: 2, Height: 4},
			{Kind: app.Sent, ID: first, Index: 3, Height: 5},
		}},
	}
	want := [3]record.Trail{
		{Index: 3, Saved: 5}, {Index: 2, Saved: 4, Decided: 7, Settled: 9, Reason: contract.Expired}, {},
	}
	if got := [3]record.Trail(r.Trails()[0]); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}
