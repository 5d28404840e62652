package bench

import (
	"context"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
)

// progressEvery is a whole number of seconds, at each of which there is a sample.
const progressEvery = 5 * time.Second

// sample reads the accounts each second and at the edges of the report's sections, and a last time when ctx ends.
func (p *part) sample(ctx context.Context, start time.Time) (samples []testbed.Sample) {
	edges := []time.Duration{0, scenario.Seconds(p.plan.LoadS / 2), scenario.Seconds(p.plan.LoadS)}
	for _, window := range p.plan.Windows {
		edges = append(edges, scenario.Seconds(window.WindowS[0]), scenario.Seconds(window.WindowS[1]))
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	steadiest := p.injector.Steadiest()
	var shown shownProgress
	var space testbed.Space
	var stages map[string]testbed.Stages
	for at := time.Duration(0); sleepUntil(ctx, start.Add(at)) == nil; {
		late := time.Since(start) - at
		sample := p.bed.Sample(at, false)
		if len(edges) > 0 && edges[0] == at {
			space = p.bed.Space(steadiest)
			p.bed.AskNodes()
			stages = p.bed.Stages()
			counted := p.bed.Sample(at, false)
			sample.Deliveries, sample.Duplicates, edges = counted.Deliveries, counted.Duplicates, edges[1:]
		}
		sample.Space, sample.Stages, sample.Late = space, stages, late
		if samples = append(samples, sample); at%progressEvery == 0 {
			shown = p.showProgress(shown, sample)
		}
		if at = at.Truncate(time.Second) + time.Second; len(edges) > 0 {
			at = min(at, edges[0])
		}
	}
	p.bed.AskNodes()
	last := p.bed.Sample(time.Since(start), true)
	last.Space, last.Stages = p.bed.Space(steadiest), p.bed.Stages()
	return append(samples, last)
}

// watch returns when each of a ledger's blocks was first shown as final, by height, once ctx ends.
func (p *part) watch(ctx context.Context, ledger int) map[uint32]int64 {
	shownUs := map[uint32]int64{}
	// If the stream is refused the figure is left unknown, and the reading of the ledgers will say why.
	_ = p.bed.Admins[ledger].Follow(ctx, &ledgerv1.FollowRequest{}, func(response *ledgerv1.FollowResponse) error {
		shownUs[uint32(response.GetBlock().GetHeight())] = time.Now().UnixMicro()
		return nil
	})
	return shownUs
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
			float64(now.sent-before.sent)/seconds, float64(now.heard-before.heard)/seconds, open,
			(now.cpu-before.cpu)/seconds, sample.Resident()>>20)
	}
	return now
}
