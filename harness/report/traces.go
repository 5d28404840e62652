package report

import (
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/ferry/harness/scenario"
)

// sampleEvery thins out the calls that were neither slow nor missed.
const sampleEvery = 32

// SaveTraces writes what Where was made from into dir, as tables that are small enough to take from a far machine.
func (r *Report) SaveTraces(dir string) error {
	t := r.tracer
	return errors.Join(
		saveTable(dir, "calls", func(row func(...any)) { t.callRows(row, &r.Where) }),
		saveTable(dir, "blocks", t.blockRows), saveTable(dir, "machines", t.machineRows),
		saveTable(dir, "nodes", t.nodeRows))
}

func saveTable(dir, name string, rows func(row func(cells ...any))) error {
	file, err := os.Create(filepath.Join(dir, name+".csv.gz"))
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	table := csv.NewWriter(packed)
	rows(func(cells ...any) {
		texts := make([]string, len(cells))
		for i, cell := range cells {
			texts[i] = fmt.Sprint(cell)
		}
		_ = table.Write(texts) // Error reports it.
	})
	table.Flush()
	return errors.Join(table.Error(), packed.Close(), file.Close())
}

func (t *tracer) msOf(us int64) int64 { return (us - t.Start.UnixMicro()) / 1000 }

// callRows has every call that was among the slowest or was not served, and a sample of all. A row's weight is how many
// calls it stands for.
func (t *tracer) callRows(row func(...any), w *Where) {
	head := []any{
		"weight", "flow", "source", "destination", "sent_ms", "end", "bytes", "saved", "arrived", "decided", "settled",
	}
	for _, phase := range phases {
		head = append(head, phase.name)
	}
	row(append(head, "stolen_percent", "cause")...)
	for _, s := range t.sources {
		for id, call := range s.calls.All() {
			number, weight := id.Number(), 1
			if served(call) && !tookAtLeast(call, w.LatencyMS.P99) {
				if weight = sampleEvery; number%sampleEvery != 0 {
					continue
				}
			}
			flow, end, cause := t.classOf(int(call.Pair)), "unheard", ""
			if flow == nil {
				flow = &t.Plan.HotFlows[t.Plan.HotFlow(int(call.Pair))]
			}
			taken, whole := t.wayOf(s, number)
			if whole {
				end, cause = call.Reason.String(), t.cause(s, number, taken, w.worstPhase(taken))
			} else if call.Refused() {
				end = "unsaved"
			}
			cells := []any{
				weight, flow.Name, t.Network.Ledgers[s.number].Name, t.Network.Ledgers[s.destination(call)].Name,
				t.msOf(call.ScheduledUs), end, call.Spec.PayloadBytes,
			}
			for _, height := range t.heights(call, s.trails[number]) {
				cells = append(cells, height)
			}
			for _, us := range taken {
				cells = append(cells, (us+500)/1000)
			}
			row(append(cells, math.Round(100*t.stolenFrom(s, call)), cause)...)
		}
	}
}

func (t *tracer) blockRows(row func(...any)) {
	row("ledger", "height", "cut_ms", "attested_after_ms", "steps", "bytes")
	for number, l := range t.Network.Ledgers {
		for i, block := range t.sources[number].clocks[number].blocks {
			var after any = ""
			if shownUs, watched := t.ShownUs[number][uint32(i+1)]; watched {
				after = (shownUs - block.CutUs) / 1000
			}
			row(l.Name, i+1, t.msOf(block.CutUs), after, block.Steps, block.Bytes)
		}
	}
}

func (t *tracer) machineRows(row func(...any)) {
	head := []any{"machine", "second"}
	for _, figure := range machineFigures {
		head = append(head, figure.name)
	}
	row(head...)
	for _, m := range t.working() {
		for at := time.Duration(0); at+time.Second <= m.sampleAt(scenario.Forever).At; at += time.Second {
			u, cells := m.between(at, at+time.Second), []any{m.Name, at.Seconds()}
			for _, figure := range machineFigures {
				cells = append(cells, Number(figure.of(&u)).ratio(1))
			}
			row(cells...)
		}
	}
}

// nodeRows has each node's running totals at the edges of the windows.
func (t *tracer) nodeRows(row func(...any)) {
	head := []any{"node", "machine", "second"}
	for _, name := range stageNames {
		head = append(head, "count", name)
	}
	row(head...)
	edgesS := []float64{0, t.Plan.LoadS}
	for _, window := range t.Plan.Windows {
		edgesS = append(edgesS, window.WindowS[:]...)
	}
	for _, m := range t.working() {
		for _, second := range edgesS {
			for node, stages := range m.sampleAt(scenario.Seconds(second)).Stages {
				cells := []any{node, m.Name, second}
				for _, timed := range stages {
					cells = append(cells, int64(timed.Count), int64(1e3*timed.Seconds))
				}
				row(cells...)
			}
		}
	}
}
