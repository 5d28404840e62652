// Package report turns the record of a run into its figures.
//
// A call's floor is its latency with instant carriers and empty blocks. The package works out each
// call's floor, decides which calls are clear, and tallies them for the run and for each window.
// Quantiles are exact. Whether the promises held is for package check to say.
package report

import (
	"encoding/json"
	"math"
	"sync"
	"time"

	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/harness/load"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

// Run is all that is known about a finished run.
type Run struct {
	Plan    *scenario.Plan
	Network *netfile.Network
	Start   time.Time
	// Record has one client for each ledger, in the plan's order.
	Record *record.Record
	Events []fault.Event
	// Machines has the leader first.
	Machines []Machine
	Load     *load.Stats
	// ShownUs has, by ledger and height, the Unix time at which a member was shown each block as final.
	ShownUs map[int]map[uint32]int64
}

// Number is a figure that is null in JSON when it is infinite or unknown.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if value := float64(n); !math.IsInf(value, 0) && !math.IsNaN(value) {
		return json.Marshal(math.Round(value*1e6) / 1e6)
	}
	return []byte("null"), nil
}

// Report is the result of a run. docs/review/scenarios.md defines its terms.
type Report struct {
	Name string `json:"name"`
	Seed int64  `json:"seed"`
	Section
	Violations uint64            `json:"violations"`
	Lies       uint64            `json:"lies"`
	CatchUpS   map[string]Number `json:"catch_up_s"`
	RejoinS    map[string]Number `json:"rejoin_s"`
	Windows    []Window          `json:"windows"`
	// FinishedS is when the hosts had started, the restarted nodes voted, and the ledgers drained.
	FinishedS []Spread `json:"finished_s"`

	Faults   []Fault                 `json:"faults"`
	Load     Load                    `json:"load"`
	Refusals map[string]load.Refusal `json:"refusals"`
	Timeline []Second                `json:"timeline"`
	Check    *check.Report           `json:"check"`
	Deals    *deal.Report            `json:"deals,omitempty"`

	tracer *tracer
}

// Window is the figures for the calls scheduled in a stretch of time.
type Window struct {
	Name    string         `json:"name"`
	WindowS scenario.Range `json:"window_s"`
	Section
}

// Section is the figures that apply to the whole run and to a window alike.
type Section struct {
	Promptness
	Traffic      []Traffic `json:"traffic"`
	OutcomesPerS Number    `json:"outcomes_per_s"`
	ExcessMS     Quantiles `json:"excess_ms"`
	OnFloor      Number    `json:"on_floor"`
	WorstRoute   *Route    `json:"worst_route"`
	// HeardExcessMS covers every call whose outcome was heard, clear or not.
	HeardExcessMS Quantiles `json:"heard_excess_ms"`
	// DistantExcessMS is over a floor that allows for the delay between sites, if the scenario has any.
	DistantExcessMS *Quantiles `json:"distant_excess_ms,omitempty"`
	Hops            [3]Hop     `json:"hops"`
	// HearingMS is the mean excess that is no hop's: from the last block's planned finality until the client hears.
	HearingMS Number     `json:"hearing_ms"`
	Blocks    BlockTimes `json:"blocks"`

	DuplicateDeliveries Number `json:"duplicate_deliveries"`
	StepsPerCall        Number `json:"steps_per_call"`
	BlockBytesPerCall   Number `json:"block_bytes_per_call"`
	ProofBytesPerCall   Number `json:"proof_bytes_per_call"`
	CPU                 CPU    `json:"cpu_us_per_call"`
	Disk                Disk   `json:"disk"`
	// Cores is the network's CPU time for each second, and OtherCores that of whatever else the machines ran.
	Cores      Number `json:"cores"`
	OtherCores Number `json:"other_cores"`
	RSS        RSS    `json:"rss_mib"`
	Hosts      []Host `json:"hosts,omitempty"`

	Where Where `json:"where"`
}

// Counts are of the clients' calls.
type Counts struct {
	Offered    uint64 `json:"offered"`
	Saved      uint64 `json:"saved"`
	Refused    uint64 `json:"refused"`
	Executed   uint64 `json:"executed"`
	RolledBack uint64 `json:"rolled_back"`
	Expired    uint64 `json:"expired"`
	Stalled    uint64 `json:"stalled"`
	Unresolved uint64 `json:"unresolved"`
	Clear      uint64 `json:"clear"`
}

// Quantiles are in milliseconds.
type Quantiles struct {
	P50  Number `json:"p50"`
	P99  Number `json:"p99"`
	P999 Number `json:"p999"`
	Max  Number `json:"max"`
	Mean Number `json:"mean"`
}

// Route is the worst of the routes that have enough clear calls.
type Route struct {
	Name        string `json:"name"`
	ExcessP99MS Number `json:"excess_p99_ms"`
}

// Hop is how the clear calls fared on one of their three ways into a block.
type Hop struct {
	Name   string `json:"name"`
	Missed uint64 `json:"missed"`
	// MeanExcessMS is the part of the mean excess that its misses caused.
	MeanExcessMS Number   `json:"mean_excess_ms"`
	Slack        []Bucket `json:"slack"`
}

// Bucket is the calls that had less than UnderMS, and no less than the bucket before, to make their block.
type Bucket struct {
	UnderMS Number `json:"under_ms"`
	Calls   uint64 `json:"calls"`
	Missed  uint64 `json:"missed"`
}

// CPU is in microseconds for each call.
type CPU struct {
	Total   Number `json:"total"`
	Ledger  Number `json:"ledger"`
	Relay   Number `json:"relay"`
	Gateway Number `json:"gateway"`
	Load    Number `json:"load"`
	Archive Number `json:"archive"`
}

// Disk is in bytes for each call.
type Disk struct {
	// Written is over all nodes, and Kept is the growth of one node of each ledger.
	Written Number `json:"written_bytes_per_call"`
	Kept    Number `json:"kept_bytes_per_call"`
	// Archived is the growth of the archives.
	Archived Number `json:"archived_bytes_per_call"`
	// Uploaded and Requests, which is a count, are what the buckets were sent.
	Uploaded Number `json:"uploaded_bytes_per_call"`
	Requests Number `json:"archive_requests_per_call"`
}

// RSS is peaks in MiB.
type RSS struct {
	RelayMax   Number `json:"relay_max"`
	LedgerMax  Number `json:"ledger_max"`
	GatewayMax Number `json:"gateway_max"`
	Total      Number `json:"total"`
	// Private leaves out the program's own pages, which Total counts once for each process.
	Private Number `json:"private"`
}

// Fault is one episode of a fault, in seconds from the start of the load.
type Fault struct {
	Name    string              `json:"name"`
	Kind    scenario.Kind       `json:"kind"`
	StartS  Number              `json:"start_s"`
	EndS    Number              `json:"end_s"`
	Targets []string            `json:"targets"`
	Lies    map[liar.Way]uint64 `json:"lies,omitempty"`
	Notes   []string            `json:"notes,omitempty"`
	// Unserved names the ledgers all of whose gateways it drew.
	Unserved []string `json:"unserved,omitempty"`
}

// Load is how the generator itself did.
type Load struct {
	LateMS Quantiles `json:"late_ms"`
	// LongestWriteMS tells lateness that a gateway caused, by not reading, from the generator's own.
	LongestWriteMS Number `json:"longest_write_ms"`
	Resent         int64  `json:"resent"`
	// Documents were read back at their destinations.
	Documents int `json:"documents,omitempty"`
}

// Second is one second of the run. Offered and OffFloor go by the time that calls were scheduled for.
type Second struct {
	Offered    uint64 `json:"offered"`
	OffFloor   uint64 `json:"off_floor"`
	Heard      uint64 `json:"heard"`
	Cores      Number `json:"cores"`
	OtherCores Number `json:"other_cores"`
	RSSMiB     Number `json:"rss_mib"`
}

// Build works out the report of a run that check has judged.
func Build(run *Run, judged *check.Report) *Report {
	spans := []span{{math.MinInt64, math.MaxInt64}}
	for _, window := range run.Plan.Windows {
		spans = append(spans, span{run.at(window.WindowS[0]), run.at(window.WindowS[1])})
	}
	clocks, trails := newClocks(run), run.Record.Trails()
	run.replayBudgets(clocks, trails)
	outages := fault.Outages(run.Network, run.Events)
	sources := make([]*source, len(run.Plan.Ledgers))
	var working sync.WaitGroup
	for number := range sources {
		sources[number] = &source{
			Run: run, number: number, calls: run.Record.Clients[number], trails: trails[number], clocks: clocks,
			outages: outages,
		}
		working.Go(func() { sources[number].analyse(spans) })
	}
	working.Wait()

	r := &Report{
		Name: run.Plan.Name, Seed: run.Plan.Seed, Violations: judged.Violations, Check: judged,
		Refusals: run.Load.Refusals,
		CatchUpS: catchUps(sources), RejoinS: run.rejoins(), Windows: []Window{}, Faults: run.faults(),
		Timeline: run.timeline(sources),
		Section:  run.section(sources, 0, spans[0]), Load: run.load(),
	}
	r.tracer = newTracer(run, sources)
	r.Where, r.FinishedS = r.tracer.where(spans[0]), r.tracer.finished()
	for _, f := range r.Faults {
		for _, count := range f.Lies {
			r.Lies += count
		}
	}
	// The checker also knows of follow-on calls that never settled.
	r.Unresolved = judged.Unresolved
	lastHeardUs := run.at(run.Plan.LoadS)
	for _, s := range sources {
		lastHeardUs = max(lastHeardUs, s.lastHeardUs)
	}
	r.OutcomesPerS = Number(float64(sum(sources, 0).heard) / run.seconds(lastHeardUs))
	run.addCosts(&r.Section, spans[0], float64(judged.Saved+judged.FollowOns))
	// Costs are shared by the clients' calls and the follow-on calls that those made.
	callsPerSaved := float64(judged.Saved+judged.FollowOns) / float64(max(judged.Saved, 1))
	// Files are still being laid out in the first half.
	secondHalf := span{run.at(run.Plan.LoadS / 2), run.at(run.Plan.LoadS)}
	r.Disk.Kept, r.Disk.Archived = run.growth(secondHalf, float64(savedDuring(sources, secondHalf))*callsPerSaved)
	for i, window := range run.Plan.Windows {
		section := run.section(sources, i+1, spans[i+1])
		run.addCosts(&section, spans[i+1], float64(section.Saved)*callsPerSaved)
		section.Where = r.tracer.where(spans[i+1])
		r.Windows = append(r.Windows, Window{window.Name, window.WindowS, section})
	}
	return r
}

// span is a stretch of Unix time in microseconds.
type span struct{ start, end int64 }

func (s span) has(us int64) bool { return s.start <= us && us < s.end }

// at converts seconds from the start of the load to Unix microseconds, and seconds converts back.
func (run *Run) at(seconds float64) int64 {
	return run.Start.UnixMicro() + scenario.Seconds(seconds).Microseconds()
}

func (run *Run) seconds(us int64) float64 {
	if us == never {
		return math.Inf(1)
	}
	return float64(us-run.Start.UnixMicro()) / 1e6
}

func (run *Run) faults() []Fault {
	faults := []Fault{}
	for _, e := range run.Events {
		if e.StartUs != 0 {
			var unserved []string
			for _, number := range e.Unserved {
				unserved = append(unserved, run.Network.Ledgers[number].Name)
			}
			faults = append(faults, Fault{
				e.Name, e.Kind, Number(run.seconds(e.StartUs)), Number(run.seconds(e.EndUs)), e.Targets, e.Lies,
				e.Notes, unserved,
			})
		}
	}
	return faults
}

func (run *Run) rejoins() map[string]Number {
	worst := map[string]Number{}
	for _, e := range run.Events {
		for _, took := range e.Rejoins {
			worst[e.Name] = max(worst[e.Name], secondsOf(took))
		}
	}
	return worst
}

func secondsOf(took time.Duration) Number {
	if took == scenario.Forever {
		return Number(math.Inf(1))
	}
	return Number(took.Seconds())
}

func (run *Run) load() Load {
	late := func(share float64) Number { return Number(run.Load.Lateness.Quantile(share).Seconds() * 1000) }
	mean := milliseconds(run.Load.Lateness.Mean().Microseconds())
	return Load{
		Quantiles{late(0.5), late(0.99), late(0.999), late(1), mean},
		milliseconds(run.Load.LongestWrite.Microseconds()), run.Load.Resent, run.Load.Documents,
	}
}
