package webhook_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAnAcceptedLegIsPreparedAndEndsWithItsDeal(t *testing.T) {
	t.Parallel()
	d := newDesk(t, testnet.Ledger("bank"))
	d.start("hook", "--deals")
	port := d.Client("port")
	status, err := port.Call(d.Ctx, client.Call{
		From: "echo", Legs: []client.Leg{{To: "bank/echo"}, {To: "customs/desk", Payload: []byte("box")}},
	})
	d.Must(err)
	d.hears(0, "offer 1 box", "verdict 1 pending box", "verdict 1 executed box")
	offered, ended := d.lane(0)[0].Data.Deal, d.lane(0)[2].Data.Deal
	if offered.ID != status.Deal.Id || ended.ID != offered.ID ||
		fmt.Sprint(offered.Legs) != "[bank/echo customs/desk]" {
		t.Errorf("the deal %s was offered as %v, and ended as %v", status.Deal.Id, offered, ended)
	}

	_, err = d.Client("customs").Call(d.Ctx,
		client.Call{From: "desk", Key: "sale", Legs: []client.Leg{{To: "bank/echo", Lane: 1}, {To: "port/absent"}}})
	d.Must(err)
	d.hears(1, "outcome 1 sale rolled_back unknown_service")
}

func TestAServiceThatHasNotAskedForDealsSeesNoOfferOfOne(t *testing.T) {
	t.Parallel()
	d := newDesk(t, testnet.Ledger("bank"))
	d.start("hook")
	_, err := d.Client("port").Call(d.Ctx, client.Call{
		From: "echo", Legs: []client.Leg{{To: "bank/echo"}, {To: "customs/desk", Payload: []byte("box")}},
	})
	d.Must(err)
	d.hears(0, "verdict 1 rolled_back refused the service takes no part in deals")
}

func TestALegWithTermsNeedsAServiceThatReadsThem(t *testing.T) {
	t.Parallel()
	deal := func(d *desk, lane uint8, terms string) {
		_, err := d.Client("port").Call(d.Ctx, client.Call{
			From: "echo", Legs: []client.Leg{{To: "bank/echo"}, {To: "customs/desk", Lane: lane}}, Terms: []byte(terms),
		})
		d.Must(err)
	}
	blind := newDesk(t, testnet.Ledger("bank"))
	blind.start("hook", "--deals")
	deal(blind, 0, "S1")
	blind.hears(0, "offer 1", "verdict 1 rolled_back failed no_terms")

	d := newDesk(t, testnet.Ledger("bank"))
	d.start("hook", "--deals", "--reads-terms")
	for lane, c := range []struct{ terms, text, other string }{{"<S1>", "<S1>", ""}, {"\xff", "", "\xff"}} {
		deal(d, uint8(lane), c.terms)
		d.hears(uint64(lane), "offer 1", "verdict 1 pending", "verdict 1 executed")
		for _, e := range d.lane(uint64(lane)) {
			if shown := e.Data.Deal; shown.Terms != c.text || string(shown.TermsBase64) != c.other {
				t.Errorf("%s shows the terms %q as %+v", e, c.terms, shown)
			}
		}
	}
}
