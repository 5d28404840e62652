package contract_test

import (
	"encoding/json"
	"testing"

	"tidewater.example/ferry/contract"
)

// Handlers keep these values as JSON in their state and timers. If a new field showed there while it is unused, a node
// of this build would execute a block differently from one of the last release.
func TestValuesEncodeAsInTheLastRelease(t *testing.T) {
	for _, c := range []struct {
		value any
		want  string
	}{
		{contract.Request{}, `{"To":{"Ledger":"","Service":""},"Lane":0,"Payload":null,"Timeout":0,` +
			`"Long":false,"Legs":null}`},
		{contract.Call{}, `{"From":{"Ledger":"","Service":""},"To":{"Ledger":"","Service":""},"Lane":0,` +
			`"Index":0,"Key":"","Payload":null,"Deadline":"0001-01-01T00:00:00Z","Waited":0,"Long":false,` +
			`"Deal":null}`},
		{contract.Outcome{}, `{"From":{"Ledger":"","Service":""},"To":{"Ledger":"","Service":""},"Lane":0,` +
			`"Index":0,"Key":"","Reason":0,"Result":null,"Deal":null,"Agreed":false}`},
		{contract.Completion{}, `{"From":{"Ledger":"","Service":""},"To":{"Ledger":"","Service":""},"Lane":0,` +
			`"Index":0,"Refuse":false,"Result":null}`},
		{contract.Leg{}, `{"To":{"Ledger":"","Service":""},"Lane":0,"Payload":null}`},
		{contract.Deal{}, `{"ID":"","Legs":null}`},
		{contract.Invocation{}, `{"Key":"","Token":"","Payload":null}`},
		{contract.Timer{}, `{"Due":"0001-01-01T00:00:00Z","Payload":null}`},
	} {
		if got, err := json.Marshal(c.value); err != nil || string(got) != c.want {
			t.Errorf("%T encodes as %s (%v), and the last release has %s", c.value, got, err, c.want)
		}
	}
}
