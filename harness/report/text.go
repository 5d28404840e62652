package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"tidewater.example/ferry/harness/fault"
)

func (n Number) text(decimals int) string {
	switch value := float64(n); {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 0):
		return "inf"
	default:
		return fmt.Sprintf("%.*f", decimals, value)
	}
}

// ratio is text for a figure that has no meaning without calls.
func (n Number) ratio(decimals int) string {
	if math.IsInf(float64(n), 0) {
		return "-"
	}
	return n.text(decimals)
}

func (n Number) percent() string {
	if math.IsNaN(float64(n)) {
		return "-"
	}
	return (n * 100).text(2) + "%"
}

// rows are the lines of the main table. Each has a column for the run and one for each window.
var rows = []struct {
	name string
	cell func(*Section) any
}{
	{"offered", func(s *Section) any { return s.Offered }},
	{"  refused", func(s *Section) any { return s.Refused }},
	{"  executed", func(s *Section) any { return s.Executed }},
	{"  rolled back", func(s *Section) any { return s.RolledBack }},
	{"    expired", func(s *Section) any { return s.Expired }},
	{"    stalled", func(s *Section) any { return s.Stalled }},
	{"  unresolved", func(s *Section) any { return s.Unresolved }},
	{"outcomes/s", func(s *Section) any { return s.OutcomesPerS.ratio(0) }},
	{"heard within 2.5 s", func(s *Section) any { return s.HeardWithinMS[2500].percent() }},
	{"heard within 5 s", func(s *Section) any { return s.HeardWithinMS[5000].percent() }},
	{"clear", func(s *Section) any { return s.Clear }},
	{"  on floor", func(s *Section) any { return s.OnFloor.percent() }},
	{"  latency mean, ms", func(s *Section) any { return s.LatencyMS.Mean.text(0) }},
	{"  latency p50, ms", func(s *Section) any { return s.LatencyMS.P50.text(0) }},
	{"  latency p99, ms", func(s *Section) any { return s.LatencyMS.P99.text(0) }},
	{"  latency p99.9, ms", func(s *Section) any { return s.LatencyMS.P999.text(0) }},
	{"  excess mean, ms", func(s *Section) any { return s.ExcessMS.Mean.text(1) }},
	{"    client to source", func(s *Section) any { return s.Hops[0].MeanExcessMS.text(1) }},
	{"    source to destination", func(s *Section) any { return s.Hops[1].MeanExcessMS.text(1) }},
	{"    destination to source", func(s *Section) any { return s.Hops[2].MeanExcessMS.text(1) }},
	{"    last block to client", func(s *Section) any { return s.HearingMS.text(1) }},
	{"  excess p50, ms", func(s *Section) any { return s.ExcessMS.P50.text(1) }},
	{"  excess p99, ms", func(s *Section) any { return s.ExcessMS.P99.text(1) }},
	{"  excess p99.9, ms", func(s *Section) any { return s.ExcessMS.P999.text(1) }},
	{"  excess max, ms", func(s *Section) any { return s.ExcessMS.Max.text(1) }},
	{"  misses at each hop", func(s *Section) any {
		return fmt.Sprintf("%d %d %d", s.Hops[0].Missed, s.Hops[1].Missed, s.Hops[2].Missed)
	}},
	{"slot to attested p50, ms", func(s *Section) any { return s.Blocks.AttestedMS.P50.text(1) }},
	{"  p99", func(s *Section) any { return s.Blocks.AttestedMS.P99.text(1) }},
	{"  max", func(s *Section) any { return s.Blocks.AttestedMS.Max.text(1) }},
	{"slot to cut p99, ms", func(s *Section) any { return s.Blocks.CutMS.P99.text(1) }},
	{"lost slots", func(s *Section) any { return s.Blocks.LostSlots }},
	{"duplicate deliveries", func(s *Section) any { return s.DuplicateDeliveries.percent() }},
	{"steps a call", func(s *Section) any { return s.StepsPerCall.ratio(3) }},
	{"block bytes a call", func(s *Section) any { return s.BlockBytesPerCall.ratio(0) }},
	{"  of them proof", func(s *Section) any { return s.ProofBytesPerCall.ratio(1) }},
	{"CPU a call, µs", func(s *Section) any { return s.CPU.Total.ratio(1) }},
	{"  ledgers", func(s *Section) any { return s.CPU.Ledger.ratio(1) }},
	{"  relays", func(s *Section) any { return s.CPU.Relay.ratio(1) }},
	{"  gateways", func(s *Section) any { return s.CPU.Gateway.ratio(1) }},
	{"  load, not included", func(s *Section) any { return s.CPU.Load.ratio(1) }},
	{"  buckets, not included", func(s *Section) any { return s.CPU.Archive.ratio(1) }},
	{"disk written a call, bytes", func(s *Section) any { return s.Disk.Written.ratio(0) }},
	{"disk kept a call, bytes", func(s *Section) any { return s.Disk.Kept.ratio(0) }},
	{"archived a call, bytes", func(s *Section) any { return s.Disk.Archived.ratio(0) }},
	{"uploaded a call, bytes", func(s *Section) any { return s.Disk.Uploaded.ratio(0) }},
	{"archive requests a call", func(s *Section) any { return s.Disk.Requests.ratio(3) }},
	{"cores busy", func(s *Section) any { return s.Cores.ratio(2) }},
	{"  by other programs", func(s *Section) any { return s.OtherCores.ratio(2) }},
	{"peak memory, MiB", func(s *Section) any { return s.RSS.Total.text(0) }},
	{"  less the shared program", func(s *Section) any { return s.RSS.Private.text(0) }},
	{"  largest ledger", func(s *Section) any { return s.RSS.LedgerMax.text(0) }},
	{"  largest relay", func(s *Section) any { return s.RSS.RelayMax.text(0) }},
	{"  largest gateway", func(s *Section) any { return s.RSS.GatewayMax.text(0) }},
}

// WriteText prints the report for a reader.
func (r *Report) WriteText(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	sections := []*Section{&r.Section}
	fmt.Fprintf(table, "%q, seed %d\twhole run", r.Name, r.Seed)
	for i, window := range r.Windows {
		fmt.Fprintf(table, "\t%q %g-%g s", window.Name, window.WindowS[0], window.WindowS[1])
		sections = append(sections, &r.Windows[i].Section)
	}
	for _, row := range rows {
		fmt.Fprint(table, "\n", row.name)
		for _, section := range sections {
			fmt.Fprint(table, "\t", row.cell(section))
		}
	}
	for i, flow := range r.Traffic {
		fmt.Fprintf(table, "\n%q within 5 s, p99.9", flow.Name)
		for _, section := range sections {
			own := &section.Traffic[i]
			fmt.Fprint(table, "\t", own.HeardWithinMS[5000].percent(), " ", own.LatencyMS.P999.text(0))
		}
	}
	fmt.Fprint(table, "\n\n")
	r.writeWhere(table, sections)
	r.writeHops(table)
	r.writeNotes(table)
	if err := table.Flush(); err != nil {
		return err
	}
	if r.Deals.WriteText(out); r.Check.Err() != nil || r.Deals.Err() != nil {
		return r.Check.WriteText(out)
	}
	_, err := fmt.Fprintln(out, "no violation, nothing unresolved")
	return err
}

func (r *Report) writeHops(table io.Writer) {
	if r.Clear == 0 {
		return
	}
	fmt.Fprint(table, "missed, by ms left until the block")
	for _, bucket := range r.Hops[0].Slack {
		fmt.Fprint(table, "\t", strings.Replace("<"+bucket.UnderMS.text(0), "<inf", "more", 1))
	}
	for _, hop := range r.Hops {
		fmt.Fprint(table, "\n  ", hop.Name)
		for _, bucket := range hop.Slack {
			fmt.Fprint(table, "\t", (Number(bucket.Missed) / Number(bucket.Calls)).percent())
		}
	}
	fmt.Fprint(table, "\n\n")
}

func (r *Report) writeNotes(out io.Writer) {
	if r.WorstRoute != nil {
		fmt.Fprintf(out, "worst route: %s, excess p99 %s ms\n", r.WorstRoute.Name, r.WorstRoute.ExcessP99MS.text(1))
	}
	for _, name := range slices.Sorted(maps.Keys(r.CatchUpS)) {
		if took := r.CatchUpS[name]; math.IsInf(float64(took), 0) {
			fmt.Fprintf(out, "%q: not over, or not caught up, when the run ended\n", name)
		} else {
			fmt.Fprintf(out, "%q: caught up in %s s\n", name, took.text(1))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.RejoinS)) {
		if took := r.RejoinS[name]; math.IsInf(float64(took), 0) {
			fmt.Fprintf(out, "%q: had not voted again when the run ended\n", name)
		} else {
			fmt.Fprintf(out, "%q: voted again %s s after its start\n", name, took.text(1))
		}
	}
	for _, f := range r.Faults {
		if f.Unserved != nil {
			fmt.Fprintf(out, "%q: took the last gateway of %s at %s s\n", f.Name, strings.Join(f.Unserved, ", "),
				f.StartS.text(1))
		}
	}
	r.writeLies(out)
	for _, cause := range slices.Sorted(maps.Keys(r.Refusals)) {
		fmt.Fprintf(out, "%d attempts refused as %s, such as %q\n", r.Refusals[cause].Attempts, cause,
			r.Refusals[cause].Example)
	}
	if distant := r.DistantExcessMS; distant != nil {
		fmt.Fprintf(out, "with the delay between sites in the floor, excess is %s ms at p50 and %s at p99\n",
			distant.P50.text(1), distant.P99.text(1))
	}
	r.writeHosts(out)
	late := r.Load.LateMS
	fmt.Fprintf(out, "the load sent late by %s ms at p50, %s at p99 and %s at most\n", late.P50.text(1),
		late.P99.text(1), late.Max.text(1))
	fmt.Fprintf(out, "its longest write to a gateway took %s ms, and it resent %d calls\n",
		r.Load.LongestWriteMS.text(1), r.Load.Resent)
}

func (r *Report) writeLies(out io.Writer) {
	var all fault.Event
	for _, f := range r.Faults {
		all.AddLies(f.Lies)
	}
	var counts []string
	for _, way := range slices.Sorted(maps.Keys(all.Lies)) {
		counts = append(counts, fmt.Sprint(all.Lies[way], " ", way))
	}
	if counts != nil {
		fmt.Fprintf(out, "%d lies: %s\n", r.Lies, strings.Join(counts, ", "))
	}
}

func (r *Report) writeHosts(out io.Writer) {
	if r.Hosts == nil {
		return
	}
	busiest, farthest, offset := r.Hosts[0], Number(0), Number(0)
	for _, host := range r.Hosts {
		if host.Busy > busiest.Busy {
			busiest = host
		}
		farthest, offset = max(farthest, host.RoundTripMS), max(offset, host.ClockOffsetMS, -host.ClockOffsetMS)
	}
	fmt.Fprintf(out, "of %d hosts the busiest was %s, at %s of its cores\n", len(r.Hosts), busiest.Name,
		busiest.Busy.percent())
	fmt.Fprintf(out, "their round trips to the leader were up to %s ms, and their clocks within %s ms of its own\n",
		farthest.text(1), offset.text(1))
}
