package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"tidewater.example/ferry/harness/audit/network"
)

// liarControl is the procedure that the program auditliar adds to a node. Only the first admin key may call it.
var liarControl = connect.Spec{Procedure: "/ferry.harness.Liar/Control", StreamType: connect.StreamTypeUnary}

// requiredLies are those that a liar must have told, for a pass beside it to mean something.
var requiredLies = []string{
	"forged answers", "misleading answers", "withheld answers", "late answers", "false refusals",
	"second proposals", "second votes",
}

// liar is a validator that lies. Gateways, relays and commands use it like any other, but the audit takes no
// evidence from it.
type liar struct {
	network.Process
	control *connect.Client
}

// setLiarsApart moves the nodes that are to lie out of the ledger's list.
func (l *ledger) setLiarsApart() error {
	key, err := l.network.Key("ledgers", l.Name, "admin.key")
	if err != nil {
		return err
	}
	lies := func(n *node) bool { return slices.Contains(l.Liars, n.Name) }
	for _, n := range l.nodes {
		if lies(n) {
			l.liars = append(l.liars, liar{n.Process, l.link(key, n.Process)})
		}
	}
	l.nodes = slices.DeleteFunc(l.nodes, lies)
	if 3*len(l.liars) >= len(l.Nodes) {
		return fmt.Errorf("%d liars are a third or more of the nodes of %s", len(l.liars), l.Name)
	}
	return nil
}

// incite tells a node to lie every second, since it is honest after each restart. It goes on lying after ctx ends.
func (l *ledger) incite(ctx context.Context, who liar) {
	told := map[string]uint64{}
	for pause(ctx, time.Second) {
		var response wrapperspb.BytesValue
		var reply struct{ Told map[string]uint64 }
		asking, cancel := context.WithTimeout(ctx, patience)
		err := who.control.CallUnary(asking, liarControl, wrapperspb.Bytes([]byte(`{"Lying": true}`)), &response)
		cancel()
		if err != nil || json.Unmarshal(response.Value, &reply) != nil {
			continue
		}
		for way, count := range reply.Told {
			told[way] += count
		}
	}
	fmt.Fprintln(l.Progress, who.Name, "told", told)
	for _, way := range requiredLies {
		l.found("liars", who.Name+" gave "+way, "true", fmt.Sprint(told[way] > 0))
	}
}
