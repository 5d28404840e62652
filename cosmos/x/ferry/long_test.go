package ferry_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/examples/inspection"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// L2, L3, L5, L6: the chain runs the broker for a timer or a deadline, though no transaction comes.
func TestAContractDefersCallsOnAChain(t *testing.T) {
	world := ledgertest.NewWorld("peer")
	world.Contracts = maps.Clone(world.Contracts)
	world.Contracts["desk"] = inspection.Customs(time.Minute)
	world.Genesis.Services = append(world.Genesis.Services,
		registry.Service{Name: "desk", Contract: "desk", Callers: []string{"*"}})
	f := fixtureOf(t, world)
	params := f.status().Params
	params.EmptyBlocks = false
	f.want(f.block(f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})), nil)
	f.block(f.submit(f.peer.LongCalls("desk", time.Now().Add(time.Hour), "X1", "X2")))
	verdicts := f.verdicts()
	approval := txn.Op{Kind: txn.Invoke, Service: "desk", Key: "k", Body: []byte("pass X1")}
	f.block(f.submit(f.batch(world.Gateway, approval)))
	verdicts = append(verdicts, f.verdicts()...)
	f.now = time.Now().Add(2 * time.Hour)
	f.block()
	verdicts = append(verdicts, f.verdicts()...)

	var logs []string
	for log, err := range event.Logs(f.record(f.status().Height).GetLogs()) {
		must(t, err)
		logs = append(logs, string(log.Data))
	}
	want := []contract.Reason{contract.Pending, contract.Pending, contract.Executed, contract.Expired}
	if !slices.Equal(verdicts, want) || !slices.Equal(logs, []string{"overdue X2", "expired X2"}) {
		t.Errorf("the verdicts are %v, and the last block logged %q", verdicts, logs)
	}
}
