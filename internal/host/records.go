package host

import (
	"sync"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/member"
)

// recordRation has, by member, when its burst will be whole again. It keeps records that the broker would refuse
// from asking for blocks, so it goes by the node's clock. The zero value is ready.
type recordRation struct {
	mu      sync.Mutex
	wholeAt map[string]time.Time
}

// take calls admit unless the member has used its ration up, and charges it if the record is accepted.
func (r *recordRation) take(name string, admit func() (accepted bool)) {
	r.mu.Lock()
	wholeAt, left := member.Ration(r.wholeAt[name], time.Now())
	r.mu.Unlock()
	if !left || !admit() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wholeAt == nil {
		r.wholeAt = map[string]time.Time{}
	}
	r.wholeAt[name] = wholeAt
}

// admitRecord says why a record is invalid, if it is. One that is put off is offered again by whoever holds it.
func (h *Host) admitRecord(raw []byte) (refusal string) {
	record, err := member.Decode(raw)
	if err != nil {
		return err.Error()
	}
	h.intake.records.take(record.Name, func() bool {
		c := h.admit(raw, origin{client: true})
		if c.Admission == mempool.Invalid {
			refusal = c.Detail
		}
		return c.Admission == mempool.Accepted
	})
	return refusal
}
