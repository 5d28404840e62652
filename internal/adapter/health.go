package adapter

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/ferry/chain"
)

// health is what a sender remembers between two reports.
type health struct {
	reported time.Time
	// refusal is the chain's latest since the last report, and refusedBefore says that there was one before that too.
	// Both are dropped when the chain takes all that it is offered.
	refusal       error
	refusedBefore bool
}

// report tells admins, once in each repeatAfter, if the adapter cannot pay or the chain keeps refusing it.
func (s *sender) report(ctx context.Context) {
	past := s.health
	if time.Since(past.reported) < s.repeatAfter {
		return
	}
	refused := past.refusal != nil
	s.health = health{reported: time.Now(), refusedBefore: refused}

	var trouble string
	switch unpaid := s.canPay(ctx); {
	case unpaid != nil:
		trouble = "it cannot pay its fees: " + unpaid.Error()
		if refused {
			s.sendClientsAway()
		}
	case refused && past.refusedBefore:
		trouble = fmt.Sprintf("its chain keeps refusing a transaction: %.400s", past.refusal.Error())
	}
	s.host.SetCannotSubmit(trouble)
}

func (s *sender) canPay(ctx context.Context) error {
	payer, pays := s.chain.(chain.Payer)
	if !pays {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	return payer.CanPay(ctx)
}

// sendClientsAway ends all streams, so that gateways and relays turn to the next adapter, if there is one.
func (s *sender) sendClientsAway() {
	s.host.SetServing(false)
	s.host.SetServing(true)
}
