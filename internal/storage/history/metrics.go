package history

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/route"
)

func (h *History) register(metrics prometheus.Registerer) error {
	if metrics == nil {
		return nil
	}
	behind := func(name, help string, reached func() uint64) error {
		gauge := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return max(0, float64(h.latest.Load().GetHeight())-float64(reached()))
		})
		return metrics.Register(oncePublished{gauge, h})
	}
	return errors.Join(
		behind("ferry_history_unindexed_blocks", "Blocks that streams and listings must still scan.", h.indexedHeight),
		behind("ferry_history_unarchived_blocks",
			"Blocks that this node has not found in the archive; 0 if there is none.", h.ArchivedHeight))
}

// oncePublished leaves a metric out until the node knows its last block.
type oncePublished struct {
	prometheus.Collector
	history *History
}

func (c oncePublished) Collect(into chan<- prometheus.Metric) {
	if c.history.latest.Load() != nil {
		c.Collector.Collect(into)
	}
}

// ArchivedHeight is the block before the first span that the archive is not known to have whole. What earlier
// releases wrote does not count, since operators go by this to delete it.
func (h *History) ArchivedHeight() uint64 {
	if h.archive == nil {
		return h.latest.Load().GetHeight()
	}
	spans := h.progress.get().Tended
	// An opinion becomes due before it is dropped, so in this order no span is missed.
	for span := range h.opinions.all() {
		spans = min(spans, span)
	}
	for span := range h.due.all() {
		spans = min(spans, span)
	}
	return spans * catalog.SpanBlocks
}

// isArchived is ArchivedHeight for one span.
func (h *History) isArchived(span uint64) bool {
	return h.archive != nil && span < h.progress.get().Tended && h.opinions.get(span) == route.Hash{} &&
		h.due.get(span) == nil
}
