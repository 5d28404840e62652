package report

import (
	"fmt"
	"io"
	"strings"
)

func (s Spread) text(decimals int) string {
	if s.Last == "" && s.P50 == s.Max {
		return s.Max.text(decimals)
	}
	return strings.TrimSpace(fmt.Sprint(s.P50.text(decimals), " ", s.P90.text(decimals), " ", s.Max.text(decimals), " ",
		s.Last))
}

// writeWhere has a column for each section, as the main table has.
func (r *Report) writeWhere(table io.Writer, sections []*Section) {
	row := func(name string, cell func(*Where) string) {
		fmt.Fprint(table, name)
		for _, section := range sections {
			fmt.Fprint(table, "\t", cell(&section.Where))
		}
		fmt.Fprintln(table)
	}
	heading := func(text string) { row(text, func(*Where) string { return "" }) }
	heading("a call's ms: p50, p99, mean of the slowest 1%")
	for p, phase := range phases {
		row("  "+phase.name, func(w *Where) string {
			own := w.Phases[p]
			return fmt.Sprint(own.CallsMS.P50.text(0), " ", own.CallsMS.P99.text(0), " ", own.SlowestMS.text(0))
		})
	}
	heading("a ledger's mean ms: half, 90%, the last")
	for p, phase := range phases {
		row("  "+phase.name, func(w *Where) string { return w.Phases[p].LedgersMS.text(0) })
	}
	heading("a node's mean: half, 90%, the last")
	for i, name := range stageNames {
		row("  "+name, func(w *Where) string { return w.Nodes[i].text(1) })
	}
	heading("a machine: half, 90%, the most")
	for i, figure := range machineFigures {
		row("  "+figure.name, func(w *Where) string { return w.Machines[i].text(1) })
	}
	heading("the slowest 1% lost most in")
	for p, phase := range phases {
		row("  "+phase.name, func(w *Where) string { return w.Phases[p].Blamed.percent() })
	}
	heading("and meanwhile")
	for _, name := range causeNames {
		row("  "+name, func(w *Where) string { return w.Causes[name].percent() })
	}
	heading("by time stolen: calls, p50, p99, p99.9")
	for i, edge := range stolenEdges {
		row(strings.Replace("  under "+Number(100*edge).text(0)+"%", "under inf%", "more", 1), func(w *Where) string {
			ms := w.ByStolen[i].LatencyMS
			return fmt.Sprint(w.ByStolen[i].Calls, " ", ms.P50.text(0), " ", ms.P99.text(0), " ", ms.P999.text(0))
		})
	}
	fmt.Fprint(table, "\nseconds until half, 90% and the last\n")
	for _, step := range r.FinishedS {
		fmt.Fprintf(table, "  %s\t%s\n", step.Name, step.text(1))
	}
	fmt.Fprintln(table)
}
