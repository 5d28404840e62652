package broker_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// A node has about four blocks' writes in memory, and the chart gives it 2 GiB. Rules 7 count one key's writes as
// they do many keys', so one spares the test that memory.
func TestR9UnderRules7ABlocksWritesFitANode(t *testing.T) {
	value := make([]byte, broker.MaxWrittenBytes-100)
	write := func(ctx contract.Context, _ contract.Call) ([]byte, error) {
		ctx.Set("large", value)
		return nil, nil
	}
	services := map[string]contract.Contract{"app": {Execute: write}}
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services, Rules: 7},
		brokertest.Spec{Name: "b", Services: services, Rules: 7})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	f.b.Env.Bytes = 96 << 20
	f.a.Do(f.calls(0, many("", 140)...)...)
	var wrong error
	if mib := f.b.Receive(f.a).Stats.Decided * len(value) >> 20; mib > 512 {
		wrong = fmt.Errorf("one block's handlers have written %d MiB", mib)
	}
	openbug.Shows(t, "Under rules 7, the largest writes can end every node", wrong)
}
