package report

import (
	"math"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
)

const mib = 1 << 20

// sampleAt adds up each machine's last sample at or before a time.
func (run *Run) sampleAt(at time.Duration) (total testbed.Sample) {
	for _, machine := range run.Machines {
		s := machine.sampleAt(at)
		total.At = max(total.At, s.At)
		total.MachineCPU += s.MachineCPU
		total.Deliveries += s.Deliveries
		total.Duplicates += s.Duplicates
		total.Kept += s.Kept
		total.Archived += s.Archived
		total.Uploads = total.Plus(s.Uploads)
		for sum, usage := range map[*testbed.Usage]testbed.Usage{
			&total.Ledger: s.Ledger, &total.Gateway: s.Gateway, &total.Relay: s.Relay, &total.Load: s.Load,
			&total.Archive: s.Archive,
		} {
			*sum = testbed.Usage{
				CPU: sum.CPU + usage.CPU, Written: sum.Written + usage.Written,
				Resident: sum.Resident + usage.Resident, Largest: max(sum.Largest, usage.Largest),
				Private: sum.Private + usage.Private,
			}
		}
	}
	return total
}

// others is the CPU time between two samples that went to no process of the trial.
func others(before, after testbed.Sample) float64 {
	rest := func(s testbed.Sample) float64 { return s.MachineCPU - s.CPU() - s.Load.CPU - s.Archive.CPU }
	return max(0, rest(after)-rest(before))
}

func (run *Run) sinceStart(stretch span) (from, to time.Duration) {
	return scenario.Seconds(run.seconds(max(stretch.start, run.Start.UnixMicro()))),
		scenario.Seconds(run.seconds(stretch.end))
}

// growth is the bytes by which one node of each ledger, and the archives, grew for each of so many calls.
func (run *Run) growth(stretch span, calls float64) (kept, archived Number) {
	from, to := run.sinceStart(stretch)
	first, last := run.sampleAt(from), run.sampleAt(to)
	return Number(last.Kept-first.Kept) / Number(calls), Number(last.Archived-first.Archived) / Number(calls)
}

// savedDuring counts the saved calls that were scheduled in a stretch of time.
func savedDuring(sources []*source, stretch span) (saved uint64) {
	for _, s := range sources {
		for id, call := range s.calls.All() {
			saved += one(stretch.has(call.ScheduledUs) && s.trails[id.Number()].Saved != 0)
		}
	}
	return saved
}

// addCosts fills in what the network spent during a stretch of time, for so many calls.
func (run *Run) addCosts(section *Section, stretch span, calls float64) {
	var steps, bytes, proofBytes uint64
	for _, ledger := range run.Record.Ledgers {
		for _, block := range ledger.Blocks {
			if stretch.has(block.CutUs) && block.CutUs >= run.Start.UnixMicro() {
				steps, bytes, proofBytes = steps+block.Steps, bytes+block.Bytes, proofBytes+block.ProofBytes
			}
		}
	}
	perCall := func(amount float64) Number { return Number(amount / calls) }
	section.StepsPerCall, section.BlockBytesPerCall, section.ProofBytesPerCall = perCall(float64(steps)),
		perCall(float64(bytes)), perCall(float64(proofBytes))

	from, to := run.sinceStart(stretch)
	first, last := run.sampleAt(from), run.sampleAt(to)
	section.Hosts = run.hosts(from, to)
	section.DuplicateDeliveries = Number(last.Duplicates-first.Duplicates) / Number(max(1,
		last.Deliveries-first.Deliveries))

	// Without /proc the samples are empty, and the figures unknown.
	known := func(value float64) float64 {
		if last.Resident() == 0 {
			return math.NaN()
		}
		return value
	}
	cpu := func(before, after float64) Number { return perCall(known(after-before) * 1e6) }
	section.Cores = Number(known(last.CPU()-first.CPU()) / (last.At - first.At).Seconds())
	section.OtherCores = Number(known(others(first, last)) / (last.At - first.At).Seconds())
	section.CPU = CPU{
		Total: cpu(first.CPU(), last.CPU()), Ledger: cpu(first.Ledger.CPU, last.Ledger.CPU),
		Relay:   cpu(first.Relay.CPU, last.Relay.CPU),
		Gateway: cpu(first.Gateway.CPU, last.Gateway.CPU), Load: cpu(first.Load.CPU, last.Load.CPU),
		Archive: cpu(first.Archive.CPU, last.Archive.CPU),
	}
	section.Disk.Written = perCall(known(float64(last.Ledger.Written - first.Ledger.Written)))
	section.Disk.Kept, section.Disk.Archived = run.growth(stretch, calls)
	section.Disk.Uploaded = perCall(float64(last.UploadedBytes - first.UploadedBytes))
	section.Disk.Requests = perCall(float64(last.Requests - first.Requests))
	raise := func(peak *Number, bytes int64) { *peak = max(*peak, Number(known(float64(bytes))/mib)) }
	for at := from; at < last.At+time.Second; at += time.Second {
		s := run.sampleAt(min(at, to))
		raise(&section.RSS.RelayMax, s.Relay.Largest)
		raise(&section.RSS.LedgerMax, s.Ledger.Largest)
		raise(&section.RSS.GatewayMax, s.Gateway.Largest)
		raise(&section.RSS.Total, s.Resident())
		raise(&section.RSS.Private, s.Private())
	}
}

func (run *Run) timeline(sources []*source) []Second {
	timeline := make([]Second, 1+run.sampleAt(scenario.Forever).At/time.Second)
	for i := range timeline {
		second := &timeline[i]
		before, after := run.sampleAt(time.Duration(i)*time.Second), run.sampleAt(time.Duration(i+1)*time.Second)
		second.Cores, second.RSSMiB = Number(after.CPU()-before.CPU()), Number(after.Resident()/mib)
		second.OtherCores = Number(others(before, after))
		for _, s := range sources {
			if i < len(s.seconds) {
				second.Offered += s.seconds[i].Offered
				second.OffFloor += s.seconds[i].OffFloor
				second.Heard += s.seconds[i].Heard
			}
		}
	}
	return timeline
}
