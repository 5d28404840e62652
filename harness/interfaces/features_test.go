package interfaces_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/wire/proof"
)

func same(got []byte, err error, want []byte) error {
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("the result has %d bytes, and is not the %d that were sent", len(got), len(want))
	}
	return err
}

// payloads differ from each other, and are made before the clock starts.
func payloads(s size) func(i int) []byte {
	pool := text(s.bytes + s.calls)
	return func(i int) []byte { return pool[i : i+s.bytes] }
}

// BenchmarkWrites makes calls, deals of two legs and long calls, and waits for each outcome.
func BenchmarkWrites(b *testing.B) {
	d := start(b)
	d.deferAndComplete()
	ways := d.ways()
	for _, s := range sizes {
		payload := payloads(s)
		for _, w := range ways {
			each := func(feature string, callers, count int, step func(i int) error) {
				name := path.Join(feature, s.name, w.name)
				d.time(b, name, count, func() error { return share(callers, count, step) })
			}
			call := func(i int) error {
				got, err := w.call(client.Call{From: "echo", To: "bank/echo", Key: d.key(), Payload: payload(i)})
				return same(got, err, payload(i))
			}
			each("lone", 1, 10, call)
			each("calls", s.callers, s.calls, call)
			each("deals", s.callers/2, s.calls/8, func(i int) error {
				first, second := payload(i)[:s.bytes/2], payload(i)[s.bytes/2:]
				legs := []client.Leg{{To: "bank/legs", Payload: first}, {To: "customs/legs", Payload: second}}
				_, err := w.call(client.Call{From: "echo", Key: d.key(), Legs: legs})
				return err
			})
			each("long", s.callers, s.calls/4, func(i int) error {
				long := client.Call{From: "echo", To: "bank/desk", Key: d.key(), Payload: payload(i), Long: true}
				got, err := w.call(long)
				return same(got, err, []byte("done"))
			})
		}
	}
}

// deferAndComplete serves bank/desk, which completes each call as soon as it is pending.
func (d *bed) deferAndComplete() {
	bank := d.Client("bank")
	worker := client.Worker{
		Service: "desk",
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			votes := make([]client.Vote, len(run.Offers))
			for i := range votes {
				votes[i].Defer = true
			}
			return votes, nil
		},
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			for _, decision := range decisions {
				if decision.Verdict == ferryv1.Verdict_VERDICT_PENDING {
					req := &ferryv1.CompleteRequest{Pair: decision.Pair, Index: decision.Index, Text: "done"}
					go func() { _, _ = bank.Complete(d.Ctx, req) }()
				}
			}
			return nil
		},
	}
	// If the worker or a completion fails, so do the calls.
	go func() { _ = bank.Work(d.Ctx, worker) }()
}

// rareCalls go to customs, spread among those to bank.
const rareCalls = 8

// fillTime is enough for a span and a half, so that some of each history is read from the archive's format.
const fillTime = 10 * time.Second

// fill makes a history in which call i has the key i. The rate is even, since reads cost more in larger blocks.
func (d *bed) fill(s size) {
	port, payload, began := d.Client("port"), payloads(s), time.Now()
	d.Must(share(s.callers, s.calls, func(i int) error {
		to := "bank/echo"
		if i%(s.calls/rareCalls) == 0 {
			to = "customs/echo"
		}
		time.Sleep(time.Until(began.Add(fillTime * time.Duration(i) / time.Duration(s.calls))))
		_, err := port.Call(d.Ctx, client.Call{From: "echo", To: to, Key: fmt.Sprint(i), Payload: payload(i)})
		return err
	}))
}

var histories = []size{{"small", 100, 8192, 80_000}, {"large", 200_000, 64, 400}}

// BenchmarkReads looks up, streams, lists and proves the calls of a history, and then restores its ledger.
func BenchmarkReads(b *testing.B) {
	for _, s := range histories {
		b.Run(s.name, func(b *testing.B) {
			d := start(b)
			d.fill(s)
			time.Sleep(time.Second) // The archive's upkeep is not what is timed.
			for _, w := range d.ways() {
				d.read(b, s, w)
			}
			d.restore(b, s)
		})
	}
}

func (d *bed) read(b *testing.B, s size, w way) {
	each := func(feature string, callers, count int, step func(key string) error) {
		d.time(b, path.Join(feature, w.name), count, func() error {
			return share(callers, count, func(i int) error { return step(fmt.Sprint(i * 7919 % s.calls)) })
		})
	}
	each("lookup", 16, 256, func(key string) error {
		result, err := w.lookUp(key)
		if err == nil && len(result) != s.bytes {
			err = fmt.Errorf("call %s has a result of %d bytes", key, len(result))
		}
		return err
	})
	each("proof", 8, 128, func(key string) error {
		file, err := w.prove(key)
		if err == nil {
			err = json.Unmarshal(file, new(proof.Proof))
		}
		return err
	})
	d.time(b, path.Join("outcomes", w.name), s.calls, func() error {
		left := s.calls
		return w.outcomes(func(_ string, result []byte) bool {
			if len(result) == s.bytes {
				left--
			}
			return left > 0
		})
	})
	list := func(peer string, want int) error {
		req, got := &ferryv1.ListCallsRequest{Service: "echo", Peer: peer}, 0
		for more := true; more; {
			page, err := w.list(req)
			if err != nil {
				return err
			}
			got, req.Cursor, more = got+len(page.Calls), page.Next, page.Next != nil
		}
		if got != want {
			return fmt.Errorf("the listing of %s has %d calls, and not %d", cmp.Or(peer, "all peers"), got, want)
		}
		return nil
	}
	d.time(b, path.Join("list", w.name), s.calls, func() error { return list("", s.calls+1) })
	each("list-rare", 1, 8, func(string) error { return list("customs", rareCalls) })
}

// restore destroys port's disks, and times the command that brings them back from the archive.
func (d *bed) restore(b *testing.B, s size) {
	b.Run("restore", func(b *testing.B) {
		for _, node := range d.Network.Ledger("port").Nodes {
			d.Process(node.Name).Kill()
		}
		for b.Loop() {
			b.StopTimer()
			for _, node := range d.Network.Ledger("port").Nodes {
				d.Must(os.RemoveAll(d.Layout.NodeData(node.Name)))
			}
			b.StartTimer()
			d.OK("restore", "port")
		}
		b.ReportMetric(float64(b.N*s.calls)/b.Elapsed().Seconds(), "ops/s")
	})
}
