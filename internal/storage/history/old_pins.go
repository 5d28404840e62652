package history

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
)

// Before rules 5 the state said nothing of the archive. Each node pinned the manifest that it had compared with its own
// blocks. Such pins are still read, and handed to new nodes, until their spans are entered in the catalog.

// inheritPins takes what the notes lack from an index in which an earlier release kept it.
// Damage ends it, as if the rest had never been there.
func inheritPins(x table, from index) error {
	pinned, err := x.count(pinKind)
	for kind, first := range map[byte]uint64{pinKind: pinned, keptKind: 0, oldProgressKind: 0} {
		errRead := from.between(key(kind, nil, first), []byte{kind + 1}, func(entries *pebble.Iterator) {
			for more := entries.First(); more && err == nil; more = entries.Next() {
				var own []byte
				if own, err = x.get(entries.Key()); own == nil && err == nil {
					err = x.set(entries.Key(), entries.Value())
				}
			}
		})
		if !pebble.IsCorruptionError(errRead) && !errors.Is(errRead, store.ErrCorrupt) {
			err = errors.Join(err, errRead)
		}
	}
	return err
}

// ownPin returns nil if the node has none.
func (h *History) ownPin(span uint64) (*archive.OldManifest, error) {
	encoded, err := h.notes.get(key(pinKind, nil, span))
	if encoded == nil || h.archive == nil {
		return nil, err
	}
	return h.archive.DecodeOldManifest(span, encoded)
}

// pin returns the node's own, or else adopts the one that its siblings vouch for. It returns nil if there is neither.
func (h *History) pin(ctx context.Context, span uint64) (*archive.OldManifest, error) {
	pin, err := h.ownPin(span)
	if pin != nil || err != nil {
		return pin, err
	}
	if pin = h.vouchedPin(ctx, span); pin == nil {
		return nil, nil
	}
	return pin, h.notes.set(key(pinKind, nil, span), pin.Encode())
}

// siblingsPins yields the manifests that the siblings say they have pinned, as they answer.
func (h *History) siblingsPins(ctx context.Context, span uint64) iter.Seq2[*archive.OldManifest, string] {
	return func(yield func(*archive.OldManifest, string) bool) {
		if h.archive == nil {
			return
		}
		for answer, from := range h.askSpan(ctx, span) {
			if pin, err := h.archive.DecodeOldManifest(span, answer.GetManifest()); err == nil && !yield(pin, from) {
				return
			}
		}
	}
}

// vouchedPin returns a manifest that a sound sibling has pinned, or nil. It has a note only if that is vouched for too.
func (h *History) vouchedPin(ctx context.Context, span uint64) (vouched *archive.OldManifest) {
	pins := map[string]*archive.OldManifest{}
	for pin, from := range h.siblingsPins(ctx, span) {
		pins[from] = pin
		var sameParts, sameNote []string
		for name, other := range pins {
			if pin.SameParts(other) {
				if sameParts = append(sameParts, name); bytes.Equal(pin.Note, other.Note) {
					sameNote = append(sameNote, name)
				}
			}
		}
		if h.config.Vouch(ctx, sameNote) {
			return pin
		} else if h.config.Vouch(ctx, sameParts) {
			vouched = pin
		}
	}
	if vouched != nil {
		vouched.Note = nil
	}
	return vouched
}

var errUnpinned = errors.New("too few other nodes have pinned it")

// Vouched returns the archive's block by the siblings' pins. It goes by neither the node's own block of that height nor
// its pin, which may be of another history.
func (h *History) Vouched(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	pin := h.vouchedPin(ctx, catalog.SpanOf(height))
	if pin == nil {
		return nil, errUnpinned
	}
	var failure error
	for _, place := range h.places() {
		block, err := place.OldBlock(ctx, pin, height, h.hasVersions(place))
		if err == nil {
			return block, nil
		}
		failure = worse(failure, err)
	}
	return nil, failure
}

// VouchedTime returns the time of the block that Vouched would, and waits for no archive.
func (h *History) VouchedTime(ctx context.Context, height uint64) (timeMs int64, err error) {
	span := catalog.SpanOf(height)
	pin := h.vouchedPin(ctx, span)
	if pin == nil {
		return 0, errUnpinned
	}
	whole, err := catalog.DecodeSummary(pin.Note)
	return whole.TimesMs[height-catalog.FirstOf(span)], err
}
