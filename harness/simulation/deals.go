package simulation

import (
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// RunDeals is Run for a world that has deals beside its calls. Package deal judges those.
func RunDeals(seed uint64, trace io.Writer) (Result, error) {
	return run(seed, trace, func(w *world) { w.dealJudge = new(deal.Judge) })
}

func (w *world) deals() bool { return w.dealJudge != nil }

func (w *world) drawDeals() {
	for number := range oneOf(w, 20, 60, 120) {
		w.after(w.between(0, stormLength), func() { w.propose(fmt.Sprint("deal-", number)) })
	}
	for range 40 {
		if w.liar.lie == inventive {
			w.after(w.between(time.Second, stormLength), w.liar.inventWords)
		}
	}
}

func (w *world) propose(key string) {
	order := w.Perm(len(w.ledgers))
	var legs []contract.Leg
	for _, at := range order[1 : 3+w.IntN(len(order)-2)] {
		payload := []byte{'-', '-', byte(w.IntN(256))}
		for i, asks := range [...]byte{deal.Refuses, deal.Defers} {
			if w.chance(0.07) {
				payload[i] = asks
			}
		}
		to := contract.Address{Ledger: w.ledgers[at].name, Service: deal.Name}
		legs = append(legs, contract.Leg{To: to, Lane: uint8(w.IntN(2)), Payload: payload})
	}
	source, op := w.ledgers[order[0]], txn.Op{Kind: txn.Send, Service: deal.Name, Key: key, Timeout: time.Minute}
	if op.SetLegs(legs); w.chance(0.3) {
		op.Timeout = w.between(time.Millisecond, 4*time.Second).Truncate(time.Millisecond)
	}
	var attempt func()
	patience := 6
	attempt = func() {
		source.gateway.submit(op, func(result *event.Result) {
			if patience--; result == nil {
				attempt()
			} else if w.note("deal: "+codeNames[result.Code], source, key, result.Detail); result.RetryAfter > 0 &&
				patience > 0 {
				w.after(result.RetryAfter, attempt)
			}
		})
	}
	if attempt(); w.chance(0.1) {
		w.after(w.between(0, 2*time.Second), func() {
			source.gateway.submit(txn.Op{Kind: txn.Cancel, Service: deal.Name, Key: key}, func(*event.Result) {})
		})
	}
}

// inventWords says anything about the deals in which its victim has a leg.
func (l *liar) inventWords() {
	l.forge("liar invents words", func(victim *ledger, _ *route.Seal) (body []byte) {
		legs, _ := victim.tip().view.Pending(deal.Name, 0)
		for _, leg := range legs {
			word := route.DealWord{
				Stance: oneOf(l.world, route.SaysCommit, route.SaysLocked, route.SaysDoubt, route.SaysSure,
					route.SaysNever),
			}
			if _, err := hex.Decode(word.ID[:], []byte(leg.GetDeal().GetId())); err == nil && l.chance(0.5) {
				body = (&route.Message{Kind: route.Word, Body: word.Encode()}).AppendTo(body)
			}
		}
		return body
	})
}

// finalizedDeals gives the judge an honest ledger's block.
func (w *world) finalizedDeals(l *ledger, b *block) {
	w.must(w.dealJudge.Block(l.name, b.Events.Logs, b.Events.Outcomes))
	for verdict, err := range event.Verdicts(b.Events.Verdicts) {
		if w.must(err); verdict.Deal != nil && verdict.WasPending {
			w.note("leg ends: "+verdict.Reason.String(), l, verdict.Place)
		}
	}
}

// excusedFromDeals lists the liar, if it is not held to the promises, and a ledger that is absent.
func (w *world) excusedFromDeals(absent *ledger) (names []string) {
	for _, l := range w.ledgers {
		if l == absent || w.excused(l) {
			names = append(names, l.name)
		}
	}
	return names
}

// openDeals fails at once on a violation, and describes a deal that should end and has not.
func (w *world) openDeals(absent *ledger) []string {
	if !w.deals() {
		return nil
	}
	found := w.dealJudge.Findings(w.excusedFromDeals(absent)...)
	if found.Violations > 0 {
		w.must(found.Err())
	}
	w.seen["deals committed"], w.seen["deals rolled back"] = found.Committed, found.RolledBack
	return found.Examples
}
