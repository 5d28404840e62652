package relay

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
)

var roles = [...]string{"owner", "standby", "adopter"}

func roleOf(rank int) string {
	switch {
	case rank == 0:
		return roles[0]
	case rank < decide.Watchers:
		return roles[1]
	}
	return roles[2]
}

// metrics is a collector. Its gauges are read at each scrape, so they cost
// nothing on the path of a delivery.
type metrics struct {
	relay    *relay
	counters []prometheus.Collector

	answers                      map[ledgerv1.Admission]prometheus.Counter
	unverified, unqueued, tacit  prometheus.Counter
	bytes, fetches               prometheus.Counter
	takeovers                    *prometheus.CounterVec
	handovers, visits, neglected prometheus.Counter
	comparisons, checks          prometheus.Counter

	watched, carried, backlog, up, roundTrip *prometheus.Desc
}

func newMetrics(r *relay) *metrics {
	const prefix = "ferry_relay_"
	m := &metrics{relay: r, answers: map[ledgerv1.Admission]prometheus.Counter{}}
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		vec := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
		m.counters = append(m.counters, vec)
		return vec
	}
	counter := func(name, help string) prometheus.Counter { return counters(name, help).WithLabelValues() }
	gauge := func(name, help, label string) *prometheus.Desc {
		return prometheus.NewDesc(prefix+name, help, []string{label}, nil)
	}

	deliveries := counters("deliveries_total",
		"Deliveries, by the destination's answer or the reason that there is none.", "result")
	for number, name := range ledgerv1.Admission_name {
		if number != 0 {
			m.answers[ledgerv1.Admission(number)] = deliveries.WithLabelValues(strings.ToLower(strings.TrimPrefix(name,
				"ADMISSION_")))
		}
	}
	m.unverified, m.unqueued = deliveries.WithLabelValues("unverified"), deliveries.WithLabelValues("unqueued")
	m.tacit = deliveries.WithLabelValues("tacit")
	m.bytes = counter("delivery_bytes_total", "Bytes of the deliveries sent.")
	m.fetches = counter("fetches_total", "Reads of deliveries that the source had not pushed.")
	m.takeovers = counters("takeovers_total", "Times that this relay began to carry a route.", "role")
	for _, role := range roles {
		m.takeovers.WithLabelValues(role)
	}
	m.handovers = counter("handovers_total", "Times that this relay left a route to another.")
	m.visits = counter("visits_total", "Visits to ledgers that this relay does not attend.")
	m.checks = counter("checked_routes_total", "Routes that this relay was summoned to check.")
	m.neglected = counter("neglected_routes_total", "Routes that it found neglected by the relays on duty.")
	m.comparisons = counter("node_comparisons_total",
		"Times that this relay doubted a ledger's node, and compared it with the others.")

	m.watched = gauge("watched_routes", "Routes that this relay follows.", "role")
	m.carried = gauge("carried_routes", "Routes on which this relay delivers without waiting.", "role")
	m.backlog = gauge("backlog_segments",
		"Segments that a ledger lacks, on the routes into it that this relay carries.", "ledger")
	m.up = gauge("ledger_up", "Whether a ledger that this relay attends or needs is in reach.", "ledger")
	m.roundTrip = gauge("round_trip_seconds", "The estimated round trip to a ledger.", "ledger")
	return m
}

func (m *metrics) answered(admission ledgerv1.Admission) {
	if counter := m.answers[admission]; counter != nil {
		counter.Inc()
	}
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	for _, counter := range m.counters {
		counter.Describe(out)
	}
	for _, desc := range []*prometheus.Desc{m.watched, m.carried, m.backlog, m.up, m.roundTrip} {
		out <- desc
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	for _, counter := range m.counters {
		counter.Collect(out)
	}
	gauge := func(desc *prometheus.Desc, value float64, label string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, label)
	}
	watched, carried, backlog := map[string]float64{}, map[string]float64{}, map[*link]float64{}
	for _, t := range m.relay.allTracks() {
		status := t.status()
		watched[roleOf(status.Rank)]++
		if status.Carrying {
			carried[roleOf(status.Rank)]++
			backlog[t.destination] += float64(status.Head - min(status.Pending, status.Head))
		}
	}
	for _, role := range roles {
		gauge(m.watched, watched[role], role)
		gauge(m.carried, carried[role], role)
	}
	links, reached := m.relay.reach()
	for name, up := range reached {
		gauge(m.up, up, name)
	}
	for _, l := range links {
		gauge(m.backlog, backlog[l], l.name)
		gauge(m.roundTrip, l.roundTrip().Seconds(), l.name)
	}
}

// reach returns the links that are up, and 1 or 0 for each ledger that is wanted. A post that fails has a link.
func (r *relay) reach() (up []*link, reached map[string]float64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	reached = map[string]float64{}
	for name, p := range r.posts {
		if p.reached.Load() {
			reached[name] = 1
		}
	}
	for name, l := range r.links {
		if l.stream.Load() != nil {
			up, reached[name] = append(up, l), 1
		} else if l.users > 0 {
			reached[name] = 0
		}
	}
	return up, reached
}
