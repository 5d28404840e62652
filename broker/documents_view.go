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
		if t, found := v.loan(document.Ticket(asked.Ticket)); found && v.copyOf(t.service, t.ID).erasure == 0 {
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
			if _, _, over := v.firstRest(service, asked.ExpiredByUnixMs); over {
				answer.Expired = append(answer.Expired, service)
			}
		}
	}
	return answer, nil
}

func (t *transfer) status() *ledgerv1.Transfer {
	return &ledgerv1.Transfer{Service: t.service, Peer: t.peer, Id: t.ID[:], Size: t.Size, Secret: t.secret[:]}
}

func (v *View) wantStatus(w *want) *ledgerv1.Transfer {
	status := w.status()
	status.Number, status.Trouble = w.number, w.trouble
	status.OverQuota = w.ofResult && v.charge(w.peer).bytes > v.settings.DocumentQuota(w.peer)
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
			troubles[w.service] = fmt.Sprintf("document %s, of the result of call %d to %s/%s, has not arrived: %s\n",
				w.ID, w.index, w.peer, w.name.To, w.trouble)
		}
	}
	return troubles
}
