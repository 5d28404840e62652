package documents_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/host/switchboard"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
)

// share is how many of a relay's places one peer can have.
const share = switchboard.RelayErrands * 3 / 4

// lendLarge has port send a large document to a member whose gateways are down, and returns the fetch for it.
func (w *world) lendLarge(to string) *carriagev1.FetchRequest {
	w.Stop(to+".gateway0", to+".gateway1")
	_, err := w.port.Send(w.Ctx, client.Call{
		From: "echo", To: to + "/echo", Attachments: w.upload(w.port, random(carriage.MostPieces*mib)),
		Timeout: time.Hour,
	})
	w.Must(err)
	key, err := identity.LoadKey(w.Layout.ProcessKey(to + ".gateway0"))
	w.Must(err)
	receiver, err := ledger.Dial(ledger.Config{Name: to, Nodes: ledger.NodesOf(w.Network.Ledger(to)), Key: key})
	w.Must(err)
	defer receiver.Close()
	var wants []*ledgerv1.Transfer
	w.Until(to+" wants the document", func() bool {
		res, _ := receiver.Documents(w.Ctx, &ledgerv1.DocumentsRequest{WantsFrom: 1})
		wants = res.GetWants()
		return len(wants) > 0
	})
	ticket := document.Secret(wants[0].Secret).Ticket(document.ID(wants[0].Id))
	return &carriagev1.FetchRequest{Lender: "port", Ticket: ticket[:], Count: carriage.MostPieces}
}

// hoard has a process ask a ledger's node for as many fetches as a relay may have, and read none past its first piece.
func (w *world) hoard(process, at string, fetch *carriagev1.FetchRequest, begun *atomic.Int64) {
	key, err := identity.LoadKey(w.Layout.ProcessKey(process))
	w.Must(err)
	links, node := carriage.NewLinks(key), ledger.NodesOf(w.Network.Ledger(at))[0]
	ctx, stop := context.WithCancel(w.Ctx)
	var fetching sync.WaitGroup
	w.Cleanup(func() { stop(); fetching.Wait(); links.Close() })
	for range switchboard.RelayErrands {
		fetching.Go(func() {
			for wake.Sleep(ctx, 10*time.Millisecond) {
				_ = links.Fetch(ctx, node, fetch, func([]byte) error {
					begun.Add(1)
					<-ctx.Done()
					return ctx.Err()
				})
			}
		})
	}
}

// expectSmallToCross allows less time than a node gives a fetch that has stopped.
func (w *world) expectSmallToCross() {
	w.Helper()
	w.expectEnd(client.Call{
		From: "echo", To: "bank/echo", Attachments: w.upload(w.port, random(10)), Timeout: 45 * time.Second,
	}, 0, "")
}

func TestMembersThatStopReadingHoldUpNoneOfTheirSendersOtherDocuments(t *testing.T) {
	t.Parallel()
	w := start(t, nil, testnet.Ledger("bank"), plan("depot"))
	customs, depot := w.lendLarge("customs"), w.lendLarge("depot")
	var begun atomic.Int64
	began := time.Now()
	w.hoard("customs.gateway0", "customs", customs, &begun)
	w.hoard("depot.gateway0", "depot", depot, &begun)
	w.Until("both have had their shares, which do not fit together", func() bool { return begun.Load() >= 2*share })
	if time.Since(began) > 65*time.Second {
		t.Error("they kept their places until the nodes gave their fetches up")
	}
	w.expectSmallToCross()
}

// The relay's own key stands for a member whose node keeps giving that relay errands.
func TestOneMembersFetchesLeavePlacesAtItsSender(t *testing.T) {
	t.Parallel()
	w := start(t, nil, testnet.Ledger("bank"))
	var begun atomic.Int64
	w.hoard("relay-0", "port", w.lendLarge("customs"), &begun)
	w.Until("customs has its share", func() bool { return begun.Load() >= share })
	w.expectSmallToCross()
}
