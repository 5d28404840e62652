package tally_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/tally"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func place(peer, callee string, index uint64) event.Place {
	return event.Place{Peer: peer, Pair: route.Pair{From: "pay", To: callee}, Index: index}
}

func outcomes(ageMs int64, reasons ...contract.Reason) (section []byte) {
	for _, reason := range reasons {
		o := event.Outcome{Place: place("bank", "vault", 1), Reason: reason, Timed: true, AgeMs: ageMs}
		section = o.AppendTo(section)
	}
	return section
}

func add(t *tally.Tally, after time.Duration, block *ledgerv1.Block) {
	block.TimeUnixMs = start.Add(after).UnixMilli()
	t.Add(block, start.Add(after), map[string]bool{"pay": true, "desk": true})
}

func equal(t *testing.T, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTimesAreSplitAtThePeersDecisionAndLeaveOutLongCalls(t *testing.T) {
	counted := tally.New(start)
	add(counted, time.Minute, &ledgerv1.Block{
		Outcomes: slices.Concat(outcomes(3_600_000, contract.Executed), outcomes(8000, contract.Executed)),
		Timing: &ledgerv1.Timing{
			LongOutcomes: []uint64{0}, AnsweredUnixMs: map[string]int64{"bank": start.UnixMilli() + 59_500},
		},
	})
	hour := counted.Recent(start.Add(2 * time.Minute)).Routes[0]
	equal(t, []any{hour.Hour.Reasons[0], hour.Hour.LongestMs, hour.Hour.ThereMs, hour.Hour.BackMs},
		[]int{2, 8000, 7500, 500})
	equal(t, hour.Calls[57:], []int{0, 2, 0})
	equal(t, len(counted.Recent(start.Add(61*time.Minute)).Routes), 0)
}

func TestAStreakEndsWithAnExecutedCallOrInTime(t *testing.T) {
	counted := tally.New(start)
	streak := func(after time.Duration, reasons ...contract.Reason) uint64 {
		add(counted, after, &ledgerv1.Block{Outcomes: outcomes(1, reasons...)})
		return counted.Recent(start.Add(after)).Flows[0].Streak
	}
	equal(t, streak(0, contract.Refused, contract.Executed, contract.Refused), 1)
	equal(t, streak(5*time.Minute, contract.Expired, contract.Cancelled), 2)
	equal(t, streak(6*time.Minute, contract.Executed, contract.Failed), 1)
	equal(t, len(counted.Recent(start.Add(17*time.Minute)).Flows), 0)
}

func TestAWorkersWaitRunsFromEachCallsOwnArrival(t *testing.T) {
	counted := tally.New(start)
	for i := range uint64(3) {
		offer := event.Offer{Place: place("port", "desk", 1), Last: i + 1}
		add(counted, time.Duration(i)*time.Second, &ledgerv1.Block{Offers: offer.AppendTo(nil)})
	}
	for i, want := range []int{10_000, 19_000, 28_000} {
		verdict, after := event.Verdict{Place: place("port", "desk", uint64(i+1))}, time.Duration(i+1)*10*time.Second
		add(counted, after, &ledgerv1.Block{Verdicts: verdict.AppendTo(nil)})
		equal(t, counted.Recent(start.Add(after)).Flows[0].LongestMs[i], want)
	}
}

func TestNamesThatCallersMakeUpAddNoSeries(t *testing.T) {
	const peers = 1000
	counted, block := tally.New(start), new(ledgerv1.Block)
	for i := range 50 * peers {
		call := place(fmt.Sprint("peer-", i%peers), fmt.Sprint("made-up-", i), 1)
		block.Verdicts = (&event.Verdict{Place: call, Reason: contract.UnknownService}).AppendTo(block.Verdicts)
		block.Outcomes = (&event.Outcome{Place: call, Reason: contract.UnknownService}).AppendTo(block.Outcomes)
	}
	add(counted, 0, block)
	equal(t, len(counted.Metrics("hub")), 3*peers+4)
	equal(t, len(counted.Recent(start).Flows), 2*17*peers)
}

func BenchmarkACall(b *testing.B) {
	counted, block := tally.New(start), new(ledgerv1.Block)
	const calls = 1000
	for i := range calls {
		call := place(fmt.Sprint("peer-", i/100), fmt.Sprint("service-", i%10), 1)
		block.Verdicts = (&event.Verdict{Place: call}).AppendTo(block.Verdicts)
		block.Outcomes = (&event.Outcome{Place: call, Timed: true, AgeMs: 1800}).AppendTo(block.Outcomes)
	}
	for b.Loop() {
		add(counted, 0, block)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*calls), "ns/call")
}
