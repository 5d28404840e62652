package host

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestANodeDeniesNoCallThatAnUnheardPeerMayHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, noneGone := &Host{config: Config{Logger: slog.New(slog.DiscardHandler)}}, func(string) bool { return false }
		mayHave := func(to string) bool {
			return h.unheard.mayHave(noneGone, &ledgerv1.CallRef{Pair: &ferryv1.Pair{To: to}, Index: 1})
		}
		h.SetUnheard([]string{"bank"})
		latestLost := txn.NewDatedKey(time.Now().Add(time.Minute))
		time.Sleep(time.Hour)
		if !mayHave("bank/pay") || mayHave("mint/pay") {
			t.Errorf("it doubts the peer's pair: %v, and another's: %v", mayHave("bank/pay"), mayHave("mint/pay"))
		}
		for key, want := range map[string]bool{
			"order-1": true, latestLost: true, txn.NewDatedKey(time.Now()): false, "ferry.fence.7": false,
		} {
			if got := h.unheard.mayHave(noneGone, &ledgerv1.CallRef{Service: "pay", Key: key}); got != want {
				t.Errorf("it doubts the key %s: %v", key, got)
			}
		}
		if h.SetUnheard(nil); mayHave("bank/pay") || h.unheard.mayHave(noneGone, &ledgerv1.CallRef{Key: "order-1"}) {
			t.Error("it doubts a peer that has answered")
		}
	})
}

func TestAProposerLeavesOutABatchForAnUnheardPeerOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{config: Config{Logger: slog.New(slog.DiscardHandler)}}
		expect := func(to string, want Fate) {
			tx := &txn.Tx{Batch: &txn.Batch{Ops: []txn.Op{{Kind: txn.Send, Peer: txn.AddressOf(to + "/pay")}}}}
			if got := h.unheard.ifHeard(func(*txn.Tx) Fate { return Taken })(tx); got != want {
				t.Errorf("a batch for %s has the fate %v", to, got)
			}
		}
		h.SetUnheard([]string{"bank", "dock", "mint", "port"})
		expect("bank", NoRoom)
		expect("customs", Taken)
		if !h.IsAwaited("bank") || h.IsAwaited("dock") {
			t.Error("the batch's peer is not the one to be asked first")
		}
		time.Sleep(holdBatchFor)
		expect("dock", Taken)
		h.SetUnheard([]string{"bank", "mint", "port"})
		expect("bank", Taken)
		expect("mint", NoRoom)
	})
}
