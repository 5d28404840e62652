package check_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/record"
)

// turn is one call on a pair between ledgers with a block each second, by the seconds at which things happened to it.
type turn struct {
	saved, arrived, deadline, decided uint32
	reason                            contract.Reason
	spec                              app.Spec
}

const stallLimitS = 10

// wrongVerdicts judges a pair's calls, and counts the verdicts that had no grounds. A worker is shown the
// calls from an index on.
func wrongVerdicts(worker bool, shownFrom uint32, turns []turn) uint64 {
	r, port, bank := twoLedgers([]contract.Pair{portToBank("gate", 0)})
	port.Blocks = nil
	for second := range int64(100) {
		port.Blocks = append(port.Blocks, record.Block{TimeMs: 1000 * (second + 1), CutUs: 1e6 * (second + 1)})
	}
	bank.Blocks = slices.Clone(port.Blocks)
	bank.IntervalMs, bank.StallLimitsMs = 1000, map[string]int64{"pay": 1000 * stallLimitS}
	if worker {
		bank.Workers = map[string]uint32{"pay": 0}
	}
	client := r.AddClient(1)
	for i, call := range turns {
		index := uint32(i + 1)
		port.Runs = append(port.Runs, record.Run{
			Kind: app.Sent, ID: client.Add(record.Call{Spec: call.spec}), Index: index, Height: call.saved,
			Detail: 1000 * (call.deadline - call.saved),
		})
		if worker && call.arrived < call.decided {
			bank.Arrivals = append(bank.Arrivals, record.Arrival{Last: index, Height: call.arrived})
		}
		if worker && index >= shownFrom {
			bank.Offers = append(bank.Offers, record.Offer{Index: index})
		}
		bank.Verdicts = append(bank.Verdicts, record.Verdict{Index: index, Height: call.decided, Reason: call.reason})
	}
	return check.Check(r).ByKind[check.WrongVerdict]
}

func TestR5AndW4AreTheOnlyGroundsForAStall(t *testing.T) {
	const stalled, executed, expired = contract.Stalled, contract.Executed, contract.Expired
	none, forever := app.Spec{}, app.Spec{StallMs: app.StallForever}
	sends, brief := app.Spec{Behaviour: app.FollowOn}, app.Spec{StallMs: 1000 * stallLimitS}
	// An expiry at 6 s gives a margin of three blocks.
	late := turn{1, 2, 5, 6, expired, none}
	for _, test := range []struct {
		name   string
		worker bool
		turns  []turn
		wrong  uint64
	}{
		{"a worker away for the limit", true, []turn{{1, 2, 90, 12, stalled, none}}, 0},
		{"a worker away for a block less", true, []turn{{1, 2, 90, 11, stalled, none}}, 1},
		{"stalled on a late arrival", true, []turn{{1, 40, 90, 40, stalled, none}}, 1},
		{"each has its own limit", true, []turn{{1, 2, 90, 12, stalled, none}, {1, 2, 90, 22, stalled, none}}, 0},
		{"two share one limit", true, []turn{{1, 2, 90, 12, stalled, none}, {1, 2, 90, 21, stalled, none}}, 1},
		{"within the margin", true, []turn{late, {1, 2, 8, 6, stalled, none}}, 0},
		{"past the margin", true, []turn{late, {1, 2, 9, 6, stalled, none}}, 1},
		{"two expiries in one block", true, []turn{late, late, {1, 2, 9, 6, stalled, none}}, 1},
		{"a doubled margin", true, []turn{late, {1, 2, 9, 10, expired, none}, {1, 2, 15, 10, stalled, none}}, 0},
		{"a vote ends the doubling", true, []turn{
			late, {1, 6, 90, 7, executed, none}, {1, 6, 9, 10, expired, none}, {1, 6, 13, 10, stalled, none},
		}, 1},
		{"the doubling begins again in the block of that vote", true, []turn{
			late, {1, 5, 90, 6, executed, none}, {1, 5, 5, 6, expired, none}, {1, 5, 9, 10, expired, none},
			{1, 5, 15, 10, stalled, none},
		}, 0},
		{"and from the first margin", true, []turn{
			late, {1, 2, 90, 6, executed, none}, late, {1, 2, 9, 10, expired, none}, {1, 2, 16, 10, stalled, none},
		}, 1},
		{"within two blocks of the time that a vote took", true, []turn{
			{1, 2, 90, 7, executed, none}, {1, 2, 9, 10, expired, none}, {1, 2, 16, 10, stalled, none},
		}, 0},
		{"past those", true, []turn{
			{1, 2, 90, 7, executed, none}, {1, 2, 9, 10, expired, none}, {1, 2, 17, 10, stalled, none},
		}, 1},
		{"once votes are quick again", true, []turn{
			{1, 2, 90, 9, executed, none}, {9, 10, 90, 11, executed, none}, {28, 29, 29, 30, expired, none},
			{28, 29, 33, 30, stalled, none},
		}, 1},
		{"a margin over the limit", true, []turn{
			late, {1, 2, 9, 10, expired, none}, {1, 2, 16, 17, expired, none}, {1, 2, 27, 17, stalled, none},
		}, 1},
		{"a contract has no margin", false, []turn{late, {1, 2, 8, 6, stalled, forever}}, 1},
		{"a contract that is never ready", false, []turn{{20, 21, 90, 31, stalled, forever}}, 0},
		{"a contract given up early", false, []turn{{20, 21, 90, 25, stalled, forever}}, 1},
		{"a contract that is ready at the limit", false, []turn{{20, 21, 90, 31, stalled, brief}}, 1},
		{"a full window for the limit", false, []turn{{20, 21, 90, 31, stalled, sends}}, 0},
		{"a full window for a block", false, []turn{{20, 21, 90, 22, stalled, sends}}, 1},
	} {
		if got := wrongVerdicts(test.worker, 1, test.turns); got != test.wrong {
			t.Errorf("%s: %d wrong verdicts, want %d", test.name, got, test.wrong)
		}
	}
}

func TestW4GivesNoMarginToAWorkerThatCannotHaveBeenVoting(t *testing.T) {
	turns := []turn{
		{1, 2, 5, 6, contract.Expired, app.Spec{}},
		{1, 2, 8, 6, contract.Stalled, app.Spec{}},
		{19, 20, 90, 23, contract.Executed, app.Spec{}},
	}
	for shownFrom, want := range map[uint32]uint64{1: 0, 2: 0, 3: 1, 4: 1} {
		if got := wrongVerdicts(true, shownFrom, turns); got != want {
			t.Errorf("shown the calls from %d on: %d wrong verdicts, want %d", shownFrom, got, want)
		}
	}
}
