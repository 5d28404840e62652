package hindsight

import (
	"errors"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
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
