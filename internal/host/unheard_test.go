package host

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestANodeDeniesNoCallThatAnUnheardPeerMayHave(t *testing.T) {
	var wrong error
	synctest.Test(t, func(t *testing.T) {
		h, noneGone := &Host{config: Config{Logger: slog.New(slog.DiscardHandler)}}, func(string) bool { return false }
		byKey := &ledgerv1.CallRef{Service: "pay", Key: "order-1"}
		mayHave := func(to string) bool {
			return h.unheard.mayHave(noneGone, &ledgerv1.CallRef{Pair: &ferryv1.Pair{To: to}, Index: 1})
		}
		h.SetUnheard([]string{"bank"})
		if !h.unheard.mayHave(noneGone, byKey) {
			t.Error("a key is denied at once")
		}
		time.Sleep(time.Hour)
		if !mayHave("bank/pay") || mayHave("mint/pay") {
			t.Errorf("it doubts the peer's pair: %v, and another's: %v", mayHave("bank/pay"), mayHave("mint/pay"))
		}
		if !h.unheard.mayHave(noneGone, byKey) {
			wrong = errors.New("a key is denied while its call's peer may be away")
		}
		if h.SetUnheard(nil); mayHave("bank/pay") {
			t.Error("it doubts a peer that has answered")
		}
	})
	openbug.Shows(t, "A snapshot that takes the bucket back too denies a call whose peer stays away", wrong)
}
