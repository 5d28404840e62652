package process

import (
	"errors"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestACopyFindsACallWhoseDatedKeyIsForgotten(t *testing.T) {
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "port"}, brokertest.Spec{Name: "bank"})
	port, bank := ledgers[0], ledgers[1]
	sent, unsent := txn.NewDatedKey(port.Env.Time), txn.NewDatedKey(port.Env.Time)
	port.Do(txn.Op{Kind: txn.Send, Service: "echo", Key: sent, Peer: contract.Address{Ledger: "bank", Service: "echo"}})
	bank.Receive(port)
	port.Receive(bank)
	port.Env.Time = port.Env.Time.Add(2 * time.Hour)
	port.Do(txn.Op{Kind: txn.Cancel, Service: "echo", Key: "none"})
	s := &Stored{View: port.View(), name: "port", logged: map[uint64]*ledgerv1.Block{}}
	for _, block := range port.Blocks {
		s.Height++
		s.logged[s.Height] = &ledgerv1.Block{
			Height: s.Height, TimeUnixMs: block.TimeMs, Outcomes: block.Events.Outcomes,
		}
	}
	if stage := s.LookupKey("echo", sent).GetStage(); stage != ferryv1.Stage_STAGE_FORGOTTEN {
		t.Fatalf("the state still has the key, as %v", stage)
	}
	found, err := s.Lookup(t.Context(),
		&ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Service: "echo", Key: sent}}})
	if err != nil || found.GetCalls()[0].GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
		t.Errorf("found %v: %v", found, err)
	}
	if _, err := proof.Export(t.Context(), s, "echo", unsent); err == nil || errors.Is(err, proof.ErrNoCall) {
		t.Errorf("a key that is too old to tell gave %v", err)
	}
}
