package muster

import "time"

const (
	// A node passes on one report in reportEvery, and one about the same ledger in sameReportEvery.
	reportEvery, sameReportEvery = time.Second, 20 * time.Second
)

// Report passes on a relay's word that it cannot reach a ledger, so that the others try. The caller has checked that
// the ledger is a peer.
func (r *Roll) Report(lost string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.reportedAt) < reportEvery || time.Since(r.reported[lost]) < sameReportEvery || !r.gathered {
		return
	}
	r.reportedAt, r.reported[lost] = time.Now(), time.Now()
	for _, a := range r.live() {
		a.lost = lost
		a.ask()
	}
}
