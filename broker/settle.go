package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// settle applies the pair's next outcome, or holds the pair if its handler fails (R6). A proven
// receipt is the only way to get here: the source's clock plays no part (R4).
func (b *Block) settle(p *pair) bool {
	if p.early != nil {
		return b.settleLate(p)
	}
	receipt, call := b.head(p)
	m, record := b.remark(p, receipt.Index), decodeCall(call)
	deferred := receipt.Reason == contract.Pending
	if !deferred && !b.apply(p, &receipt, &record, m.waived, nil) {
		return false
	}
	if b.dropCall(p, receipt.Index, &record); !deferred {
		b.releaseKey(p, receipt.Index, &record)
	}
	for _, window := range b.windows(p) {
		window.outcomes, window.resultBytes = window.outcomes-1, window.resultBytes-uint64(len(receipt.Body))
	}
	p.routes.settled++
	b.finish(p, receipt.Reason, m.stored)
	return true
}

// apply runs the handler of an outcome and reports the outcome, or else holds the pair.
func (b *Block) apply(p *pair, receipt *route.Message, record *callRecord, waived bool, deal *event.Deal) bool {
	handlers := &b.service(p.name.From).handlers
	handler, name, agreed := handlers.Rollback, "Rollback", b.isAgreed(p, receipt.Index, deal)
	if receipt.Reason == contract.Executed {
		handler, name = handlers.Callback, "Callback"
	}
	var attached document.Lists
	var ofResult document.Refs
	if record.attached || record.long || receipt.Parcel != nil {
		attached, ofResult = b.outcomeDocuments(p, receipt.Index, deal)
	}
	if handler != nil && !waived {
		h := b.open(p.name.From, true)
		h.running, h.index, h.mark = name, receipt.Index, b.markOf(record.savedMs, record.key, record.digest)
		outcome := contract.Outcome{
			Pair: b.addresses(p), Index: receipt.Index, Key: record.key, Reason: receipt.Reason, Agreed: agreed,
		}
		if failed := h.runOwed(p, deal, func() error {
			outcome.Result, outcome.Attachments = h.lend(receipt.Body), ofResult.Attachments()
			if deal != nil {
				outcome.Deal = deal.Deal()
			}
			return handler(h, outcome)
		}); failed == skipped {
			waived = true
		} else if failed != nil {
			b.holdUp(p, ferryv1.Hold_HOLD_HANDLER, failed.text)
			return false
		}
	}

	token, parent := splitOrigin(record.parent)
	b.tokens.Add(uint64(b.stats.Applied), token)
	outcome := event.Outcome{
		Place: p.place(receipt.Index), Key: record.key, Digest: record.digest, SavedHeight: record.savedHeight,
		Reason: receipt.Reason, Waived: waived, Parent: parent, Result: receipt.Body,
		Timed: true, CancelSent: record.cancelSent, AgeMs: max(0, b.nowMs-record.savedMs),
		TimeoutMs: record.deadlineMs - record.savedMs, Deal: deal, Agreed: agreed,
		Attachments: attached, ResultAttachments: ofResult,
	}
	if attached != nil || ofResult != nil {
		b.closeOutcomeDocuments(p, receipt.Index, deal)
	}
	if agreed && deal == nil {
		b.store.Delete(b.agreedKey(p, receipt.Index))
	}
	b.events.Outcomes = outcome.AppendTo(b.events.Outcomes)
	b.settledChild = b.settledChild || parent != nil
	b.produced += len(receipt.Body)
	if record.long {
		b.closeLong(p, record.placed)
		b.timeLong()
	}
	b.stats.Applied++
	return true
}
