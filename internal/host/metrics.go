package host

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/envelope"
)

// counts are totals since the process started.
type counts struct {
	// These are those that clients brought, by their admission.
	deliveries, announcements, batches  [mempool.Frozen + 1]atomic.Uint64
	steps, transactionBytes, proofBytes atomic.Uint64
	dropped, shed                       atomic.Uint64
}

func (c *counts) published(block *ledgerv1.Block) {
	c.steps.Add(block.GetSteps())
	c.transactionBytes.Add(block.GetTransactionBytes())
	c.proofBytes.Add(block.GetProofBytes())
}

// collector reads everything when it is scraped, so that blocks pay nothing for metrics. Its labels are
// peers, which the admin registers, and admissions.
type collector struct{ *Host }

// Describe sends nothing, which leaves the collector unchecked: its series depend on the registry.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ferry_ledger_"+name, help, nil, labels), kind, value)
	}
	defer c.catchUnreadable(new(error)) // The scrape then lacks the series that come from the state.
	c.collectTraffic(emit)
	c.collectDisk(emit)
	c.collectCalls(out)
	if p := c.chain.retain(); p != nil {
		defer p.Release()
		c.collectState(c.reading(p), emit)
	}
}

type emitter func(name, help string, value float64, labels prometheus.Labels)

func (c collector) collectTraffic(emit emitter) {
	total := func(name, help string, count *atomic.Uint64) { emit(name, help, float64(count.Load()), nil) }
	total("steps_total", "Steps in finalized blocks.", &c.counts.steps)
	total("transaction_bytes_total", "Bytes of transactions in finalized blocks.", &c.counts.transactionBytes)
	total("proof_bytes_total", "Bytes of proof in finalized blocks.", &c.counts.proofBytes)
	total("mempool_dropped_total", "Admitted transactions that a block turned down.", &c.counts.dropped)
	total("pushes_shed_total", "Deliveries not pushed because the relay was not reading.", &c.counts.shed)
	for admission := mempool.Accepted; admission <= mempool.Frozen; admission++ {
		name := strings.TrimPrefix(ledgerv1.Admission(admission).String(), "ADMISSION_")
		labels := prometheus.Labels{"admission": strings.ToLower(name)}
		emit("deliveries_total", "Deliveries that relays submitted.",
			float64(c.counts.deliveries[admission].Load()), labels)
		emit("announcements_total", "Peers' encryption keys that relays brought.",
			float64(c.counts.announcements[admission].Load()), labels)
		emit("batches_total", "Batches that members submitted.", float64(c.counts.batches[admission].Load()), labels)
	}

	var transactions, size int
	c.intake.with(func(pool *mempool.Pool) { transactions, size = pool.Due() })
	emit("mempool_transactions", "Transactions that wait for a block.", float64(transactions), nil)
	emit("mempool_bytes", "Bytes that wait for a block.", float64(size), nil)
	emit("block_room_bytes", "Work that this node would put in a block, or 0 for any.", float64(c.room()), nil)

	c.streams.mu.Lock()
	open := len(c.streams.open)
	c.streams.mu.Unlock()
	emit("streams", "Open Carry and Follow streams.", float64(open), nil)
	emit("serving", "0 while the node refuses requests because it is catching up.",
		oneIf(!c.streams.paused.Load()), nil)
	if seen := c.validators.Load(); seen != nil {
		emit("tolerated_failures", "How many more validators may stop signing before the ledger halts.",
			float64(seen.GetSigning())-float64(quorum.Threshold(int(seen.GetTotal()))), nil)
	}
}

func (c collector) collectState(p reading, emit emitter) {
	emit("height", "The last finalized block.", float64(p.block.GetHeight()), nil)
	emit("block_time_seconds", "The last finalized block's own time.", float64(p.block.GetTimeUnixMs())/1e3, nil)
	emit("block_steps_limit", "The steps that one block holds.", float64(c.limitsAfter(p.Publication).BlockSteps), nil)
	emit("encryption_key_time_seconds", "The block time at which the ledger adopted its encryption key.",
		float64(p.key.Number)/1e3, nil)
	held := slices.ContainsFunc(c.ring.Keys(), func(key *envelope.Key) bool { return key.Public == p.key.Public })
	emit("decryption_key_held", "1 while this node can open deliveries.", oneIf(held), nil)
	collectHeld(p, emit)
	routes := p.Routes()
	collectTroubles(c.troubles(p, routes), emit)
	c.collectProgress(emit)
	c.collectLong(p, routes, emit)
	nowMs := p.block.GetTimeUnixMs() + p.ageMs()
	for _, status := range routes {
		peer := prometheus.Labels{"peer": status.GetPeer()}
		oldest := 0.0
		if cut := status.GetOldestUnackedUnixMs(); cut != 0 {
			oldest = float64(nowMs-cut) / 1e3
		}
		emit("unsettled_calls", "Calls to the peer that await their receipt.",
			float64(status.GetSaved()-status.GetSettled()-status.GetAnswered()), peer)
		emit("window_calls", "Calls to the peer that take room in its window, as they do until their handlers succeed.",
			float64(status.GetOutbound().GetCalls()), peer)
		emit("unsealed_messages", "Messages to the peer that wait to be cut into a segment.",
			float64(status.GetUnsealed()), peer)
		emit("undecided_calls", "Calls from the peer that wait in inboxes.", float64(status.GetUndecided()), peer)
		emit("unacked_segments", "Segments that the peer has not acked.",
			float64(status.GetHead()-status.GetAcked()), peer)
		emit("oldest_unacked_seconds",
			"Age of the oldest such segment. Acks ride on traffic, so it also grows on a quiet route.", oldest, peer)
		receiver, _, _ := p.Receiver(status.GetPeer())
		emit("peer_key_time_seconds",
			"When the peer adopted the key that this ledger encrypts to; 0 while it awaits one.",
			float64(receiver.Key.Number)/1e3, peer)
		emit("peer_frozen", "1 while the peer is frozen.", oneIf(status.GetFrozen() != ""), peer)
		emit("peer_suspended", "1 while this ledger's admin has the peer suspended.",
			oneIf(p.roles.registry.Suspended(status.GetPeer())), peer)
	}
}

func (c collector) collectProgress(emit emitter) {
	run, _ := c.stuckRun()
	emit("stuck_handler", "1 while a handler has not returned, or its service is quarantined.", oneIf(run != ""), nil)
	emit("block_overdue", "1 while work has waited for a block for several intervals.",
		oneIf(c.blockOverdue.Load()), nil)
}

// collectLong is for long calls and deals, which can wait for a peer while no receipt is due.
func (c collector) collectLong(p reading, routes []*ferryv1.RouteStatus, emit emitter) {
	overdueMs := map[string]int64{}
	for _, long := range c.longRoutes(p) {
		for _, call := range long.GetOverdue() {
			overdueMs[call.Peer] = max(overdueMs[call.Peer], call.WaitedMs)
		}
	}
	for _, status := range routes {
		peer := prometheus.Labels{"peer": status.GetPeer()}
		emit("unacked_ending", "1 while the peer has yet to ack the end of a long call, or a word about a deal.",
			oneIf(status.GetOwesEnding() && status.GetFrozen() == "" && !status.GetGone()), peer)
		emit("past_deadline_seconds", "How long a long call to the peer has been pending since its deadline.",
			float64(overdueMs[status.GetPeer()])/1e3, peer)
		emit("overdue_calls", "Calls from the peer that are pending because Abandon, Commit or Abort fails.",
			float64(status.GetOverdue()), peer)
		emit("legs_in_doubt", "Legs to or from the peer whose deals are open past their deadlines.",
			float64(status.GetInDoubt()), peer)
	}
}

// collectHeld counts failing handlers among the longest held pairs only.
func collectHeld(p reading, emit emitter) {
	pairs, total := p.Held("", defaultListItems)
	now := p.block.GetTimeUnixMs()
	oldest, failing := now, 0
	for _, pair := range pairs {
		if since := pair.GetHeldSinceUnixMs(); since != 0 {
			oldest = min(oldest, since)
		}
		if pair.GetHold() == ferryv1.Hold_HOLD_HANDLER {
			failing++
		}
	}
	emit("held_pairs", "Pairs whose head cannot move.", float64(total), nil)
	emit("oldest_held_seconds", "The longest that a pair has been held.",
		float64(now-oldest)/1e3, nil)
	emit("failing_handlers", "Those of the first 1,000 held pairs whose callback or rollback handler fails.",
		float64(failing), nil)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
