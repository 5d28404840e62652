// Package interfaces_test times each feature through each interface, on real processes. It uses only what the last
// release has too, so that experiments/interfaces/compare.sh can run it on both.
package interfaces_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) {
	testnet.Main(m, map[string]contract.Contract{"legs": {
		Prepare: func(contract.Context, contract.Call) error { return nil },
		Commit:  func(contract.Context, contract.Call) error { return nil },
	}})
}

// bed is port, on four validators with off-site blocks, and its simulated peers bank and customs.
type bed struct {
	*testnet.Net
	keys atomic.Int64
}

func start(b *testing.B) *bed {
	var plans []netfile.LedgerPlan
	for i, name := range []string{"port", "bank", "customs"} {
		plan := testnet.Ledger(name, [2]string{"legs", "legs"}, [2]string{"desk", "worker"})
		// With one pace, the chance of how their slots fall would decide whether every call misses a block.
		plan.BlockMS, plan.BlockSteps, plan.BlockMiB = 100-23*i, 200_000, 64
		plans = append(plans, plan)
	}
	plans[0].Engine, plans[0].Archive, plans[0].OffSite = netfile.Comet, b.TempDir(), true
	ctx, cancel := context.WithTimeout(b.Context(), 10*time.Minute)
	b.Cleanup(cancel)
	d := &bed{Net: &testnet.Net{Operator: testnet.New(b), Ctx: ctx}}
	b.Cleanup(d.LogOnFailure)
	var err error
	d.Network, err = netfile.Generate(d.Layout, netfile.Plan{Name: "test", Ledgers: plans, Relays: 2})
	d.Must(err)
	d.Start()
	d.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	return d
}

// key returns one that has not been used.
func (d *bed) key() string { return strconv.FormatInt(d.keys.Add(1), 10) }

// size is a payload's, with how many callers are at work and how many calls they make between them.
type size struct {
	name                  string
	bytes, callers, calls int
}

var sizes = []size{{"small", 100, 512, 8192}, {"large", 200_000, 32, 256}}

// text returns lines of random words, which need a few escapes in JSON and compress little.
func text(size int) []byte {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789  <>/\"\n"
	made := make([]byte, size)
	for i := range made {
		made[i] = letters[rand.IntN(len(letters))]
	}
	return made
}

// share has callers do a step so many times between them.
func share(callers, count int, step func(i int) error) error {
	var next atomic.Int64
	var group errgroup.Group
	for range callers {
		group.Go(func() (err error) {
			for i := next.Add(1); err == nil && i <= int64(count); i = next.Add(1) {
				err = step(int(i - 1))
			}
			return err
		})
	}
	return group.Wait()
}

// cpu is what the network's processes and this one have used, in seconds.
func (d *bed) cpu() (seconds float64) {
	for _, p := range d.Network.Processes() {
		seconds += d.Metric(p.Name, "process_cpu_seconds_total")
	}
	stat, err := os.ReadFile("/proc/self/stat")
	d.Must(err)
	var user, system float64
	_, after, _ := strings.Cut(string(stat), ") ")
	_, err = fmt.Sscan(strings.Join(strings.Fields(after)[11:13], " "), &user, &system)
	d.Must(err)
	return seconds + (user+system)/100
}

// time reports the rate and the CPU of work that has so many operations.
func (d *bed) time(b *testing.B, name string, count int, work func() error) {
	b.Run(name, func(b *testing.B) {
		before := d.cpu()
		for b.Loop() {
			if err := work(); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(b.N*count)/b.Elapsed().Seconds(), "ops/s")
		b.ReportMetric((d.cpu()-before)*1e6/float64(b.N*count), "cpu-us/op")
	})
}
