package comet

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics say whether a node is taking part, and which stage of a block is slow.
type metrics struct {
	height, voted, answering, peers   prometheus.Gauge
	validators, signers, gap, mute    prometheus.Gauge
	decided, published, execute, held prometheus.Histogram
	skipped, lostRounds, doubleSigned prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	seconds := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		})
	}
	return &metrics{
		height: gauge("ferry_comet_height", "The last block that this node has with its attestation."),
		voted:  gauge("ferry_comet_voted_height", "The last height at which this process signed a vote, or 0."),
		answering: gauge("ferry_comet_answering",
			"1 while this node answers clients; 0 while it catches up or is cut off."),
		peers:      gauge("ferry_comet_peers", "Other nodes of the ledger that are connected."),
		validators: gauge("ferry_comet_validators", "Validators in the present set."),
		signers: gauge("ferry_comet_signing_validators",
			"Those of them that are signing, as far as this node can see."),
		mute: gauge("ferry_comet_signer_failing", "1 while the signer that keeps this validator's key fails."),
		gap: gauge("ferry_comet_block_gap_seconds",
			"The time that this node leaves between a busy ledger's blocks: over block_ms while cores are short."),
		decided: seconds("ferry_comet_decide_seconds",
			"From a block's cut until it was decided, while this node answers."),
		published: seconds("ferry_comet_publish_seconds",
			"From storing a block until it was attested and published."),
		execute: seconds("ferry_comet_execute_seconds", "Time to execute a block."),
		held:    seconds("ferry_comet_vote_held_seconds", "How long a prevote waited for its block's handlers."),
		skipped: counter("ferry_comet_skipped_transactions_total",
			"Transactions in decided blocks that were invalid, out of turn or without room."),
		lostRounds: counter("ferry_comet_lost_rounds_total",
			"Rounds that decided nothing, as when their proposer was absent."),
		doubleSigned: counter("ferry_comet_double_signatures_total",
			"Pairs of conflicting votes by one validator that this node has seen."),
	}
}
