package relay

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/internal/wire/route"
)

func TestR19AKeyThatHasReplacedAnotherIsOfferedToEachLedgerAtTheQuickPace(t *testing.T) {
	const others = 9
	claim := route.Claim{Topic: route.KeyTopic, Ledger: "l0", Value: route.Key{Number: 2}.Append(nil)}
	announcement := route.EncodeAnnouncement(nil, route.Commit([][]byte{claim.Statement()}).Prove(0, nil).Append(nil))
	for _, keyComesFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, v := &relay{ctx: t.Context(), start: time.Now(), links: map[string]*link{}}, new(view)
			t.Cleanup(r.workers.Wait)
			for i := range others + 1 {
				l := &link{relay: r, name: fmt.Sprint("l", i), ctx: r.ctx}
				l.stream.Store(idleStream(t))
				r.links[l.name], v.names = l, append(v.names, l.name)
			}
			r.view.Store(v)
			p := &post{relay: r, name: "l0", ctx: r.ctx, link: r.links["l0"], said: map[int]word{}}
			replaced := word{AttendResponse: &musterv1.AttendResponse{KeyReplaced: true}}
			if !keyComesFirst {
				p.hear(0, replaced)
			}
			if err := p.link.hearAnnouncement(announcement); err != nil {
				t.Fatal(err)
			}
			if keyComesFirst {
				p.hear(0, replaced)
			}
			time.Sleep(others * 10 * time.Millisecond)
			for _, name := range v.names[1:] {
				if len(r.links[name].stream.Load().take().GetAnnouncements()) != 1 {
					t.Errorf("%s has not been offered the key, which came first: %v", name, keyComesFirst)
				}
			}
		})
	}
}
