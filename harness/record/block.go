package record

import (
	"fmt"
	"math"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/wire/event"
)

// addBlock appends the ledger's next block to its history.
func (r *Record) addBlock(ledger *Ledger, block *ledgerv1.Block) error {
	height := uint32(len(ledger.Blocks) + 1)
	if block.GetHeight() != uint64(height) {
		return fmt.Errorf("block %d came in place of block %d", block.GetHeight(), height)
	}
	ledger.Blocks = append(ledger.Blocks, Block{
		TimeMs: block.GetTimeUnixMs(), CutUs: block.GetCutUnixUs(),
		Steps: block.GetSteps(), Bytes: block.GetTransactionBytes(), ProofBytes: block.GetProofBytes(),
	})
	for log, err := range event.Logs(block.GetLogs()) {
		if err != nil {
			return fmt.Errorf("logs of block %d: %w", height, err)
		}
		r.addRun(ledger, height, log.Data)
	}
	for verdict, err := range event.Verdicts(block.GetVerdicts()) {
		if err != nil {
			return fmt.Errorf("verdicts of block %d: %w", height, err)
		}
		if pair := r.placed(verdict.Place, verdict.Peer, ledger.Name); pair != NoPair {
			ledger.Verdicts = append(ledger.Verdicts, Verdict{
				Pair: pair, Index: narrow(verdict.Index), Height: height, Reason: verdict.Reason,
				Long: verdict.WasPending,
			})
		}
	}
	for notice, err := range event.Notices(block.GetNotices()) {
		if err != nil {
			return fmt.Errorf("notices of block %d: %w", height, err)
		}
		if notice.Kind == event.Upgraded {
			ledger.noteUpgrade(height, notice.Text)
		}
	}
	for offer, err := range event.Offers(block.GetOffers()) {
		if err != nil {
			return fmt.Errorf("offers of block %d: %w", height, err)
		}
		if pair := r.placed(offer.Place, offer.Peer, ledger.Name); pair != NoPair {
			ledger.Arrivals = append(ledger.Arrivals, Arrival{Pair: pair, Last: narrow(offer.Last), Height: height})
		}
	}
	for outcome, err := range event.Outcomes(block.GetOutcomes()) {
		if err != nil {
			return fmt.Errorf("outcomes of block %d: %w", height, err)
		}
		if pair := r.placed(outcome.Place, ledger.Name, outcome.Peer); pair != NoPair {
			ledger.Outcomes = append(ledger.Outcomes, Verdict{
				Pair: pair, Index: narrow(outcome.Index), Height: height,
				ResultSum: app.Sum(outcome.Result), Reason: outcome.Reason, Waived: outcome.Waived,
			})
		}
	}
	return nil
}

// addRun passes over other contracts' logs.
func (r *Record) addRun(ledger *Ledger, height uint32, data []byte) {
	if entry, err := app.ParseEntry(data); err == nil {
		ledger.Runs = append(ledger.Runs, Run{
			ID: entry.ID, Pair: r.tagged(entry.Tag), Index: narrow(entry.Index), Height: height, Sum: entry.Sum,
			Detail: entry.Detail, Kind: entry.Kind,
		})
	}
}

func (r *Record) placed(place event.Place, source, destination string) uint32 {
	return r.PairNumber(contract.Pair{
		From: contract.Address{Ledger: source, Service: place.Pair.From},
		To:   contract.Address{Ledger: destination, Service: place.Pair.To},
		Lane: place.Pair.Lane,
	})
}

// narrow saturates, so that a wild index cannot wrap round to a plausible one.
func narrow(index uint64) uint32 { return uint32(min(index, math.MaxUint32)) }
