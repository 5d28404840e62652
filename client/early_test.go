package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// A diary is a worker that accepts each call with its payload, and writes down what befalls it.
type diary struct {
	*testnet.Net
	port  *client.Client
	mu    sync.Mutex
	lines []string
}

func startDiary(t *testing.T, worker client.Worker, adjust ...func(*netfile.LedgerPlan)) *diary {
	t.Parallel()
	d := new(diary)
	d.Net, d.port = start(t, adjust...)
	worker.Vote = func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
		for _, offer := range run.Offers {
			d.write(map[bool]string{true: "early %s", false: "offer %s"}[run.Early], offer.Payload)
			release := func() { d.write("release %s", offer.Payload) }
			votes = append(votes, client.Vote{Result: offer.Payload, Release: release})
		}
		return votes, nil
	}
	serve(t, d.Net, worker)
	d.ends(d.send("first"), "first")
	return d
}

func (d *diary) write(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lines = append(d.lines, fmt.Sprintf(format, args...))
}

func (d *diary) has(line string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.lines, line)
}

func (d *diary) await(line string) {
	d.Helper()
	d.Until("the worker has had "+line, func() bool { return d.has(line) })
}

func (d *diary) send(payload string) client.Saved {
	d.Helper()
	saved, err := d.port.Send(d.Ctx, client.Call{From: "desk", To: "bank/clerk", Payload: []byte(payload)})
	d.Must(err)
	return saved
}

func (d *diary) ends(saved client.Saved, result string) {
	d.Helper()
	status, err := d.port.Await(d.Ctx, "desk", saved)
	if d.Must(err); status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED || string(status.Result) != result {
		d.Fatalf("the call ended as %v, want the result %q", status, result)
	}
}

func (d *diary) halt(halted bool) {
	_, err := d.Control("bank").Halt(d.Ctx, &simv1.HaltRequest{Halted: halted})
	d.Must(err)
}

func TestACallIsOfferedBeforeAnyBlockHasItW7(t *testing.T) {
	for name, worker := range map[string]client.Worker{"lone": {}, "shared": {Shared: true, Early: true}} {
		t.Run(name, func(t *testing.T) {
			d := startDiary(t, worker)
			d.halt(true)
			saved := d.send("wheat")
			d.await("early wheat")
			d.halt(false)
			if d.ends(saved, "wheat"); d.has("offer wheat") {
				t.Errorf("the call was offered twice")
			}
		})
	}
}

func TestASharedCopyThatDoesNotAskIsNotOfferedEarlyW7(t *testing.T) {
	d := startDiary(t, client.Worker{Shared: true}, underRules(7))
	for i := range 20 {
		payload := fmt.Sprint("wheat ", i)
		if d.ends(d.send(payload), payload); !d.has("offer " + payload) {
			t.Fatalf("%s was offered early", payload)
		}
	}
}

func TestAnEarlyOfferIsVoidedIfItsCallNeverArrivesW7(t *testing.T) {
	d := startDiary(t, client.Worker{})
	d.Disown("port", "bank", func() { d.send("chaff"); d.await("early chaff") })
	d.await("release chaff")
	d.port = d.Client("port")
	saved := d.send("wheat")
	d.Start("relay-0")
	d.ends(saved, "wheat")
}

func TestAVoteOnAnEarlyOfferDoesNotDecideAnotherCallW7(t *testing.T) {
	// Slow blocks leave the offer the time for the other call to arrive.
	d := startDiary(t, client.Worker{}, func(l *netfile.LedgerPlan) {
		if l.Name == "bank" {
			l.BlockMS = 1000
		}
	})
	d.Disown("port", "bank", func() { d.send("chaff"); d.await("early chaff") })
	d.port = d.Client("port")
	saved := d.send("wheat")
	d.Start("relay-0")
	d.ends(saved, "wheat")
	d.await("release chaff")
}

func TestAnEarlyOfferIsVoidedWhenItsGatewayFailsW7(t *testing.T) {
	d := startDiary(t, client.Worker{})
	d.halt(true)
	saved := d.send("wheat")
	d.await("early wheat")
	d.Stop("bank.gateway0", "bank.gateway1")
	d.await("release wheat")
	d.halt(false)
	d.Start()
	d.ends(saved, "wheat")
}
