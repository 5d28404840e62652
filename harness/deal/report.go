package deal

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/harness/scenario"
)

// Report is what became of a scenario's deals. docs/review/scenarios.md defines its terms.
type Report struct {
	Offered int `json:"offered"`
	Refused int `json:"refused"`
	Findings
	// Reasons counts the rollbacks that the clients heard.
	Reasons map[string]int `json:"reasons"`
	// DealMS is for the plain deals that committed, and CallMS for the ordinary calls among them. Both are of the
	// scenario's first window, if it has one.
	DealMS Latency `json:"deal_ms"`
	CallMS Latency `json:"call_ms"`
}

// Latency is in milliseconds.
type Latency struct {
	Mean int64 `json:"mean"`
	P50  int64 `json:"p50"`
	P99  int64 `json:"p99"`
}

func latencyOf(times []time.Duration) Latency {
	if len(times) == 0 {
		return Latency{}
	}
	slices.Sort(times)
	var total time.Duration
	for _, t := range times {
		total += t
	}
	return Latency{
		total.Milliseconds() / int64(len(times)), times[len(times)/2].Milliseconds(),
		times[len(times)*99/100].Milliseconds(),
	}
}

// Report comes after Run, with a judge that has had every block.
func (l *Load) Report(judge *Judge) *Report {
	report, window := &Report{Reasons: map[string]int{}}, scenario.Range{0, l.plan.LoadS}
	if len(l.plan.Windows) > 0 {
		window = l.plan.Windows[0].WindowS
	}
	times := map[bool][]time.Duration{}
	for number, r := range l.requests {
		if at := r.due.Seconds(); r.fate == Executed && r.plain && at >= window[0] && at < window[1] {
			times[r.isCall] = append(times[r.isCall], r.heard-r.due)
		}
		if r.isCall {
			continue
		}
		judge.Heard(l.plan.Ledgers[r.source].Name, l.key(number), r.fate)
		if report.Offered++; r.fate == Refused {
			report.Refused++
		} else if r.fate == RolledBack {
			report.Reasons[strings.ToLower(strings.TrimPrefix(r.reason.String(), "REASON_"))]++
		}
	}
	report.Findings, report.DealMS, report.CallMS = judge.Findings(), latencyOf(times[false]), latencyOf(times[true])
	if unheard := l.Open(); unheard > report.Unresolved {
		report.Unresolved = unheard
		report.Examples = append(report.Examples, "a client heard neither a refusal nor an outcome")
	}
	return report
}

// Err is that of the findings, and nil for nil.
func (r *Report) Err() error {
	if r == nil {
		return nil
	}
	return r.Findings.Err()
}

// WriteText writes nothing for nil.
func (r *Report) WriteText(out io.Writer) {
	if r == nil {
		return
	}
	fmt.Fprintf(out, "deals: %d offered, %d refused, %d committed, %d rolled back %v, %d unresolved, %d violations\n",
		r.Offered, r.Refused, r.Committed, r.RolledBack, r.Reasons, r.Unresolved, r.Violations)
	fmt.Fprintf(out, "  mean, p50 and p99 in ms: a deal %d, a call beside it %d\n", r.DealMS, r.CallMS)
	for _, example := range r.Examples {
		fmt.Fprintf(out, "  %s\n", example)
	}
}
