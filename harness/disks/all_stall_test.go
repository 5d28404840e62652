package disks_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
)

// The stall is long enough for every node to leave its ledger, so all start afresh at once, beside a backlog of calls.
func TestP3AllIsNormalSoonAfterEveryDiskHasStalledForAMinute(t *testing.T) {
	t.Parallel()
	const calm, stall, recovery, normal = 2 * time.Second, time.Minute, 15 * time.Second, 3 * time.Second
	port, bank := testnet.Ledger("port"), testnet.Ledger("bank")
	port.Engine, port.BlockMS, bank.Engine, bank.BlockMS = netfile.Comet, 250, netfile.Comet, 250
	n := testnet.Start(t, port, bank)
	mustExecute(t, n, "before", 1)

	app, payload := n.Client("bank"), make([]byte, 5000)
	var calling sync.WaitGroup
	var mu sync.Mutex
	var indices []uint64
	// offer makes twenty calls a second, and returns the longest that any of them takes, once they have all ended.
	offer := func(phase string, length time.Duration) (longest *time.Duration) {
		longest = new(time.Duration)
		for i, end := 0, time.Now().Add(length); time.Now().Before(end) && wake.Sleep(n.Ctx, 50*time.Millisecond); i++ {
			calling.Go(func() {
				began := time.Now()
				status, err := app.Call(n.Ctx, client.Call{
					From: "echo", To: "port/echo", Key: fmt.Sprint(phase, i), Payload: payload, Timeout: time.Hour,
				})
				if status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
					t.Errorf("call %d of the %s is %v: %v", i, phase, status.GetVerdict(), err)
				}
				mu.Lock()
				defer mu.Unlock()
				indices, *longest = append(indices, status.GetIndex()), max(*longest, time.Since(began))
			})
		}
		return longest
	}
	mark := func(change func(marker string) error) {
		for i := range 8 {
			node := fmt.Sprint([]string{"port", "bank"}[i/4], ".node", i%4)
			n.Must(change(filepath.Join(n.Layout.NodeData(node), "ledger", hangMarker)))
		}
	}

	offer("calm", calm)
	mark(func(marker string) error { return os.WriteFile(marker, nil, 0o600) })
	stalled := offer("stall", stall)
	mark(os.Remove)
	offer("recovery", recovery)
	after := offer("end", normal)
	calling.Wait()

	t.Logf("the slowest call took %v in the stall, and %v at the end", *stalled, *after)
	if *stalled < stall*9/10 || *after > 5*time.Second {
		t.Error("the disks did not stall, or calls are still late")
	}
	slices.Sort(indices)
	for i, index := range indices {
		if index != uint64(i+1) {
			t.Fatalf("index %d is in the place of %d", index, i+1)
		}
	}
}
