package bench

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
)

// progressEvery is a whole number of seconds, at each of which there is a sample.
const progressEvery = 5 * time.Second

// sample reads the accounts each second and at the edges of windows, and a last time when ctx ends.
func (p *part) sample(ctx context.Context, start time.Time) (samples []testbed.Sample) {
	edges := []time.Duration{0}
	for _, window := range p.plan.Windows {
		edges = append(edges, scenario.Seconds(window.WindowS[0]), scenario.Seconds(window.WindowS[1]))
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var shown shownProgress
	for at := time.Duration(0); sleepUntil(ctx, start.Add(at)) == nil; {
		sample := p.bed.Sample(at, false)
		if len(edges) > 0 && edges[0] == at {
			p.bed.CountDeliveries()
			counted := p.bed.Sample(at, false)
			sample.Deliveries, sample.Duplicates, edges = counted.Deliveries, counted.Duplicates, edges[1:]
		}
		if samples = append(samples, sample); at%progressEvery == 0 {
			shown = p.showProgress(shown, sample)
		}
		if at = at.Truncate(time.Second) + time.Second; len(edges) > 0 {
			at = min(at, edges[0])
		}
	}
	p.bed.CountDeliveries()
	return append(samples, p.bed.Sample(time.Since(start), true))
}

type shownProgress struct {
	sent, heard int64
	cpu         float64
}

func (p *part) showProgress(before shownProgress, sample testbed.Sample) shownProgress {
	now, open := shownProgress{cpu: sample.CPU()}, int64(0)
	for _, driver := range p.drivers {
		sent, heard, waiting := driver.Progress()
		now.sent, now.heard, open = now.sent+sent, now.heard+heard, open+waiting
	}
	if seconds := progressEvery.Seconds(); sample.At > 0 {
		p.logf("sent %.0f/s, heard %.0f/s, %d open; %.1f cores, %d MiB",
			float64(now.sent-before.sent)/seconds, float64(now.heard-before.heard)/seconds, open, (now.cpu-before.cpu)/seconds, sample.Resident()>>20)
	}
	return now
}
