package report

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/load"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/engine/sim/schedule"
	"tidewater.example/ferry/internal/network/netfile"
)

// The tests' ledgers cut block h at h seconds, and finalize it 0.5 s later. So a call sent in the
// second before block h is on its floor in blocks h, h+1 and h+2, and is heard at h+2.5.
const text = `name = "test"
load_s = 60
drain_s = 0
ledgers = [ { group = "port", count = 3, block_ms = 1000, finality_ms = 500 } ]
relays = { count = 1 }
hot = [
  { name = "gate",  from = "port/0", to = "port/1", pairs = 2, rps_each = 1 },
  { name = "other", from = "port/0", to = "port/2", pairs = 1, rps_each = 1 },
]
windows = [ { name = "late", window_s = [20, 30] } ]`

// The pairs: two lanes of one route, and another route.
const gate, lane, other = 0, 1, 2

type history struct {
	*Run
	indices map[uint32]uint32
}

func newHistory(t *testing.T) *history {
	s, err := scenario.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.NewPlan(s)
	run := &Run{
		Plan: plan, Network: new(netfile.Network), Record: load.NewRecord(plan), Load: new(load.Stats),
		Start:    schedule.Schedule{Seed: 1, Interval: time.Second}.At(1_000_000),
		Machines: []Machine{{Samples: []testbed.Sample{{}}}},
	}
	for number, l := range plan.Ledgers {
		run.Network.Ledgers = append(run.Network.Ledgers,
			netfile.Ledger{Name: l.Name, Engine: netfile.Sim, Seed: 1, BlockMS: 1000, FinalityMS: 500})
		ledger := &record.Ledger{Name: l.Name}
		for height := 1.0; height <= 100; height++ {
			ledger.Blocks = append(ledger.Blocks,
				record.Block{CutUs: run.at(height), TimeMs: run.at(height) / 1000, Steps: 1})
		}
		run.Record.Ledgers = append(run.Record.Ledgers, ledger)
		run.Record.AddClient(uint32(number))
	}
	return &history{run, map[uint32]uint32{}}
}

// call is one that went through the given blocks, or was refused if it has none.
type call struct {
	pair                    uint32
	at                      float64
	saved, decided, settled uint32
	timeoutS, stallS        uint32
	reason                  contract.Reason
}

// onTime is a call sent half a second before a block that made its floor.
func onTime(pair, block uint32) call {
	return call{pair: pair, at: float64(block) - 0.5, saved: block, decided: block + 1, settled: block + 2}
}

func (h *history) add(calls ...call) {
	client, source := h.Record.Clients[0], h.Record.Ledgers[0]
	for _, c := range calls {
		if c.timeoutS == 0 {
			c.timeoutS = 600
		}
		id := client.Add(record.Call{
			ScheduledUs: h.at(c.at), Pair: c.pair, TimeoutMs: c.timeoutS * 1000,
			Spec: app.Spec{StallMs: c.stallS * 1000},
		})
		if c.saved == 0 {
			client.Refused(id, true)
			continue
		}
		h.indices[c.pair]++
		index, destination := h.indices[c.pair], h.Record.Ledgers[h.Plan.Pairs[c.pair].To]
		source.Runs = append(source.Runs,
			record.Run{ID: id, Pair: c.pair, Index: index, Height: c.saved, Kind: app.Sent})
		destination.Verdicts = append(destination.Verdicts,
			record.Verdict{Pair: c.pair, Index: index, Height: c.decided, Reason: c.reason})
		source.Outcomes = append(source.Outcomes,
			record.Verdict{Pair: c.pair, Index: index, Height: c.settled, Reason: c.reason})
		client.Heard(id,
			record.Outcome{Index: uint64(index), Reason: c.reason, HeardUs: h.at(float64(c.settled) + 0.502)})
	}
}

func (h *history) report() *Report { return Build(h.Run, new(check.Report)) }

// clearSeconds has a character for each second in which calls were sent: 'c' if they were clear.
func (h *history) clearSeconds(pair uint32) string {
	s := &source{Run: h.Run, calls: h.Record.Clients[0], trails: h.Record.Trails()[0], clocks: newClocks(h.Run)}
	s.analyse(nil)
	var marks []byte
	for id, call := range s.calls.All() {
		if call.Pair == pair {
			marks = append(marks, ".c"[one(s.clear(id.Number()))])
		}
	}
	return string(marks)
}

func TestExcessFloorAndHops(t *testing.T) {
	h := newHistory(t)
	h.add(onTime(gate, 1), onTime(gate, 2),
		call{pair: gate, at: 20.9985, saved: 22, decided: 23, settled: 24},
		call{pair: gate, at: 24.5, saved: 25, decided: 26, settled: 30})
	r := h.report()
	if r.OnFloor != 0.5 || r.ExcessMS.P50 != 2 || r.ExcessMS.Max != 3002 || r.LatencyMS.P50 != 3002 {
		t.Errorf("on floor %v, excess %+v, latency %+v", r.OnFloor, r.ExcessMS, r.LatencyMS)
	}
	if hops := r.Hops; hops[0].Slack[1] != (Bucket{2, 1, 1}) || hops[1].Missed != 0 || hops[2].Missed != 1 {
		t.Errorf("hops are %+v", hops)
	}
	if hops := r.Hops; r.ExcessMS.Mean != 1002 || hops[0].MeanExcessMS != 250 || hops[1].MeanExcessMS != 0 ||
		hops[2].MeanExcessMS != 750 || r.HearingMS != 2 {
		t.Errorf("a mean excess of %v is divided into %+v and %v", r.ExcessMS.Mean, hops, r.HearingMS)
	}
	if w := r.Windows[0]; w.Offered != 2 || w.OnFloor != 0 || w.ExcessMS.P50 != 1002 || w.OutcomesPerS != 0.1 {
		t.Errorf("the window is %+v", w)
	}
}

func TestCometFloorFollowsPlannedSlots(t *testing.T) {
	// The slots are at 103, 203 and so on. Block 1 is cut early, block 2 late, and two slots are lost.
	comet := &clock{
		intervalUs: 100, phaseUs: 3, blocks: []record.Block{{CutUs: 101}, {CutUs: 260}, {CutUs: 304}, {CutUs: 604}},
	}
	if got := floorOf(50, record.Trail{Saved: 1, Decided: 2, Settled: 3}, comet, comet,
		0); got != (floor{203, 303, true}) {
		t.Errorf("got %+v", got)
	}
	if got := floorOf(150, record.Trail{Saved: 2, Decided: 3, Settled: 4}, comet, comet,
		0); got != (floor{303, 403, false}) {
		t.Errorf("after lost slots got %+v", got)
	}
}

func TestBlockTimesCountFromThePlan(t *testing.T) {
	h := newHistory(t)
	h.Record.Ledgers[0].Blocks[99].CutUs = h.at(102)
	h.ShownUs = map[int]map[uint32]int64{0: {25: h.at(25.51), 100: h.at(102.53)}}
	r := h.report()
	if got := r.Blocks; got.AttestedMS.Mean != 20 || got.LostSlots != 2 || r.Windows[0].Blocks.AttestedMS.Max != 10 {
		t.Errorf("got %+v, and %+v in the window", got, r.Windows[0].Blocks)
	}
}

func TestRefusedAndExpiredClearCallsAreInfinitelyLate(t *testing.T) {
	expired, short := onTime(gate, 3), onTime(gate, 4)
	expired.reason, expired.timeoutS = contract.Expired, 6
	short.reason, short.timeoutS = contract.Expired, 5 // Under twice its floor of 3 s.
	h := newHistory(t)
	h.add(onTime(gate, 1), call{pair: gate, at: 1.5}, expired, short, onTime(gate, 5))
	r := h.report()
	if want := (Counts{
		Offered: 5, Saved: 4, Refused: 1, Executed: 2, RolledBack: 2, Expired: 2, Clear: 4,
	}); r.Counts != want || r.OnFloor != 0.5 {
		t.Errorf("counts %+v, on floor %v", r.Counts, r.OnFloor)
	}
	encoded, err := json.Marshal(r.ExcessMS)
	if err != nil || string(encoded) != `{"p50":2,"p99":null,"p999":null,"max":null,"mean":null}` {
		t.Errorf("excess is %s, %v", encoded, err)
	}
}

func TestStallExcusesItsOwnPairUntilDrained(t *testing.T) {
	h := newHistory(t)
	for block := uint32(1); block <= 16; block++ {
		held := onTime(gate, block)
		if block >= 6 && block <= 10 { // The stall lasts from block 7 to block 11.
			held.decided, held.settled = 11, 12
		}
		if block == 6 {
			held.stallS = 4
		}
		h.add(held, onTime(lane, block))
	}
	if got, want := h.clearSeconds(gate), "cccc.........ccc"; got != want {
		t.Errorf("the stalled pair: %s, want %s", got, want)
	}
	if got := h.clearSeconds(lane); strings.Contains(got, ".") {
		t.Errorf("another lane: %s", got)
	}
	if got := h.report().CatchUpS["gate"]; got != 1.502 {
		t.Errorf("caught up in %v s", got)
	}
}

func TestOnlyLedgerFaultsExcuseAndOnlyTheirRoutes(t *testing.T) {
	for name, test := range map[string]struct {
		faulted     []int
		gate, other string
	}{
		"destination": {[]int{1}, "ccc..........ccc", "cccccccccccccccc"},
		"source":      {[]int{0}, "ccc..........ccc", "ccc......ccccccc"},
		"relays":      {nil, "cccccccccccccccc", "cccccccccccccccc"},
	} {
		h := newHistory(t)
		h.Events = []fault.Event{{
			Name: "cut", StartUs: h.at(6.2), EndUs: h.at(9.2), Faulted: test.faulted, Touched: test.faulted,
		}}
		for block := uint32(1); block <= 16; block++ {
			held := onTime(gate, block)
			if block >= 6 && block <= 9 {
				held.decided, held.settled = 11, 12
			}
			h.add(held, onTime(other, block))
		}
		if gate, other := h.clearSeconds(gate), h.clearSeconds(other); gate != test.gate || other != test.other {
			t.Errorf("%s: clear are %s and %s, want %s and %s", name, gate, other, test.gate, test.other)
		}
		if got := h.report().CatchUpS["cut"]; math.Abs(float64(got)-3.302) > 1e-9 {
			t.Errorf("%s: caught up in %v s", name, got)
		}
	}
}

func TestDistantExcessAllowsOnlyTheDelayBetweenSites(t *testing.T) {
	h := newHistory(t)
	// A hop of 0.6 s misses the block that is cut 0.5 s after finality.
	h.Plan.Sites = []scenario.Site{{Name: "west"}, {Name: "east", RoundTripMS: []float64{1200}}}
	for i, site := range []string{"west", "east", "west"} {
		h.Network.Ledgers[i].Site = site
	}
	h.add(call{pair: gate, at: 0.5, saved: 1, decided: 3, settled: 5},
		call{pair: other, at: 0.5, saved: 1, decided: 3, settled: 4})
	if r := h.report(); r.ExcessMS.Max != 2002 || r.DistantExcessMS.P50 != 2 || r.DistantExcessMS.Max != 1002 {
		t.Errorf("excess is %+v, and %+v with the distance", r.ExcessMS, r.DistantExcessMS)
	}
}

func TestCostsAddUpMachinesAndFollowWindows(t *testing.T) {
	h := newHistory(t)
	h.add(onTime(gate, 1), onTime(gate, 21))
	sample := func(second time.Duration, cpu float64, resident int64, deliveries uint64) testbed.Sample {
		return testbed.Sample{
			At: second * time.Second, MachineCPU: 2 * cpu, MachineCores: 2, Relay: testbed.Usage{
				CPU: cpu, Resident: resident * mib, Largest: resident * mib, Private: resident * mib / 2,
			}, Deliveries: deliveries, Duplicates: 1,
		}
	}
	machine := []testbed.Sample{sample(0, 5, 10, 1), sample(20, 6, 30, 2), sample(30, 9, 20, 3), sample(40, 10, 50, 4)}
	h.Machines = []Machine{
		{Name: "a", Samples: machine},
		{Name: "b", Samples: machine, RoundTrip: time.Second, ClockOffset: -time.Millisecond},
	}
	r := Build(h.Run, &check.Report{Saved: 2})
	if r.CPU.Total != 5e6 || r.RSS.Total != 100 || r.RSS.RelayMax != 50 || r.StepsPerCall != 150 ||
		r.DuplicateDeliveries != 0 {
		t.Errorf("the run: %+v", r.Section)
	}
	if w := r.Windows[0]; w.CPU.Relay != 6e6 || w.RSS.Total != 60 || w.RSS.Private != 30 ||
		w.StepsPerCall != 30 || w.Cores != 0.6 {
		t.Errorf("the window: %+v", w)
	}
	if got, want := r.Windows[0].Hosts[1],
		(Host{Name: "b", Cores: 2, Busy: 0.3, RoundTripMS: 1000, ClockOffsetMS: -1}); got != want {
		t.Errorf("the second host is %+v, want %+v", got, want)
	}
}

func TestDiskIsKeptOverTheSecondHalfAndWrittenThroughout(t *testing.T) {
	h := newHistory(t)
	h.add(onTime(gate, 1), onTime(gate, 21), onTime(gate, 31), onTime(gate, 32))
	sample := func(second time.Duration, written uint64, kept int64) testbed.Sample {
		return testbed.Sample{
			At: second * time.Second, Ledger: testbed.Usage{Written: written, Resident: 1},
			Space: testbed.Space{Kept: kept, Archived: 2 * kept},
		}
	}
	h.Machines[0].Samples = []testbed.Sample{
		sample(0, 100, 10), sample(20, 200, 50), sample(30, 400, 70), sample(60, 800, 100), sample(70, 900, 999),
	}
	if r := Build(h.Run, &check.Report{Saved: 4}); r.Disk != (Disk{Written: 200, Kept: 15, Archived: 30}) ||
		r.Windows[0].Disk != (Disk{Written: 200, Kept: 20, Archived: 40}) {
		t.Errorf("got %+v, and %+v in the window", r.Disk, r.Windows[0].Disk)
	}
}

func TestQuantileIsExactAcrossLists(t *testing.T) {
	lists := make([][]int64, 7)
	for i := range int64(1000) {
		lists[i%7] = append(lists[i%7], (i-9)*1000)
	}
	if got := quantiles(lists); got != (Quantiles{490, 980, 989, 990, 490.5}) {
		t.Errorf("got %+v", got)
	}
}

func TestAMissAfterAFaultIsNotItsBacklog(t *testing.T) {
	h := newHistory(t)
	h.Events = []fault.Event{{Name: "rotate", StartUs: h.at(4.7), EndUs: h.at(4.8), Faulted: []int{1}}}
	for block := uint32(1); block <= 9; block++ {
		late := onTime(gate, block)
		if block == 5 {
			late.settled++
		}
		h.add(late)
	}
	if got, want := h.clearSeconds(gate), "cc...cccc"; got != want {
		t.Errorf("clear are %s, want %s", got, want)
	}
}

func TestALedgerWithNoGatewayIsExcusedOnlyForTheCallsThatNeedOne(t *testing.T) {
	for unserved, want := range []string{"ccc......ccccccc", "cccccccccccccccc"} {
		h := newHistory(t)
		h.Events = []fault.Event{{Name: "both", StartUs: h.at(6.2), EndUs: h.at(9.2), Unserved: []int{unserved}}}
		for block := uint32(1); block <= 16; block++ {
			h.add(onTime(gate, block))
		}
		if got := h.clearSeconds(gate); got != want || len(h.report().Faults[0].Unserved) != 1 {
			t.Errorf("with ledger %d unserved, clear are %s, want %s", unserved, got, want)
		}
	}
}

func TestAPhaseThatFerryChoseIsFoundFromTheBlocks(t *testing.T) {
	var blocks []record.Block
	for _, us := range []int64{100, 1995, 2300, 3001, 3996, 4400, 5010} {
		blocks = append(blocks, record.Block{CutUs: us})
	}
	if got := usualPhase(blocks, 1000); got != 995 {
		t.Errorf("got %d", got)
	}
}
