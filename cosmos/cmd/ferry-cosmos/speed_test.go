package main

import (
	"flag"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
)

var (
	rate    = flag.Int("rate", 7000, "transfers to offer in each second of the benchmark")
	seconds = flag.Int("seconds", 40, "the length of the benchmark's load")
)

// BenchmarkTransfers has the shape in which IBC was measured: two chains of one validator, with 1 s
// blocks and one relay. Run it once, with -benchtime 1x.
func BenchmarkTransfers(b *testing.B) {
	const warmUp, tick = 10 * time.Second, 10 * time.Millisecond
	plan := netfile.Plan{
		Name: "speed", Relays: 1,
		Ledgers: []netfile.LedgerPlan{exampleChain("a", 1, 1000, nil), exampleChain("b", 1, 1000, nil)},
	}
	for i := range plan.Ledgers {
		plan.Ledgers[i].BlockSteps = 100_000
	}
	n := generate(b, plan)
	n.start()
	load := n.transfers("a", "b")
	load.send(1, recipient.String(), 0)
	load.finish()
	b.Log("profiles at", n.group.Process("a.node0").Telemetry(), n.group.Process("b.node0").Telemetry())

	start, length := time.Now(), time.Duration(*seconds)*time.Second
	for ; time.Since(start) < length && !b.Failed(); time.Sleep(tick) {
		for due := int(time.Since(start).Seconds() * float64(*rate)); len(load.sent) < due; {
			load.send(1, recipient.String(), 0)
		}
	}
	_, paid := load.finish()
	if paid != int64(len(load.sent)) {
		b.Errorf("%d of %d transfers were executed", paid, len(load.sent))
	}
	n.checkCoins(n.fullNode("a", 0), paid, 0)
	n.checkCoins(n.fullNode("b", 0), 0, paid)

	// Outcomes come a block at a time, so the window runs from the end of one block to the end of another.
	after := func(elapsed time.Duration) int {
		at, _ := slices.BinarySearchFunc(load.heard, start.Add(elapsed), time.Time.Compare)
		return at
	}
	first, end := after(warmUp), after(length)
	var latencies []time.Duration
	for i := first; i < end; i++ {
		latencies = append(latencies, load.heard[i].Sub(load.sent[i].at))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(end-first)/load.heard[end-1].Sub(load.heard[first-1]).Seconds(), "transfers/s")
	b.ReportMetric(latencies[len(latencies)/2].Seconds(), "p50-s")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "p99-s")

	must(b, n.group.Stop())
	var cpu time.Duration
	for _, p := range n.group.Processes() {
		cpu += p.State().UserTime() + p.State().SystemTime()
	}
	b.ReportMetric(float64(cpu.Microseconds())/float64(paid), "cpu-µs/transfer")
}
