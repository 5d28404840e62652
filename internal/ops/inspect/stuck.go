package inspect

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/skip"
)

// noteStuck records the run that most of the ledger's nodes are stuck in, if any are.
func (l *Ledger) noteStuck(answers []probed) {
	nodes := map[string][]string{}
	for _, answer := range answers {
		run := answer.said.GetStuckHandler()
		nodes[run] = append(nodes[run], answer.Name)
		if run != "" && len(nodes[run]) > len(l.StuckNodes) {
			l.StuckHandler, l.StuckNodes, l.Skip = run, nodes[run], skipCommand(answer.said.GetStuckOrder())
		}
	}
}

// skipCommand is the command line that gives an order, or empty if that is none. A key is an app's text, and the
// rest is one node's word, so each is made safe for a shell.
func skipCommand(encoded []byte) string {
	orders := skip.Decode(encoded)
	if len(orders) != 1 {
		return ""
	}
	order := orders[0]
	words := []string{"ferry admin skip"}
	if order.Pair.Lane != 0 {
		words = append(words, fmt.Sprint("--lane ", order.Pair.Lane))
	}
	call := strconv.FormatUint(order.Index, 10)
	if order.ByKey() {
		call = order.Key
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
		"correct the contract, and restart every node with it; docs/runbook.md has the conditions")
	if l.Skip != "" {
		f.Next = fmt.Sprintf("wait if it is only slow, or skip it for this one call with `%s`", l.Skip)
	}
	if 3*len(l.StuckNodes) < nodes {
		f.Next = fmt.Sprintf("restart %s, since so few nodes prove nothing; if they all run and no block comes: %s",
			strings.Join(l.StuckNodes, ", "), f.Next)
	}
	return f
}
