package record

import "tidewater.example/ferry/harness/worker"

// Store is what a worker had committed to its own disk at the end of a run.
type Store struct {
	Ledger, Service string
	// Copy is the worker's number among those of its service. Each copy commits every verdict.
	Copy int
	// Due is a height up to which the worker had the time to commit every verdict.
	Due     uint32
	Entries []worker.Entry
	Offers  []worker.Offer
}

// Commit is a worker.Entry with its pair's number.
type Commit struct {
	worker.Entry
	Pair uint32
}

// Offer is a worker.Offer with its pair's number.
type Offer struct{ Pair, Index, PayloadSum uint32 }

// AddStore adds a worker's store to its ledger's history. It comes after Collect.
func (r *Record) AddStore(store Store) {
	ledger := r.Ledger(store.Ledger)
	if ledger.Workers == nil {
		ledger.Workers, ledger.Copies = map[string]uint32{}, map[string]int{}
	}
	if due, known := ledger.Workers[store.Service]; !known || store.Due < due {
		ledger.Workers[store.Service] = store.Due
	}
	ledger.Copies[store.Service]++
	for _, offer := range store.Offers {
		ledger.Offers = append(ledger.Offers, Offer{r.tagged(offer.Tag), offer.Index, offer.PayloadSum})
	}
	for _, entry := range store.Entries {
		ledger.Commits = append(ledger.Commits, Commit{entry, r.tagged(entry.Tag)})
		ledger.Committers = append(ledger.Committers, uint8(store.Copy))
	}
}
