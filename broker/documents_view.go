package broker

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/document"
)

// These bound one answer.
const pageWants, pageReads, pageErasures = 1024, 4096, 1024

// Documents answers all but the height.
func (v *View) Documents(asked *ledgerv1.DocumentsRequest) (*ledgerv1.DocumentsResponse, error) {
	if len(asked.Id) != 0 && len(asked.Id) != len(document.ID{}) ||
		len(asked.Ticket) != 0 && len(asked.Ticket) != len(document.Ticket{}) {
		return nil, errors.New("a document's ID and a ticket each have 32 bytes")
	}
	k := v.book()
	answer := &ledgerv1.DocumentsResponse{InUse: k.inUse, LastErasure: k.erasures}
	_, answer.Enrolled = v.shelf(asked.Service)
	if len(asked.Id) > 0 {
		c := v.copyOf(asked.Service, document.ID(asked.Id))
		answer.Held, answer.Wanted, answer.Erasure = c.held(), c.wants > 0, v.erasure(c.erasure)
	}
	if len(asked.Ticket) > 0 {
		if t, _, found := v.loan(document.Ticket(asked.Ticket)); found && v.copyOf(t.service, t.ID).erasure == 0 {
			answer.Loan = t.status()
		}
	}
	if w, found := v.want(asked.Want); found {
		answer.Wants = append(answer.Wants, v.wantStatus(&w))
	}
	if asked.WantsFrom > 0 {
		v.listWants(asked.WantsFrom, answer)
	}
	for number := asked.ErasuresFrom; number > 0 && number <= k.erasures &&
		len(answer.Erasures) < pageErasures; number++ {
		answer.Erasures = append(answer.Erasures, v.erasure(number))
	}
	if asked.ExpiredByUnixMs > 0 {
		for _, service := range slices.Sorted(maps.Keys(v.settings.KeepDocumentsMs)) {
			if v.awaitsExpiry(service, asked.ExpiredByUnixMs) {
				answer.Expired = append(answer.Expired, service)
			}
		}
	}
	if asked.Transferring {
		answer.Transferring = v.transferring()
	}
	return answer, nil
}

func (t *transfer) status() *ledgerv1.Transfer {
	return &ledgerv1.Transfer{Service: t.service, Peer: t.peer, Id: t.ID[:], Size: t.Size, Secret: t.secret[:]}
}

func (v *View) wantStatus(w *want) *ledgerv1.Transfer {
	status := w.status()
	status.Number, status.Trouble = w.number, w.trouble
	status.OverQuota = w.ofResult && !w.guarded && v.charge(w.peer).bytes > v.settings.DocumentQuota(w.peer)
	return status
}

func (v *View) listWants(from uint64, answer *ledgerv1.DocumentsResponse) {
	k := v.book()
	page := max(k.firstPage, from/wantsPerPage)
	for reads := 0; page <= k.wants/wantsPerPage; page, reads = page+1, reads+1 {
		if reads == pageReads || len(answer.Wants) >= pageWants {
			answer.NextWant, answer.MoreWants = page*wantsPerPage, true
			return
		}
		for _, entry := range v.reader.Get(wantPageKey(page)) {
			if number := page*wantsPerPage + uint64(entry); number >= from {
				w, _ := v.want(number)
				answer.Wants = append(answer.Wants, v.wantStatus(&w))
			}
		}
	}
	answer.NextWant = k.wants + 1
}

// documentTroubles has a line for each service that lacks a result's document, since no held pair shows that.
func (v *View) documentTroubles() map[string]string {
	troubles, page := map[string]string{}, new(ledgerv1.DocumentsResponse)
	if v.book().inUse {
		v.listWants(1, page)
	}
	for _, status := range page.Wants {
		if w, _ := v.want(status.Number); w.ofResult && w.trouble != "" && troubles[w.service] == "" {
			troubles[w.service] = w.describe(w.trouble)
		}
	}
	for _, r := range v.book().rounds {
		waiting := waitingLine(r.peer)
		room, _ := v.roomForResults(r.peer)
		first, _ := v.link(waiting, v.ends(waiting).first)
		// Room that documents on their way have is no trouble, unless they have one.
		if w := decodeWant(0, first.item); w.Size > room+v.charge(r.peer).coming && troubles[w.service] == "" {
			troubles[w.service] = w.describe("its sender's quota is used up: raise that, or erase some documents")
		}
	}
	return troubles
}

func (w *want) describe(trouble string) string {
	return fmt.Sprintf("document %s, of the result of call %d to %s/%s, has not arrived: %s\n", w.ID, w.index, w.peer,
		w.name.To, trouble)
}

// transferring returns the peers that have yet to send or to fetch a result's document, in order.
func (v *View) transferring() []string {
	peers := map[string]bool{}
	for page := (&ledgerv1.DocumentsResponse{NextWant: 1, MoreWants: v.book().inUse}); page.MoreWants; {
		from := page.NextWant
		page.Reset()
		v.listWants(from, page)
		for _, status := range page.Wants {
			if w, _ := v.want(status.Number); w.ofResult {
				peers[w.peer] = true
			}
		}
	}
	for _, peer := range v.settings.Peers {
		if charged := v.charge(peer.Name); charged.results+charged.lent > 0 {
			peers[peer.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(peers))
}
