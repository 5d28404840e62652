package inspect

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/skip"
)

// stuckCall is the nodes that name one call, and the heights that they give it.
type stuckCall struct {
	nodes   []string
	heights map[uint64]int
	// differing counts those that say it is not deterministic.
	differing int
}

// noteStuck records the call that most of the ledger's nodes are stuck in or rest, if there is one. It words that from
// their orders, and gives the command only if one of those nodes must be sound.
func (l *Ledger) noteStuck(answers []probed, seats light.Set, height uint64) {
	type name struct {
		call skip.Call
		// sentence is for a node that takes no orders.
		sentence string
	}
	calls, most, best := map[name]stuckCall{}, name{}, stuckCall{}
	for _, answer := range answers {
		order, named := skip.Order{}, name{sentence: answer.said.GetStuckHandler()}
		if orders := skip.Decode(answer.said.GetStuckOrder()); len(orders) == 1 {
			order, named = orders[0], name{call: orders[0].Call}
		}
		if named == (name{}) {
			continue
		}
		c, known := calls[named]
		if !known {
			c.heights = map[uint64]int{}
		}
		c.nodes = append(c.nodes, answer.Name)
		c.heights[order.Height]++
		if strings.HasSuffix(answer.said.GetStuckHandler(), skip.Differs) {
			c.differing++
		}
		calls[named] = c
		if cmp.Or(seats.Count(c.nodes...)-seats.Count(best.nodes...), len(c.nodes)-len(best.nodes)) > 0 {
			most, best = named, c
		}
	}
	l.StuckHandler, l.StuckNodes, l.surelyStuck = most.sentence, best.nodes, seats.Vouch(best.nodes...)
	if l.stuckDiffers = 2*best.differing > len(best.nodes); most.call == (skip.Call{}) {
		return
	}
	distance := func(h uint64) uint64 { return max(h, height+1) - min(h, height+1) }
	at := slices.MinFunc(slices.Sorted(maps.Keys(best.heights)), func(a, b uint64) int {
		return cmp.Or(best.heights[b]-best.heights[a], cmp.Compare(distance(a), distance(b)))
	})
	order := skip.Order{Height: at, Call: most.call}
	if l.StuckHandler = sentenceOf(order); seats.Count(best.nodes...) >= seats.Enough() {
		l.Skip = skipCommand(order)
	}
}

func sentenceOf(order skip.Order) string {
	if order.ByKey() {
		return fmt.Sprintf("%v, in block %d", order.Call, order.Height)
	}
	return broker.Run{
		Height: order.Height, Service: order.Service(), Handler: order.Handler, Pair: order.Pair, Index: order.Index,
	}.String()
}

// skipCommand is the command line that gives an order. A key is an app's text, so each word is made safe for a shell.
func skipCommand(order skip.Order) string {
	words := []string{"ferry admin skip"}
	if order.Pair.Lane != 0 {
		words = append(words, fmt.Sprint("--lane ", order.Pair.Lane))
	}
	call := strconv.FormatUint(order.Index, 10)
	if order.ByKey() {
		call = order.Key
	} else if order.Key != "" {
		words = append(words, "--mark", hint.Quote(order.Key))
	}
	// No argument can hold a NUL, and a backtick would seem to end the command in doctor's report.
	if strings.ContainsAny(call, "\x00`") {
		words, call = append(words, "--hex"), hex.EncodeToString([]byte(call))
	}
	if strings.HasPrefix(call, "-") {
		words = append(words, "--")
	}
	height := strconv.FormatUint(order.Height, 10)
	for _, argument := range []string{height, order.Handler, order.Pair.From.String(), order.Pair.To.String(), call} {
		words = append(words, hint.Quote(argument))
	}
	return strings.Join(words, " ")
}

func stuck(l *Ledger, nodes int) Finding {
	f := ledgerFinding(StuckHandler, l,
		fmt.Sprintf("this has not returned on %d of its %d nodes: %q", len(l.StuckNodes), nodes, l.StuckHandler),
		"correct the contract, and restart every node with it; docs/on-call/runbook.md has the conditions")
	if l.Skip != "" {
		f.Next = fmt.Sprintf("wait if it is only slow, or skip it for this one call with `%s`; after 10 s the nodes "+
			"quarantine its pair, and a restart of them all tries it again", l.Skip)
	}
	if l.stuckDiffers {
		f = ledgerFinding(StuckHandler, l,
			fmt.Sprintf("this is quarantined on %d of its %d nodes: %q%s", len(l.StuckNodes), nodes, l.StuckHandler,
				skip.Differs),
			`give the nodes one program, whose contract is deterministic; see "Validators that disagree" in `+
				"docs/on-call/runbook.md")
		if l.Skip != "" {
			f.Next = fmt.Sprintf("skip it for this one call with `%s`, or %s", l.Skip, f.Next)
		}
	}
	if 3*len(l.StuckNodes) < nodes {
		f.Next = fmt.Sprintf("restart %s, since so few nodes prove nothing; if they all run and no block comes: %s",
			strings.Join(l.StuckNodes, ", "), f.Next)
	}
	return f
}
