package submit

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are updated once for a batch or a request, never for each call.
type metrics struct {
	done, refusedByLedger, refusedByGateway, unknown, batches, rewinds prometheus.Counter
	submitSeconds                                                      prometheus.Histogram
}

func newMetrics(s *Submitter) *metrics {
	const prefix = "ferry_gateway_"
	auto, a := promauto.With(s.cfg.Metrics), &s.admission
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			return value()
		})
	}
	gauge("held_calls", "Operations accepted and not yet in a finalized block.",
		func() float64 { return float64(a.held.calls) })
	gauge("held_bytes", "Bytes of the held operations.", func() float64 { return float64(a.held.bytes) })
	gauge("held_calls_limit", "The most operations that may be held.",
		func() float64 { return float64(a.limits.Calls) })
	gauge("held_bytes_limit", "The most bytes that may be held.", func() float64 { return float64(a.limits.Bytes) })
	gauge("throttle_calls", "The lower limit on calls while the ledger is overloaded, or else 0.",
		func() float64 { return float64(a.ledger.limit(time.Now())) })
	gauge("lead_seconds", "How much earlier than planned batches must leave, as learnt from those that were late.",
		func() float64 { return s.queue.plan.Lead.Seconds() })
	operations := auto.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "operations_total", Help: "Calls, withdrawals, cancels and votes, by their answer.",
	}, []string{"answer"})
	return &metrics{
		done:             operations.WithLabelValues("done"),
		refusedByLedger:  operations.WithLabelValues("refused_by_ledger"),
		refusedByGateway: operations.WithLabelValues("refused_by_gateway"),
		unknown:          operations.WithLabelValues("unknown"),
		batches:          counter("batches_total", "Batches signed."),
		rewinds: counter("rewinds_total",
			"Times that the ledger had lost batches, which were then submitted again."),
		submitSeconds: auto.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "submit_seconds", Help: "Round trip of a submission to the ledger.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}
