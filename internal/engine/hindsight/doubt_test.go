package hindsight

import (
	"context"
	"errors"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// historyOf makes a call from port for each payload, of which bank acks the first. It returns the head after each.
func historyOf(t *testing.T, payloads ...string) (port *brokertest.Ledger, heads []route.Cursor) {
	services := map[string]contract.Contract{"app": {
		Execute: func(contract.Context, contract.Call) ([]byte, error) { return nil, nil },
	}}
	ledgers := brokertest.New(t, brokertest.Terms(),
		brokertest.Spec{Name: "port", Services: services}, brokertest.Spec{Name: "bank", Services: services})
	port, bank := ledgers[0], ledgers[1]
	for i, payload := range payloads {
		port.Do(txn.Op{
			Kind: txn.Send, Service: "app", Key: payload, Peer: contract.Address{Ledger: "bank", Service: "app"},
			Body: []byte(payload),
		})
		head, _, _ := port.View().Outgoing("bank")
		if heads = append(heads, head); i == 0 {
			bank.Receive(port)
			port.Receive(bank)
		}
	}
	return port, heads
}

func TestAPeersCursorPassesOnlyIfTheStateHasMadeItB1(t *testing.T) {
	port, own := historyOf(t, "first", "second", "third")
	_, later := historyOf(t, "first", "lost", "third", "fourth")
	_, earlier := historyOf(t, "lost")
	for name, c := range map[string]struct {
		taken  route.Cursor
		isLost bool
	}{
		"acked":                      {own[0], false},
		"unacked":                    {own[1], false},
		"the head":                   {own[2], false},
		"the head, with no link":     {route.Cursor{Segment: own[2].Segment}, false},
		"another than the acked":     {earlier[0], true},
		"another than an unacked":    {later[1], true},
		"the same, after a lost one": {later[2], true},
		"past the head":              {later[3], true},
		"past it, with no link":      {route.Cursor{Segment: later[3].Segment}, true},
	} {
		if err := CheckTaken(port.View(), "bank", c.taken); errors.Is(err, sighting.ErrLostSegment) != c.isLost {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPeerThatGivesNoLinkVouchesForNoOtherSegmentB1(t *testing.T) {
	port, _ := historyOf(t, "first", "second")
	_, lost := historyOf(t, "first", "lost")
	var wrong error
	if CheckTaken(port.View(), "bank", route.Cursor{Segment: lost[1].Segment}) == nil {
		wrong = errors.New("it counts as heard")
	}
	openbug.Shows(t, "Under rules 7, a snapshot that takes the bucket back too can deny a call", wrong)
}

// checkUnread has a keeper show block 5, which a node whose generation began at a base cannot read.
func checkUnread(n *node, base, found uint64, isPartial bool) error {
	search, err := Open(n.disk, "/", attest.NewVerifiers(), nil)
	n.check(err)
	own := Chain{
		Tip: n.tip, Partial: isPartial, Generation: generation.Generation{Height: base},
		Block:        func(context.Context, uint64) (*ledgerv1.Block, error) { return nil, errors.New("no block") },
		RetiredAfter: func(uint64) ([]route.TrustRoot, error) { return nil, nil },
	}
	own.Found = found
	return search.CheckWitness(n.t.Context(), own.Tip, own, "bank", [][]byte{n.block(5, ago(time.Minute))})
}

func TestABlockThatANodeHasYetToCopyKeepsItsWitnessUnheardB1(t *testing.T) {
	onNode(t, func(n *node) {
		for _, base := range []uint64{0, 7} {
			if err := checkUnread(n, base, 0, false); !errors.Is(err, errUnread) {
				n.t.Errorf("base %d, after a copy of the state: %v", base, err)
			}
			if err := checkUnread(n, base, 8, true); !errors.Is(err, errUnread) {
				n.t.Errorf("base %d, after a restart amid the copy: %v", base, err)
			}
		}
	})
}

func TestABlockThatALedgerCannotReadKeepsItsWitnessUnheardB1(t *testing.T) {
	onNode(t, func(n *node) {
		var wrong error
		if checkUnread(n, 7, 8, false) == nil {
			wrong = errors.New("it counts as heard")
		}
		openbug.Shows(n.t, "A snapshot with its bucket can deny a call if a later block is lost too", wrong)
	})
}
