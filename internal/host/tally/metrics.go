package tally

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/contract"
)

// peerBoundsMs are few, since a hub may have a thousand peers.
var peerBoundsMs = []int64{5000, 10_000}

// Metrics gives the totals since the process started. A series begins with its first call. None has both a peer and a
// service, or a name that a caller made up.
func (t *Tally) Metrics(ledger string) (metrics []prometheus.Metric) {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("ferry_"+name, help, labels, prometheus.Labels{"ledger": ledger})
	}
	const ended = "Calls that have ended: those out by their outcomes, and those in by their verdicts."
	const times = "The time from saved to settled, without long calls."
	peerCalls := describe("peer_calls_total", ended, "peer", "direction", "verdict", "reason")
	serviceCalls := describe("service_calls_total", ended, "service", "direction", "verdict", "reason")
	peerTimes := describe("peer_call_seconds", times, "peer")
	serviceTimes := describe("service_call_seconds", times, "service")
	workerTimes := describe("service_worker_seconds", "The time from arrival to a worker's verdict.", "service")

	t.mu.Lock()
	defer t.mu.Unlock()
	for incoming, d := range t.directions() {
		direction, ownTimes := "out", serviceTimes
		if incoming {
			direction, ownTimes = "in", workerTimes
		}
		for peer, r := range d.routes {
			total := r.hour.sum()
			total.add(&r.past)
			if metrics = total.appendCalls(metrics, peerCalls, peer, direction); !incoming {
				metrics = append(metrics, total.histogram(peerTimes, peerBoundsMs, peer))
			}
		}
		for service, total := range d.services {
			metrics = append(total.appendCalls(metrics, serviceCalls, service, direction),
				total.histogram(ownTimes, boundsMs[:], service))
		}
	}
	return metrics
}

func (c *counts) appendCalls(
	metrics []prometheus.Metric, series *prometheus.Desc, name, direction string,
) []prometheus.Metric {
	for reason, count := range c.reasons {
		verdict, why := "rolled_back", strings.ReplaceAll(contract.Reason(reason).String(), " ", "_")
		if contract.Reason(reason) == contract.Executed {
			verdict, why = "executed", "none"
		}
		if count > 0 {
			metrics = append(metrics, prometheus.MustNewConstMetric(series, prometheus.CounterValue, float64(count),
				name, direction, verdict, why))
		}
	}
	return metrics
}

func (c *counts) histogram(series *prometheus.Desc, shownMs []int64, label string) prometheus.Metric {
	buckets, total := map[float64]uint64{}, uint64(0)
	for i, count := range c.times {
		if total += count; i < len(boundsMs) && slices.Contains(shownMs, boundsMs[i]) {
			buckets[float64(boundsMs[i])/1e3] = total
		}
	}
	return prometheus.MustNewConstHistogram(series, total, float64(c.totalMs)/1e3, buckets, label)
}
