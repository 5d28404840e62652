package record

import (
	"sync"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

// Ledger is one ledger's finalized history, and its state near the end of it.
type Ledger struct {
	Name string `json:"name"`
	// Horizon is a height that was final before any ledger's last block was chosen. Whatever caused
	// an event up to it, on any ledger, is therefore in the record, even if calls were still moving.
	Horizon uint32 `json:"horizon"`
	// Deliveries, DuplicateDeliveries and InvalidDeliveries are counted since the process last started.
	Deliveries          uint64 `json:"deliveries"`
	DuplicateDeliveries uint64 `json:"duplicate_deliveries"`
	InvalidDeliveries   uint64 `json:"invalid_deliveries"`
	// LastUnmended is the last block under rules whose counters leave out the rollback of a pending call.
	LastUnmended uint32 `json:"last_unmended,omitempty"`
	// Frozen names the peers that the ledger holds frozen, each with the reason.
	Frozen map[string]string `json:"frozen,omitempty"`
	// Workers has the lowest Store.Due of each service that a worker serves.
	Workers map[string]uint32 `json:"workers,omitempty"`
	// Copies counts the stores of each such service.
	Copies map[string]int `json:"copies,omitempty"`
	// IntervalMs and StallLimitsMs, which is by service, are what the ledger was set up with.
	IntervalMs    int64            `json:"interval_ms,omitempty"`
	StallLimitsMs map[string]int64 `json:"stall_limits_ms,omitempty"`

	// Blocks holds height 1 at position 0.
	Blocks []Block `json:"-"`
	// Runs is what the app logged, in order.
	Runs []Run `json:"-"`
	// Verdicts and Outcomes are what the broker announced as destination and as source, in order.
	Verdicts []Verdict `json:"-"`
	Outcomes []Verdict `json:"-"`
	// Arrivals is what the broker announced of workers' inboxes, in order.
	Arrivals []Arrival `json:"-"`
	// Commits is what the workers' stores hold, each in its own order.
	Commits []Commit `json:"-"`
	// Committers has the Store.Copy of each of Commits.
	Committers []uint8 `json:"-"`
	// Offers is what the workers were asked to vote on.
	Offers []Offer `json:"-"`
	// Ends has the state of each pair's end that was in use at the horizon.
	Ends []End `json:"-"`
}

// Block is the facts of one finalized block.
type Block struct {
	// TimeMs is the ledger's own block time. CutUs is the wall-clock time at which it was to be cut.
	TimeMs, CutUs            int64
	Steps, Bytes, ProofBytes uint64
}

// Run is an app.Entry with its pair's number and its block.
type Run struct {
	ID                  app.ID
	Pair, Index, Height uint32
	Sum, Detail         uint32
	Kind                app.Kind
}

// Verdict is the broker's word on one call.
type Verdict struct {
	Pair, Index, Height uint32
	// ResultSum and Waived are set in outcomes only.
	ResultSum uint32
	Reason    contract.Reason
	Waived    bool
	// Long marks the second verdict of a pending call.
	Long bool
}

// Arrival says that a worker's pair had received its calls up to Last by the end of a block.
type Arrival struct{ Pair, Last, Height uint32 }

// End is the broker's counters and the app's account at one end of a pair, each with the height at which it was read.
type End struct {
	Account                     app.Account
	Outbound, Callback, Inbound uint64
	Rollback                    uint64
	AccountHeight               uint32
	CountersHeight              uint32
	Pair                        uint32
	Source                      bool
}

// Trail is the blocks that a call went through. A height is 0 if the call did not get that far.
type Trail struct {
	Index uint32
	// Saved and Settled are heights of the source; Decided is one of the destination.
	Saved, Decided, Settled uint32
	// Reason is the destination's verdict, if Decided is set.
	Reason contract.Reason
}

// Trails returns, for each of Clients, the trail of each call by its number. It trusts the record,
// so it means little for one with violations.
func (r *Record) Trails() [][]Trail {
	trails := make([][]Trail, len(r.Clients))
	byOrigin := map[uint32][]Trail{}
	for i, client := range r.Clients {
		trails[i] = make([]Trail, client.Len())
		byOrigin[client.Origin] = trails[i]
	}
	// Only a pair's source ledger appends to its list, so the ledgers can be read side by side.
	places := make([][]*Trail, len(r.Pairs))
	r.eachLedger(func(ledger *Ledger) {
		for _, run := range ledger.Runs {
			if run.Kind != app.Sent || run.Pair == NoPair || r.Services[r.Pairs[run.Pair].From].Ledger != ledger.Name {
				continue
			}
			var trail *Trail
			if own := byOrigin[run.ID.Origin()]; !run.ID.IsFollowOn() && int(run.ID.Number()) < len(own) {
				trail = &own[run.ID.Number()]
				trail.Index, trail.Saved = run.Index, run.Height
			}
			places[run.Pair] = append(places[run.Pair], trail)
		}
	})
	find := func(verdict Verdict) *Trail {
		if list := places[verdict.Pair]; int(verdict.Index-1) < len(list) {
			return list[verdict.Index-1]
		}
		return nil
	}
	r.eachLedger(func(ledger *Ledger) {
		for _, verdict := range ledger.Verdicts {
			if trail := find(verdict); trail != nil {
				trail.Decided, trail.Reason = verdict.Height, verdict.Reason
			}
		}
		for _, outcome := range ledger.Outcomes {
			if trail := find(outcome); trail != nil {
				trail.Settled = outcome.Height
			}
		}
	})
	return trails
}

func (r *Record) eachLedger(visit func(*Ledger)) {
	var group sync.WaitGroup
	for _, ledger := range r.Ledgers {
		group.Go(func() { visit(ledger) })
	}
	group.Wait()
}
