package documents_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
)

// startAmongRelays has six relays, and starts those that port or customs will put on duty.
func startAmongRelays(t *testing.T) (w *world, onDuty, reserves []string) {
	t.Parallel()
	ctx, cancel := context.WithCancel(context.Background())
	n := &testnet.Net{Operator: testnet.New(t), Ctx: ctx}
	t.Cleanup(cancel)
	t.Cleanup(n.LogOnFailure)
	n.OK(slices.Concat([]string{"init", "--relays", "6"}, testnet.Quick)...)
	n.Network = n.Operator.Network()
	var others []string
	for _, p := range n.Network.Processes() {
		if p.Role == netfile.RoleRelay {
			reserves = append(reserves, p.Name)
		} else {
			others = append(others, p.Name)
		}
	}
	roster := rank.NewRoster(reserves)
	onDuty = slices.Concat(roster.Order("port")[:decide.Watchers], roster.Order("customs")[:decide.Watchers])
	reserves = slices.DeleteFunc(slices.Clone(reserves), func(r string) bool { return slices.Contains(onDuty, r) })
	n.Start(append(others, onDuty...)...)
	time.AfterFunc(3*time.Minute, cancel)
	w = &world{n, n.Client("port"), n.Client("customs")}
	w.expectEnd(client.Call{From: "echo", To: "customs/echo"}, 0, "")
	return w, onDuty, reserves
}

func TestR16ASoundRelayIsSummonedForADocument(t *testing.T) {
	w, onDuty, reserves := startAmongRelays(t)
	w.Start(reserves...)
	// They go on carrying calls, and can open no connection for pieces.
	for _, name := range onDuty {
		w.Must(unix.Prlimit(w.Process(name).Pid(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: 3}, nil))
	}
	// While receipts come, no relay is summoned for calls.
	ctx, stop := context.WithCancel(w.Ctx)
	var calling sync.WaitGroup
	defer calling.Wait()
	defer stop()
	calling.Go(func() {
		for ctx.Err() == nil {
			_, _ = w.port.Call(ctx, client.Call{From: "echo", To: "customs/echo", Lane: 1})
		}
	})
	w.send("k", random(10))
}

// trickle stands at customs under a relay's key, and passes on a piece every so often.
func (w *world) trickle(relay string, every time.Duration) (pieces *atomic.Int64) {
	key, err := identity.LoadKey(w.Layout.ProcessKey(relay))
	w.Must(err)
	pieces, links := new(atomic.Int64), carriage.NewLinks(key)
	fetcher, lender := ledger.NodesOf(w.Network.Ledger("customs"))[0], ledger.NodesOf(w.Network.Ledger("port"))[0]
	ctx, stop := context.WithCancel(w.Ctx)
	var running sync.WaitGroup
	w.Cleanup(func() { stop(); running.Wait(); links.Close() })
	run := func(errand uint64, fetch *carriagev1.FetchRequest) {
		running.Go(func() {
			links.Supply(ctx, fetcher, errand, func(ctx context.Context, take carriage.Take) error {
				return links.Fetch(ctx, lender, fetch, func(piece []byte) error {
					if !wake.Sleep(ctx, every) {
						return ctx.Err()
					}
					pieces.Add(1)
					return take(piece)
				})
			})
		})
	}
	// With several streams it is the likeliest choice.
	for range 4 {
		running.Go(func() {
			for wake.Sleep(ctx, 100*time.Millisecond) {
				_ = links.Use(fetcher, func(s carriage.Service) error {
					return carriage.Stand(ctx, s, run, links.EndSupply(fetcher))
				})
			}
		})
	}
	return pieces
}

func TestARelayThatTricklesADocumentIsReplaced(t *testing.T) {
	const parts = 96
	w, onDuty, reserves := startAmongRelays(t)
	w.Stop("customs.gateway0")
	call := client.Call{
		From: "echo", To: "customs/echo", Key: "k", Attachments: w.upload(w.port, random(parts*mib)),
		Timeout: time.Hour,
	}
	_, err := w.port.Send(w.Ctx, call)
	w.Must(err)
	w.Eventually("trace k", "which is on its way")
	w.Stop(onDuty...)
	pieces := w.trickle(reserves[0], 500*time.Millisecond)
	w.Start("customs.gateway0")
	w.Until("the faulty relay has the document", func() bool { return pieces.Load() >= 3 })
	w.Start(onDuty[0])
	before := pieces.Load()
	if w.expectEnd(call, 0, ""); pieces.Load()-before > (parts-before)/2 {
		t.Errorf("the faulty relay kept %d of the last %d parts", pieces.Load()-before, parts-before)
	}
}

func TestManyMembersThatHangHoldUpNoOthersDocuments(t *testing.T) {
	t.Parallel()
	var banks []netfile.LedgerPlan
	for i := range 6 {
		banks = append(banks, testnet.Ledger(fmt.Sprint("bank", i)))
	}
	w := start(t, nil, banks...)
	w.Stop("customs.gateway0", "customs.gateway1")
	for _, l := range banks {
		bank := w.Client(l.Name)
		for lane := range 2 {
			key := fmt.Sprint(l.Name, "-", lane)
			_, err := bank.Send(w.Ctx, client.Call{
				From: "echo", To: "customs/echo", Lane: uint8(lane), Key: key, Attachments: w.upload(bank, random(10)),
				Timeout: time.Hour,
			})
			w.Must(err)
			w.Eventually("trace "+key, "which is on its way")
		}
	}
	for _, l := range banks {
		w.Pause(w.Process(l.Name + ".node0"))
		defer w.Process(l.Name + ".node0").Kill()
	}
	w.Start("customs.gateway0", "customs.gateway1")
	// The fetches from the banks wait twice as long each time.
	for began := time.Now(); time.Since(began) < 45*time.Second; {
		w.expectEnd(client.Call{
			From: "echo", To: "customs/echo", Attachments: w.upload(w.port, random(10)), Timeout: 20 * time.Second,
		}, 0, "")
	}
}
