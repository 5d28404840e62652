// Package deal has the contract, the load and the judge for trials of deals.
//
// The contract is a witness and not a guard. Each handler logs its run, and the judge compares the ledgers' logs.
package deal

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"tidewater.example/ferry/contract"
)

// Name is that of the contract, and of the service that runs it on every ledger.
const Name = "dealer"

// A leg's payload begins with one of these, or both.
const (
	// Refuses has the leg say no.
	Refuses = 'r'
	// Defers has it vote from a timer, a second later. An ordinary long call stays pending until its deadline.
	Defers = 'd'
)

// The handlers, as the logs name them. A leg that defers and then refuses logs aborted.
const (
	proposed  = "proposed"
	prepared  = "prepared"
	committed = "committed"
	aborted   = "aborted"
)

// idDigits is how much of a deal's ID the logs have.
const idDigits = 24

var errRefused = errors.New("refused as asked")

// Contract returns the handlers.
func Contract() contract.Contract {
	return contract.Contract{
		Propose: propose, Prepare: prepare, Timer: vote,
		Commit: func(ctx contract.Context, call contract.Call) error { return endLeg(ctx, committed, call) },
		Abort:  func(ctx contract.Context, call contract.Call) error { return endLeg(ctx, aborted, call) },
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if asks(call.Payload, Defers) {
				return nil, ctx.Defer()
			}
			return nil, nil
		},
		Callback: func(ctx contract.Context, outcome contract.Outcome) error { return end(ctx, committed, outcome) },
		Rollback: func(ctx contract.Context, outcome contract.Outcome) error { return end(ctx, aborted, outcome) },
	}
}

func asks(payload []byte, what byte) bool {
	return len(payload) > 1 && (payload[0] == what || payload[1] == what)
}

func sum(payload []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(payload)) }

// note logs a run as its handler, the deal, the deal's ledgers with the source first, and details.
func note(ctx contract.Context, handler string, source contract.Address, deal *contract.Deal, details ...string) {
	ledgers := source.Ledger
	for _, leg := range deal.Legs {
		ledgers += "," + leg.To.Ledger
	}
	ctx.Log([]byte(strings.Join(append([]string{handler, deal.ID[:idDigits], ledgers}, details...), " ")))
	// A real contract would hold a reservation meanwhile.
	if handler == proposed || handler == prepared {
		ctx.Set(deal.ID, []byte(handler))
	} else {
		ctx.Delete(deal.ID)
	}
}

func propose(ctx contract.Context, call contract.Call) error {
	details := []string{call.Key}
	for _, leg := range call.Deal.Legs {
		details = append(details, sum(leg.Payload))
	}
	note(ctx, proposed, call.From, call.Deal, details...)
	return nil
}

func end(ctx contract.Context, handler string, outcome contract.Outcome) error {
	if outcome.Deal != nil {
		note(ctx, handler, outcome.From, outcome.Deal)
	}
	return nil
}

func prepare(ctx contract.Context, call contract.Call) error {
	note(ctx, prepared, call.From, call.Deal, sum(call.Payload))
	switch {
	case asks(call.Payload, Defers):
		// A timer holds little, and of the payload only what it asks matters.
		call.Payload = call.Payload[:2]
		encoded, err := json.Marshal(call)
		return errors.Join(err, ctx.Defer(), ctx.After(time.Second, encoded))
	case asks(call.Payload, Refuses):
		return errRefused
	}
	return nil
}

// vote fails, and so leaves no trace, if the leg has been aborted.
func vote(ctx contract.Context, timer contract.Timer) error {
	var call contract.Call
	if err := json.Unmarshal(timer.Payload, &call); err != nil {
		return err
	}
	refuses := asks(call.Payload, Refuses)
	if refuses {
		note(ctx, aborted, call.From, call.Deal)
	}
	return ctx.Complete(contract.Completion{Pair: call.Pair, Index: call.Index, Refuse: refuses})
}

func endLeg(ctx contract.Context, handler string, call contract.Call) error {
	note(ctx, handler, call.From, call.Deal, sum(call.Payload))
	return nil
}
