package host

import (
	"sync"
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/member"
)

// Each of a member's records rewrites the registry of every ledger (R20). So a node takes a burst of them, which covers
// any admin's work, and then one in every recordEvery. That is by its clock, since an idle ledger may make no block.
const recordBurst, recordEvery = 32, 30 * time.Second

// recordRation has, by member, when its burst will be whole again. The zero value is ready.
type recordRation struct {
	mu      sync.Mutex
	wholeAt map[string]time.Time
}

// take calls admit unless the member has used its ration up, and charges it if the record is accepted.
func (r *recordRation) take(name string, admit func() (accepted bool)) {
	r.mu.Lock()
	owed := max(time.Until(r.wholeAt[name]), 0) + recordEvery
	r.mu.Unlock()
	if owed > recordBurst*recordEvery || !admit() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wholeAt == nil {
		r.wholeAt = map[string]time.Time{}
	}
	r.wholeAt[name] = time.Now().Add(owed)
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
