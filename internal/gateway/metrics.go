package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are updated once for a batch or a response, never for each call.
type metrics struct {
	done, refusedByLedger, refusedByGateway, unknown prometheus.Counter
	batches, rewinds, events, badTokens              prometheus.Counter
	requests                                         prometheus.Gauge
	submitSeconds                                    prometheus.Histogram
}

func newMetrics(q *queue, f *feed, registerer prometheus.Registerer) *metrics {
	const prefix = "ferry_gateway_"
	auto := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string, value func() int) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			return float64(value())
		})
	}
	gauge("height", "The last finalized block seen.", func() int { return int(f.height()) })
	gauge("held_calls", "Operations accepted and not yet in a finalized block.", func() int {
		held, _ := q.state()
		return held.calls
	})
	gauge("held_bytes", "Bytes of the held operations.", func() int { held, _ := q.state(); return held.bytes })
	gauge("held_calls_limit", "The most operations that may be held.", func() int { return q.limits.Calls })
	gauge("throttle_calls", "The lower limit on calls while the ledger is overloaded, or else 0.", q.throttled)
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "lead_seconds",
		Help: "How much earlier than planned batches must leave, as learnt from those that were late.",
	},
		func() float64 { return q.lead().Seconds() })
	gauge("held_bytes_limit", "The most bytes that may be held.", func() int { return q.limits.Bytes })
	gauge("ledger_unreachable", "1 while calls are refused because the ledger cannot be reached.", func() int {
		if _, outage := q.state(); outage {
			return 1
		}
		return 0
	})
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
		events:    counter("streamed_events_total", "Outcomes and verdicts sent to apps."),
		badTokens: counter("bad_tokens_total", "Requests with a token that is not registered."),
		requests: auto.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "open_requests", Help: "Requests and streams in progress.",
		}),
		submitSeconds: auto.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "submit_seconds", Help: "Round trip of a submission to the ledger.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}
