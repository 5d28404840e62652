package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// window is one of the four that a call must fit. Those of a route leave some of the pair empty.
type window struct {
	what string
	pair escrow.Pair
}

type use struct{ calls, bytes uint64 }

func (j *court) windowsOf(pair escrow.Pair) map[window]use {
	from, _ := history.Split(pair.From)
	to, _ := history.Split(pair.To)
	terms := j.Ledgers[to].Terms
	half := use{terms.RouteCalls / 2, terms.RouteBytes / 2}
	return map[window]use{
		{"a pair", pair}: {terms.PairCalls, terms.PairBytes},
		{"a caller's half", escrow.Pair{From: pair.From, To: to}}: half,
		{"a callee's half", escrow.Pair{From: from, To: pair.To}}: half,
		{"a route", escrow.Pair{From: from, To: to}}:              {terms.RouteCalls, terms.RouteBytes},
	}
}

// checkWindows adds up what was unsettled after each block in which an app's call got its index. A call counts until
// its outcome. Its bytes are its payload's until its receipt, and then its result's. Receipts and outcomes of that
// block are taken to have come first, and handlers' calls last.
func (j *court) checkWindows() {
	type change struct {
		height uint64
		turn   int
		*call
		freed use
	}
	const frees, app, handler = 0, 1, 2
	receipts := j.receipts()
	changes, limits := map[window][]change{}, map[window]use{}
	for pair, calls := range j.pairs {
		for w, limit := range j.windowsOf(pair) {
			limits[w] = limit
			for _, c := range calls {
				saved := change{height: c.locked.Height, turn: app, call: c}
				if c.fromHandler() {
					saved.turn = handler
				}
				if changes[w] = append(changes[w], saved); c.outcome != nil {
					// The receipt may have come later, so a result counts for no more than its payload.
					kept := min(c.locked.Size, uint64(len(c.outcome.Result)))
					changes[w] = append(changes[w], change{receipts[c], frees, c, use{0, c.locked.Size - kept}},
						change{c.outcome.Height, frees, c, use{1, kept}})
				}
			}
		}
	}
	for w, list := range changes {
		slices.SortFunc(list, func(a, b change) int { return cmp.Or(cmp.Compare(a.height, b.height), a.turn-b.turn) })
		var open use
		for _, c := range list {
			if c.turn == frees {
				open = use{open.calls - c.freed.calls, open.bytes - c.freed.bytes}
				continue
			}
			if open = (use{open.calls + 1, open.bytes + c.locked.Size}); c.turn == handler {
				continue
			}
			if open.calls > limits[w].calls {
				j.broken("R8", "%v made %d unsettled calls on %s of %d", c.call, open.calls, w.what, limits[w].calls)
			}
			if open.bytes > limits[w].bytes {
				j.broken("R8", "%v made %d unsettled bytes on %s of %d", c.call, open.bytes, w.what, limits[w].bytes)
			}
			if open.bytes+c.locked.Size > limits[w].bytes {
				j.Seen[fmt.Sprintf("%s full of bytes", w.what)]++
			}
		}
	}
}

// settledBy returns the last index of a pair with an outcome at or before a height.
func (j *court) settledBy(pair escrow.Pair, height uint64) uint64 {
	calls := j.pairs[pair]
	return uint64(sort.Search(len(calls), func(i int) bool {
		return calls[i].outcome == nil || calls[i].outcome.Height > height
	}))
}
