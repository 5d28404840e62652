package report

import (
	"compress/gzip"
	"encoding/csv"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
)

// watchBlocks has each block shown half a second after its cut.
func (h *history) watchBlocks() {
	h.ShownUs = map[int]map[uint32]int64{}
	for number, ledger := range h.Record.Ledgers {
		h.ShownUs[number] = map[uint32]int64{}
		for i, block := range ledger.Blocks {
			h.ShownUs[number][uint32(i+1)] = block.CutUs + 500_000
		}
	}
}

// spreadOut gives each ledger's node a machine of two cores. Every second adds what spent says to its account.
func (h *history) spreadOut(spent func(host string, second int) testbed.Kernel) {
	h.Machines = nil
	for number, host := range []string{"a", "b", "c"} {
		h.Network.Ledgers[number].Nodes = []netfile.Node{{Name: "on-" + host, Address: host + ":1"}}
		m, sum := Machine{Name: host, StartUp: time.Duration(number+1) * time.Second}, testbed.Kernel{}
		for second := range 61 {
			m.Samples = append(m.Samples, testbed.Sample{
				At: time.Duration(second) * time.Second, Kernel: sum, Ledger: testbed.Usage{CPU: sum.User},
			})
			k := spent(host, second)
			sum.User, sum.Stolen, sum.DiskStall = sum.User+k.User, sum.Stolen+k.Stolen, sum.DiskStall+k.DiskStall
			sum.Idle += 2 - k.User - k.Stolen
		}
		h.Machines = append(h.Machines, m)
	}
}

func calmly(string, int) testbed.Kernel { return testbed.Kernel{User: 0.5} }

func TestPhasesAddUpToTheLatencyHoweverLateABlockIsSeen(t *testing.T) {
	h := newHistory(t)
	h.watchBlocks()
	h.add(call{pair: gate, at: 0.75, saved: 1, decided: 4, settled: 6})
	h.Record.Ledgers[1].Arrivals = []record.Arrival{{Pair: gate, Last: 1, Height: 2}, {Pair: gate, Last: 2, Height: 3}}
	check := func(want [len(phases)]Number) {
		t.Helper()
		for p, phase := range h.report().Where.Phases {
			if phase.CallsMS.P50 != want[p] || phase.SlowestMS != want[p] || phase.LedgersMS.Max != want[p] {
				t.Errorf("want %v ms in %+v", want[p], phase)
			}
		}
	}
	check([...]Number{250, 500, 500, 2000, 500, 1500, 500, 2})
	h.ShownUs[0][1] = h.at(30)
	delete(h.ShownUs, 1)
	check([...]Number{250, 1000, 0, 2000, 0, 2000, 500, 2})
}

func TestASlowCallIsPutDownToWhatMetItsWorstPhase(t *testing.T) {
	// The call waits from 11.5 s to 15 s for a block of the ledger on b.
	during := func(host string, from, to int, k testbed.Kernel) func(string, int) testbed.Kernel {
		return func(asked string, second int) testbed.Kernel {
			if asked == host && from <= second && second < to {
				return k
			}
			return calmly(asked, second)
		}
	}
	for name, c := range map[string]struct {
		spent   func(string, int) testbed.Kernel
		restart string
		rejoin  time.Duration
		want    string
	}{
		"calm":                    {spent: calmly, want: byWaiting},
		"stolen":                  {spent: during("b", 11, 15, testbed.Kernel{Stolen: 1}), want: byTheft},
		"stolen at another time":  {spent: during("b", 20, 30, testbed.Kernel{Stolen: 2}), want: byWaiting},
		"stolen from a third":     {spent: during("c", 11, 15, testbed.Kernel{Stolen: 2}), want: byWaiting},
		"full":                    {spent: during("b", 10, 17, testbed.Kernel{User: 1.9}), want: byWork},
		"disk":                    {spent: during("b", 10, 17, testbed.Kernel{DiskStall: 0.9}), want: byDisk},
		"a node has yet to vote":  {spent: calmly, restart: "on-b", rejoin: 9 * time.Second, want: byFault},
		"a node has voted":        {spent: calmly, restart: "on-b", rejoin: time.Second, want: byWaiting},
		"a third's node restarts": {spent: calmly, restart: "on-c", rejoin: 9 * time.Second, want: byWaiting},
	} {
		h := newHistory(t)
		h.watchBlocks()
		h.spreadOut(c.spent)
		h.add(onTime(gate, 1), onTime(gate, 2), call{pair: gate, at: 10.5, saved: 11, decided: 15, settled: 16})
		if c.restart != "" {
			h.Events = []fault.Event{{
				Name: "patch", StartUs: h.at(4), EndUs: h.at(5), Targets: []string{c.restart},
				Rejoins: map[string]time.Duration{c.restart: c.rejoin},
			}}
		}
		if w := h.report().Where; w.Causes[c.want] != 1 || w.Phases[2].Blamed != 1 || w.Phases[2].SlowestMS != 3500 {
			t.Errorf("%s: the causes are %v, and the phase is %+v", name, w.Causes, w.Phases[2])
		}
	}
}

func TestMachinesAreSpreadAndCallsBandedByStolenTime(t *testing.T) {
	h := newHistory(t)
	h.spreadOut(func(host string, _ int) testbed.Kernel {
		return testbed.Kernel{User: 0.5, Stolen: map[string]float64{"b": 0.125, "c": 1}[host]}
	})
	h.Machines[0].Samples[60].Stages = map[string]testbed.Stages{"on-a": {testbed.Copying: {Count: 4, Seconds: 0.25}}}
	h.Machines = append(h.Machines, Machine{Name: "leader", Samples: make([]testbed.Sample, 1)})
	h.add(onTime(gate, 1), onTime(gate, 60), call{pair: other, at: 3})
	r := h.report()
	if got := r.Where.Machines[3]; got != (Spread{"stolen, %", 18.75, 6.25, 50, 50, "c"}) {
		t.Errorf("the machines have %+v", got)
	}
	if got := r.Where.Nodes[testbed.Copying]; got.Max != 62.5 || got.Last != "on-a" {
		t.Errorf("the nodes have %+v", got)
	}
	if bands := r.Where.ByStolen; bands[1].Calls != 2 || bands[1].LatencyMS.Max != 3002 || bands[4].Calls != 1 ||
		bands[4].LatencyMS.P50 != milliseconds(never) {
		t.Errorf("the bands are %+v", bands)
	}
	if got := r.FinishedS; got[0] != (Spread{"hosts started", 2, 2, 3, 3, "c"}) || got[1].Max != 2.502 {
		t.Errorf("the steps finished at %+v", got)
	}
}

func TestTheTraceKeepsEveryMissedCall(t *testing.T) {
	h, dir := newHistory(t), t.TempDir()
	h.add(onTime(gate, 1), onTime(gate, 2), call{pair: other, at: 3},
		call{pair: gate, at: 10.5, saved: 11, decided: 15, settled: 16})
	if err := h.report().SaveTraces(dir); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(filepath.Join(dir, "calls.csv.gz"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(text).ReadAll()
	if err != nil || len(rows) != 4 || rows[1][0] != "32" || rows[2][5] != "unsaved" || rows[3][4] != "10500" {
		t.Errorf("the rows are %q: %v", rows, err)
	}
}
