package lanes_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/examples/lanes"
)

// cleared sends two steps for each of three shipments, the first of which is under inspection, and
// returns the steps that have an outcome a few blocks later.
func cleared(t *testing.T, laneOf func(shipment string) uint8) (steps []string) {
	network := contracttest.New(t, map[string]contract.Contract{
		"port/desk": {},
		"customs/desk": {Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
			if strings.HasPrefix(string(call.Payload), "S1") {
				return nil, contract.ErrNotReady
			}
			return call.Payload, nil
		}},
	})
	for _, step := range []string{"declare", "release"} {
		for _, shipment := range []string{"S1", "S2", "S3"} {
			call := contracttest.Call{
				From: "port/desk", To: "customs/desk", Lane: laneOf(shipment), Payload: []byte(shipment + " " + step),
			}
			if _, err := network.Send(call); err != nil {
				t.Fatal(err)
			}
		}
	}
	for range 5 {
		network.Run()
	}
	for _, outcome := range network.Outcomes("port/desk") {
		steps = append(steps, string(outcome.Result))
	}
	return steps
}

func TestAStalledShipmentHoldsOnlyItsLane(t *testing.T) {
	if steps := cleared(t, func(string) uint8 { return 0 }); len(steps) != 0 {
		t.Errorf("on one lane, %q passed the stalled shipment", steps)
	}
	want := []string{"S2 declare", "S3 declare", "S2 release", "S3 release"}
	if steps := cleared(t, lanes.Of); !slices.Equal(steps, want) {
		t.Errorf("on lanes by shipment, got %q, want %q", steps, want)
	}
}
