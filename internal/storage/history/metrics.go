package history

import (
	"cmp"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

func (h *History) register(metrics prometheus.Registerer) error {
	if metrics == nil {
		return nil
	}
	behind := func(name, help string, reached func() uint64) error {
		return metrics.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return max(0, float64(h.latest.Load().GetHeight())-float64(reached()))
		}))
	}
	return errors.Join(
		behind("ferry_history_unindexed_blocks", "Blocks that streams and listings must still scan.", h.indexedHeight),
		behind("ferry_history_unarchived_blocks",
			"Blocks that this node has not found in the archive; 0 if there is none.", func() uint64 {
				if h.archive == nil {
					return h.latest.Load().GetHeight()
				}
				if h.moving.Load() {
					return 0
				}
				return cmp.Or(h.unmovedFrom.Load(), h.lostFrom.Load(), h.archived.Load()*SpanBlocks+1) - 1
			}))
}
