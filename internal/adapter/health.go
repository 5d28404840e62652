package adapter

import (
	"context"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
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

// report tells admins, once in each repeatAfter, if the adapter is short of funds or the chain keeps refusing it.
func (s *sender) report(ctx context.Context) {
	past := s.health
	if time.Since(past.reported) < s.repeatAfter {
		return
	}
	refused := past.refusal != nil
	s.health = health{reported: time.Now(), refusedBefore: refused}

	trouble := s.checkFunds(ctx)
	cannotPay := trouble.GetKind() == ledgerv1.Trouble_TROUBLE_BLOCKED_ADAPTER
	if refused && cannotPay {
		s.sendClientsAway()
	} else if refused && past.refusedBefore {
		trouble = &ledgerv1.TroubleReport{
			Kind:   ledgerv1.Trouble_TROUBLE_BLOCKED_ADAPTER,
			Detail: fmt.Sprintf("its chain keeps refusing a transaction: %.400s", past.refusal.Error()),
		}
	}
	s.host.SetTrouble(trouble)
}

func (s *sender) checkFunds(ctx context.Context) *ledgerv1.TroubleReport {
	payer, pays := s.chain.(chain.Payer)
	if !pays {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	transactions, account, err := payer.Funds(ctx)
	if err != nil {
		account = err.Error()
	}
	switch {
	case err != nil || transactions < 1:
		return &ledgerv1.TroubleReport{
			Kind: ledgerv1.Trouble_TROUBLE_BLOCKED_ADAPTER, Detail: "it cannot pay its fees: " + account,
		}
	case s.spending.runsLow(funds{time.Now(), transactions}):
		return &ledgerv1.TroubleReport{Kind: ledgerv1.Trouble_TROUBLE_LOW_FUNDS, Detail: account}
	}
	return nil
}

// sendClientsAway ends all streams, so that gateways and relays turn to the next adapter, if there is one.
func (s *sender) sendClientsAway() {
	s.host.SetServing(false)
	s.host.SetServing(true)
}
