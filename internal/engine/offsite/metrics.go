package offsite

import "github.com/prometheus/client_golang/prometheus"

// Metrics are a Keeper's. A node has them with or without an archive.
type Metrics struct {
	copying prometheus.Histogram
	latest  prometheus.Gauge
}

// NewMetrics registers them.
func NewMetrics(registry prometheus.Registerer) Metrics {
	m := Metrics{
		copying: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "ferry_offsite_copy_seconds", Help: "Time to write a block's copy to the archive.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 12),
		}),
		latest: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "ferry_offsite_checkpoint_height", Help: "The archive's last checkpoint that this node knows of.",
		}),
	}
	registry.MustRegister(m.copying, m.latest)
	return m
}
