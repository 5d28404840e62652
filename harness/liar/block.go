package liar

import (
	"iter"
	"math/rand/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
)

// forgeBlock changes one thing about a block. The rest stays true, which shows a reader that checks only some.
func forgeBlock(block *ledgerv1.Block) {
	lies := []func(){
		func() { block.TimeUnixMs += 100 * farOff.Milliseconds() },
		func() { block.Notices = (&event.Notice{Kind: event.Changed}).AppendTo(block.Notices) },
		func() { block.Statements = block.Statements[:len(block.Statements)/2] },
	}
	for section, forged := range map[*[]byte]func([]byte) []byte{
		&block.Results: forgeResults, &block.Outcomes: forgeOutcomes, &block.Verdicts: forgeVerdicts,
		&block.Offers: forgeOffers, &block.Logs: flipped, &block.Notices: flipped,
		&block.Seed: flipped, &block.Attestation: flipped,
	} {
		if len(*section) > 0 {
			alter := func() { *section = forged(*section) }
			lies = append(lies, alter, alter, func() { *section = nil })
		}
	}
	oneOf(lies...)
}

// rewritten encodes a section again, with each event as change appends it. A piece of a section is cut short.
func rewritten[T any](events iter.Seq2[T, error], change func(section []byte, e *T) []byte) (section []byte) {
	for e, err := range events {
		if err == nil {
			section = change(section, &e)
		}
	}
	return section
}

func opposite(reason contract.Reason) contract.Reason {
	if reason == contract.Executed {
		return contract.Refused
	}
	return contract.Executed
}

func forgeResults(section []byte) []byte {
	refuses := rand.N(2) == 0
	return rewritten(event.Results(section), func(out []byte, batch *event.BatchResult) []byte {
		for i := range batch.Results {
			if batch.Results[i].Index++; refuses {
				batch.Results[i] = event.Result{Code: event.Declined, Detail: "so says the liar"}
			}
		}
		return batch.AppendTo(out)
	})
}

func forgeOutcomes(section []byte) []byte {
	reverses := rand.N(2) == 0
	return rewritten(event.Outcomes(section), func(out []byte, outcome *event.Outcome) []byte {
		if outcome.Result = flipped(outcome.Result); reverses {
			outcome.Reason = opposite(outcome.Reason)
		}
		return outcome.AppendTo(out)
	})
}

// forgeVerdicts reverses each, or follows each with one on a call that nobody made.
func forgeVerdicts(section []byte) []byte {
	reverses := rand.N(2) == 0
	return rewritten(event.Verdicts(section), func(out []byte, verdict *event.Verdict) []byte {
		if reverses {
			verdict.Reason = opposite(verdict.Reason)
		} else {
			out = verdict.AppendTo(out)
			verdict.Index += farAhead
		}
		return verdict.AppendTo(out)
	})
}

func forgeOffers(section []byte) []byte {
	return rewritten(event.Offers(section), func(out []byte, offer *event.Offer) []byte {
		offer.Last, offer.Round = offer.Last+farAhead, offer.Round+1
		return offer.AppendTo(out)
	})
}
