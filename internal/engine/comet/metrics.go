package comet

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics say whether a node is taking part, and which stage of a block is slow.
type metrics struct {
	height, answering, peers    prometheus.Gauge
	decided, published, execute prometheus.Histogram
	skipped                     prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	seconds := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 14)})
	}
	return &metrics{
		height:    gauge("ferry_comet_height", "The last block that this node executed."),
		answering: gauge("ferry_comet_answering", "1 while this node answers clients; 0 while it catches up or is cut off."),
		peers:     gauge("ferry_comet_peers", "Other nodes of the ledger that are connected."),
		decided:   seconds("ferry_comet_decide_seconds", "From a block's cut until it was decided and stored, while this node answers."),
		published: seconds("ferry_comet_publish_seconds", "From a decision until the block that it attests was published."),
		execute:   seconds("ferry_comet_execute_seconds", "Time to execute a block."),
		skipped: factory.NewCounter(prometheus.CounterOpts{
			Name: "ferry_comet_skipped_transactions_total", Help: "Transactions in decided blocks that were invalid, out of turn or without room.",
		}),
	}
}
