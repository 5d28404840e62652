package host

import (
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/muster"
	"tidewater.example/ferry/internal/wire/event"
)

func TestR16AThawHasTheRollReadWhatThePeerOwes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, read := new(Host), make(chan []string, 1)
		h.feed.roll.Open(muster.Ledger{
			Peers: func() []string { return nil },
			Owed:  func(peers []string) []broker.Owed { read <- peers; return nil },
		})
		defer h.feed.roll.Close()
		time.Sleep(time.Minute)
		thaw := event.Notice{Kind: event.Thawed, Peer: "b"}
		p := &Publication{
			block: &ledgerv1.Block{Notices: thaw.AppendTo(nil)}, roles: &roles{registry: new(broker.Registry)},
		}
		h.chain.latest.Store(p)
		h.tellRoll(p)
		if synctest.Wait(); len(read) == 0 || (<-read)[0] != "b" {
			t.Error("the peer's open calls would summon no relay")
		}
	})
}
