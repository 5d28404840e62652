package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/codec"
)

// Block time never falls, but the history of a Cosmos chain may have blocks from a build that let it. So a span is
// filed under the latest time of any block up to its end, and is searched from its start.

// Since returns the first block that is no earlier than a time, or else the first that may be and is not indexed.
func (h *History) Since(timeMs int64) (uint64, error) {
	h.mu.Lock()
	inOpen := catalog.FirstOf(h.indexed) + countBefore(h.open.TimesMs, timeMs)
	unindexed := catalog.FirstOf(h.indexed) + uint64(len(h.open.TimesMs))
	h.mu.Unlock()
	height, err := h.index.firstSince(max(timeMs, 0))
	if height == 0 && inOpen == unindexed && h.isDropped(catalog.SpanOf(unindexed)) {
		return h.sinceBeyondIndex(unindexed, timeMs), err
	}
	return cmp.Or(height, inOpen), err
}

// sinceBeyondIndex is Since for an index that waits for a block which has left the node, and may be lost. It passes
// over only what comes before a block that is known to be too early. A chain whose time fell lets go of no block.
func (h *History) sinceBeyondIndex(from uint64, timeMs int64) uint64 {
	for low, high := from, h.latest.Load().GetHeight(); low <= high; {
		middle := low + (high-low)/2
		switch ms, known := h.timeOf(middle); {
		case !known:
			low = middle + 1
		case ms < timeMs:
			from, low = middle+1, middle+1
		default:
			high = middle - 1
		}
	}
	return from
}

// timeOf waits for no archive.
func (h *History) timeOf(height uint64) (timeMs int64, known bool) {
	if block, err := h.local.Block(height); err == nil {
		return block.GetTimeUnixMs(), true
	}
	span := catalog.SpanOf(height)
	whole, known := h.ownSummary(span)
	if !known {
		return 0, false
	}
	return whole.TimesMs[height-catalog.FirstOf(span)], true
}

// countBefore counts the blocks before the first that is no earlier than a time.
func countBefore(timesMs []int64, timeMs int64) uint64 {
	if place := slices.IndexFunc(timesMs, func(ms int64) bool { return ms >= timeMs }); place >= 0 {
		return uint64(place)
	}
	return uint64(len(timesMs))
}

func timesKey(timeMs int64, span uint64) []byte { return key(timesKind, number(uint64(timeMs)), span) }

func timeIn(timesKey []byte) int64 { return int64(binary.BigEndian.Uint64(timesKey[1:])) }

func timesIn(value []byte) []int64 { return catalog.ReadTimes(new(codec.NewReader(value))) }

func (x index) timesFrom(timeMs int64, use func(*pebble.Iterator)) error {
	return x.between(timesKey(timeMs, 0), []byte{timesKind + 1}, use)
}

// firstSince returns the first indexed block that is no earlier than a time, or 0.
func (x index) firstSince(timeMs int64) (height uint64, err error) {
	err = x.timesFrom(timeMs, func(entries *pebble.Iterator) {
		if entries.First() {
			height = catalog.FirstOf(spanIn(entries.Key())) + countBefore(timesIn(entries.Value()), timeMs)
		}
	})
	return height, err
}

// addTimes files the span after the last.
func (x index) addTimes(batch *pebble.Batch, span uint64, timesMs []int64) error {
	latestMs := slices.Max(timesMs)
	err := x.timesFrom(latestMs, func(entries *pebble.Iterator) {
		if entries.Last() {
			latestMs = timeIn(entries.Key())
		}
	})
	return errors.Join(err, batch.Set(timesKey(latestMs, span), catalog.AppendTimes(nil, timesMs), nil))
}

// refileTimes mends, once, an index whose spans were filed under the time of their last block.
func (x index) refileTimes() error {
	done := key(refiledKind, nil, 0)
	if mark, err := x.get(done); mark != nil || err != nil {
		return err
	}
	type filed struct {
		span           uint64
		underMs, maxMs int64
	}
	var spans []filed
	err := x.timesFrom(0, func(entries *pebble.Iterator) {
		for more := entries.First(); more; more = entries.Next() {
			under := entries.Key()
			spans = append(spans, filed{spanIn(under), timeIn(under), slices.Max(timesIn(entries.Value()))})
		}
	})
	slices.SortFunc(spans, func(a, b filed) int { return cmp.Compare(a.span, b.span) })
	batch, latestMs := x.db.NewBatch(), int64(0)
	defer batch.Close()
	for _, s := range spans {
		if latestMs = max(latestMs, s.maxMs); latestMs != s.underMs {
			former := timesKey(s.underMs, s.span)
			times, errGet := x.get(former)
			err = errors.Join(err, errGet, batch.Delete(former, nil), batch.Set(timesKey(latestMs, s.span), times, nil))
		}
	}
	if err := errors.Join(err, batch.Set(done, []byte{1}, nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
