package client_test

import (
	"fmt"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
)

func (d *diary) sendOn(lane uint8, payload string) client.Saved {
	d.Helper()
	saved, err := d.port.Send(d.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane, Payload: []byte(payload)})
	d.Must(err)
	return saved
}

// The ledger has no record of such a pair, and must still end its round.
func TestAVoidOfferOfAPairsFirstCallHoldsUpNoLaterOneW7(t *testing.T) {
	for name, worker := range map[string]client.Worker{"lone": {}, "shared": {Shared: true, Early: true}} {
		t.Run(name, func(t *testing.T) {
			d := startDiary(t, worker)
			d.Disown("port", "bank", func() { d.sendOn(1, "chaff"); d.await("early chaff") })
			d.await("release chaff")
			d.port = d.Client("port")
			saved := d.sendOn(1, "wheat")
			d.Start("relay-0")
			d.ends(saved, "wheat")
		})
	}
}

// Slow blocks leave each delivery in the mempool for long enough to be offered.
func TestNoCallOfASuspendedPeerIsOfferedEarlyW7(t *testing.T) {
	d := startDiary(t, client.Worker{}, func(l *netfile.LedgerPlan) {
		if l.Name == "bank" {
			l.BlockMS = 1000
		}
	})
	d.OK("admin", "peer", "suspend", "bank", "port")
	for i := range 4 {
		payload := fmt.Sprint("chaff ", i)
		status, err := d.port.Await(d.Ctx, "desk", d.sendOn(uint8(i/2), payload))
		if d.Must(err); status.Reason != ferryv1.Reason_REASON_NOT_ALLOWED || d.has("early "+payload) {
			t.Errorf("%s has ended as %v, and was offered early: %v", payload, status.Reason, d.has("early "+payload))
		}
	}
}
