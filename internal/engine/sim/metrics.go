package sim

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics answer one question: is the ledger keeping to its schedule, and if not, which stage is late?
type metrics struct {
	executed, prepared, published prometheus.Histogram
	missedSlots, discarded        prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, emptyBlocks bool) metrics {
	factory := promauto.With(registerer)
	rests := factory.NewGauge(prometheus.GaugeOpts{
		Name: "ferry_sim_rests", Help: "1 if the ledger makes no block at all while it has no work.",
	})
	if !emptyBlocks {
		rests.Set(1)
	}
	seconds := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		})
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		executed: seconds("ferry_sim_execute_seconds", "From a block's planned time until it was executed."),
		prepared: seconds("ferry_sim_prepare_seconds", "Time to sync and sign a block and to build its deliveries."),
		published: seconds("ferry_sim_publish_delay_seconds",
			"How long after its planned finality a block was published."),
		missedSlots: counter("ferry_sim_missed_slots_total",
			"Slots with no block because the process or its disk was late."),
		discarded: counter("ferry_sim_discarded_blocks_total", "Unfinalized blocks lost to reorgs."),
	}
}
