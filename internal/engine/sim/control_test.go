package sim

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) control(key ed25519.PrivateKey) simv1connect.ControlServiceClient {
	client, err := rpc.NewClient(rpc.ClientConfig{Address: f.address, Server: identity.Public(f.Key), Key: key})
	must(f.t, err)
	f.t.Cleanup(client.Close)
	return simv1connect.NewControlServiceClient(client.Client)
}

func errorOf[T any](_ T, err error) error { return err }

func TestOnlyTheAdminSetsFaults(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.serve()
	for name, key := range map[string]ed25519.PrivateKey{"the gateway": f.gateway, "a stranger": identity.NewKey()} {
		control := f.control(key)
		for i, err := range []error{
			errorOf(control.Halt(ctx, &simv1.HaltRequest{Halted: true})),
			errorOf(control.SkewClock(ctx, &simv1.SkewClockRequest{})),
			errorOf(control.Reorg(ctx, &simv1.ReorgRequest{})),
			errorOf(control.StaleReads(ctx, &simv1.StaleReadsRequest{})),
			errorOf(control.DropTransactions(ctx, &simv1.DropTransactionsRequest{})),
		} {
			if connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("%s, request %d: %v", name, i, err)
			}
		}
	}
}

func TestFaultsOutOfRangeAreRefused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.serve()
	control := f.control(f.admin)
	for i, err := range []error{
		errorOf(control.SkewClock(ctx, &simv1.SkewClockRequest{OffsetMs: math.MinInt64})),
		errorOf(control.Reorg(ctx, &simv1.ReorgRequest{Drop: 1.5})),
		errorOf(control.StaleReads(ctx, &simv1.StaleReadsRequest{Share: -1})),
		errorOf(control.DropTransactions(ctx, &simv1.DropTransactionsRequest{Share: math.NaN()})),
	} {
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("request %d: %v", i, err)
		}
	}
}

func TestHaltedLedgerAnswersReadsAndCutsNothing(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	s := f.serve()
	control := f.control(f.admin)
	must(t, errorOf(control.Halt(ctx, &simv1.HaltRequest{Halted: true})))
	from := time.Now()
	must(t, errorOf(control.SkewClock(ctx, &simv1.SkewClockRequest{OffsetMs: time.Hour.Milliseconds()})))
	until := f.Schedule.At(f.Schedule.After(from) + 5)
	wake.Sleep(ctx, time.Until(until))
	must(t, errorOf(s.Info(ctx, &ledgerv1.InfoRequest{})))
	must(t, errorOf(control.Halt(ctx, &simv1.HaltRequest{})))

	s.follow(t, 1, func(record *ledgerv1.Block) bool {
		cut := time.UnixMicro(record.GetCutUnixUs())
		if skew := time.UnixMilli(record.GetTimeUnixMs()).Sub(cut).Round(time.Second); cut.After(until) &&
			skew != time.Hour {
			t.Errorf("block %d has a skew of %v", record.GetHeight(), skew)
		}
		// A slot that is drawn during the halt may be cut just after it.
		if cut.After(from) && cut.Before(until.Add(-2*f.Schedule.Interval)) {
			t.Errorf("block %d was cut during the halt", record.GetHeight())
		}
		return cut.After(until)
	})
}

func TestStaleReadsFallBehind(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	s := f.serve()
	must(t, errorOf(f.control(f.admin).StaleReads(ctx, &simv1.StaleReadsRequest{Share: 1, Blocks: 200})))
	height, _, err := s.Transact(ctx, send("key"))
	must(t, err)
	found, err := s.Lookup(ctx, &ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Service: "app", Key: "key"}}})
	must(t, err)
	if found.GetHeight() >= height || found.GetCalls()[0].GetIndex() != 0 {
		t.Fatalf("a call of block %d was read at %d", height, found.GetHeight())
	}
}

func TestDroppedTransactionIsAcceptedAndNeverRuns(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	s := f.serve()
	must(t, errorOf(f.control(f.admin).DropTransactions(ctx, &simv1.DropTransactionsRequest{Share: 1})))
	batch := txn.Batch{
		Session: txn.Session{Signer: identity.Public(f.gateway)}, Sequence: 1, Ops: []txn.Op{send("key")},
	}
	answer, err := s.Submit(ctx,
		&ledgerv1.SubmitRequest{Transactions: [][]byte{batch.Sign(txn.Target{Network: f.Network, Ledger: f.Ledger},
			f.gateway)}})
	must(t, err)
	if answer.GetAdmission() != ledgerv1.Admission_ADMISSION_ACCEPTED {
		t.Fatalf("got %v", answer)
	}
	accepted := time.Now()
	s.follow(t, 1, func(record *ledgerv1.Block) bool {
		if record.GetSteps() != 0 {
			t.Errorf("block %d ran it", record.GetHeight())
		}
		return record.GetCutUnixUs() > accepted.UnixMicro()
	})
}
