package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/ferry/internal/gateway/feed"
)

// metrics are updated once for a response, never for each call. Package submit has more.
type metrics struct {
	events, badTokens     prometheus.Counter
	requests, unreachable prometheus.Gauge
}

func newMetrics(f *feed.Feed, registerer prometheus.Registerer) *metrics {
	auto := promauto.With(registerer)
	named := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "ferry_gateway_" + name, Help: help}
	}
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts(named(name, help)))
	}
	gauge := func(name, help string) prometheus.Gauge {
		return auto.NewGauge(prometheus.GaugeOpts(named(name, help)))
	}
	auto.NewGaugeFunc(prometheus.GaugeOpts(named("height", "The last finalized block seen.")),
		func() float64 { return float64(f.Height()) })
	return &metrics{
		events:      counter("streamed_events_total", "Outcomes and verdicts sent to apps."),
		badTokens:   counter("bad_tokens_total", "Requests with a token that is not registered."),
		requests:    gauge("open_requests", "Requests and streams in progress."),
		unreachable: gauge("ledger_unreachable", "1 while calls are refused because the ledger cannot be reached."),
	}
}
