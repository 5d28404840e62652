package host

import (
	"errors"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/outbox"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Fate is what a block makes of a transaction that Fill offers it.
type Fate = mempool.Fate

// The fates, as in package mempool.
const (
	Taken  = mempool.Taken
	NoRoom = mempool.NoRoom
	Failed = mempool.Failed
)

// intake is the mempool and those who watch its cursors. One lock covers both, so every watcher hears
// of a route's moves in the order in which they happened.
type intake struct {
	mu   sync.Mutex
	pool *mempool.Pool
	tip  *sharedState

	watchers watchers
	// told is what watchers last heard of each route, and carriers the last relay to move each.
	told     map[string]mempool.Route
	carriers map[string]carrier
	arrived  chan struct{}
	// alarm has a lock of its own.
	alarm alarm
	// senders follow the keys in told.
	senders    *senders
	rests      rehearsalRests
	overdrafts overdrafts
	// records has a lock of its own.
	records recordRation
}

func (in *intake) start(tip State, pool *mempool.Pool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.tip, in.pool = share(tip), pool
	in.announceAll()
}

// with runs f under the lock, unless the host has not started or is closed.
func (in *intake) with(f func(*mempool.Pool)) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.pool != nil {
		f(in.pool)
	}
	return in.pool != nil
}

// Fill offers take the transactions for one block, in the order to run them and within BlockBytes. It
// holds no lock meanwhile. Those that are taken stay until Executed shows that they ran, so a block
// that is proposed and never made costs nothing.
func (h *Host) Fill(take func(*txn.Tx) Fate) { h.fill(0, take) }

// fill takes a room as Plan.Within does.
func (h *Host) fill(room int, take func(*txn.Tx) Fate) {
	var plan *mempool.Plan
	if !h.intake.with(func(pool *mempool.Pool) { plan = pool.Plan().Within(room) }) {
		return
	}
	failed := plan.Fill(h.unheard.ifHeard(h.ifAssured(h.withinDisk(h.budget.bound(take)))))
	if len(failed) > 0 {
		h.counts.dropped.Add(uint64(len(failed)))
		h.intake.with(func(pool *mempool.Pool) {
			pool.Drop(failed)
			h.intake.announceAll()
		})
	}
}

// Into returns the argument of Fill for an engine that executes a block as it fills it. Each transaction
// that ran is passed to applied.
func Into(block *broker.Block, applied func(*txn.Tx)) func(*txn.Tx) Fate {
	return func(tx *txn.Tx) Fate {
		switch err := block.Apply(tx); {
		case errors.Is(err, broker.ErrNoRoom):
			return NoRoom
		case err != nil:
			return Failed
		}
		applied(tx)
		return Taken
	}
}

// Executed reports the state after one more block, final or not.
func (h *Host) Executed(tip State) {
	h.moveTip(tip, (*mempool.Pool).Advance)
	h.endRests(nil)
}

// Reorg reports that the last blocks are lost and tip is the state before them. The orphans, those of
// their transactions that survive, in their old order, wait for a block again.
func (h *Host) Reorg(tip State, orphans []*txn.Tx) {
	h.moveTip(tip, func(pool *mempool.Pool, state mempool.State) { pool.Rewind(state, orphans) })
	wake.Raise(h.intake.arrived)
}

func (h *Host) moveTip(tip State, move func(*mempool.Pool, mempool.State)) {
	state := h.config.Broker.View(tip)
	h.setKey(state.OwnKey())
	h.intake.alarm.set(state.AlarmMs(), h.intake.arrived)
	h.intake.with(func(pool *mempool.Pool) {
		pool.SetRoom(h.room())
		move(pool, state)
		h.intake.announceAll()
		tip, h.intake.tip = h.intake.tip, share(tip)
	})
	tip.Release()
}

// Offer admits a transaction that another node passed on, and does not gossip it. The carrier, if any,
// is the relay that brought it there.
func (h *Host) Offer(raw []byte, carrier string) (admission ledgerv1.Admission, detail string) {
	// The name is only that node's word, and goes into every watcher's notice.
	if !route.ValidName(carrier) {
		carrier = ""
	}
	c := h.admit(raw, origin{carrier: carrier})
	return ledgerv1.Admission(c.Admission), c.Detail
}

// Parse is txn.Parse, but does no work twice for a transaction that is in the mempool.
func (h *Host) Parse(raw []byte) (*txn.Tx, error) {
	var tx *txn.Tx
	h.intake.with(func(pool *mempool.Pool) { tx = pool.Find(raw) })
	if tx != nil {
		return tx, nil
	}
	return txn.Parse(h.limits.Target, raw)
}

// Pending lists the mempool, in an order in which another node would admit it.
func (h *Host) Pending() (txs []*txn.Tx) {
	h.intake.with(func(pool *mempool.Pool) { txs = pool.Pending() })
	return txs
}

// PassedOver gives the Env.PassedOver of the next block.
func (h *Host) PassedOver() (peers []string) {
	h.intake.with(func(pool *mempool.Pool) { peers = pool.PassedOver() })
	return peers
}

// Backlogged reports whether any transaction waits for a block, or the ledger needs one for a new key or a timer.
func (h *Host) Backlogged() bool {
	waiting := 0
	h.intake.with(func(pool *mempool.Pool) { waiting, _ = pool.Size() })
	return waiting > 0 && !h.allWait() || h.ring.Wanted() || h.intake.alarm.ringing()
}

// allWait reports whether a block could take nothing of the mempool, for want of disk or of a source's word.
func (h *Host) allWait() bool {
	var plan *mempool.Plan
	if !h.diskLow() && !h.sightings.HasHeld() || !h.intake.with(func(pool *mempool.Pool) { plan = pool.Plan() }) {
		return false
	}
	waits := true
	plan.Fill(h.ifAssured(h.withinDisk(func(*txn.Tx) Fate {
		waits = false
		return NoRoom
	})))
	return waits
}

// Arrived has a value after a transaction is accepted. It is for one receiver, which then asks Backlogged.
func (h *Host) Arrived() <-chan struct{} { return h.intake.arrived }

// origin is where a transaction comes from.
type origin struct {
	// client is false if it comes from another node.
	client  bool
	carrier string
	// submitter, if set, is owed an answer, unless tacit is set and the answer would only say "accepted".
	submitter *outbox.Box
	tacit     bool
	pace      pace
}

func (h *Host) admit(raw []byte, from origin) *mempool.Candidate {
	in := &h.intake
	c := &mempool.Candidate{Admission: mempool.Full}
	if !in.with(func(pool *mempool.Pool) { c = pool.Screen(raw) }) {
		return c
	}
	c.Verify()
	h.noteSeal(c)
	if from.client && c.Admission == 0 && h.sightings.IsDismissed() {
		c.Admission = mempool.Full
		in.with(func(*mempool.Pool) { h.decided(c, from) })
		return c
	}
	var rehearse func()
	started := in.with(func(pool *mempool.Pool) {
		if rehearsal := pool.Add(c); rehearsal != nil {
			rehearse = h.prepareRehearsal(rehearsal, c, from)
		} else {
			h.decided(c, from)
		}
	})
	if rehearse != nil {
		rehearse()
	}
	if !started || c.Admission == 0 {
		c.Admission = mempool.Full
	}
	if c.Admission == mempool.Accepted {
		wake.Raise(in.arrived)
	}
	if root, delivery := c.Attested(); delivery != nil {
		h.sightings.Note(root, delivery)
		h.preview(c.Delivery())
	}
	return c
}

// decided passes on what the pool has made of a candidate. It needs the intake's lock.
func (h *Host) decided(c *mempool.Candidate, from origin) {
	if c.Admission == mempool.Accepted && from.client && h.config.Gossip != nil {
		h.config.Gossip(c.Raw(), from.carrier, h.gossipWithin(c, from))
	}
	h.intake.report(c, from)
}

// report tells a route's watchers of an offer, and its submitter of the answer.
func (in *intake) report(c *mempool.Candidate, from origin) {
	now, registered := in.pool.Route(c.Peer)
	notice := &ledgerv1.Cursor{Peer: c.Peer}
	if registered {
		var changed bool
		notice, changed = in.notice(now)
		// A duplicate is news too: it shows a standby that the owner is back.
		offered := c.Admission == mempool.Accepted || c.Admission == mempool.Duplicate
		if offered && from.carrier != "" {
			notice.Carrier, notice.Offered = from.carrier, c.Offered
		}
		if offered && c.Offered > 0 {
			in.carriers[c.Peer] = in.carriers[c.Peer].after(from.carrier, c.Admission)
		}
		if changed || notice.Carrier != "" {
			in.tell(notice, from.submitter)
		}
	}
	asExpected := c.Admission == mempool.Accepted && notice.TrustRoot == nil && !notice.Full && !notice.Frozen
	held := registered && in.pool.IsHeld(c.Peer)
	unanswered := from.tacit && asExpected && !held
	if from.submitter != nil && !unanswered {
		answer := outbox.CopyCursor(notice)
		answer.Carrier, answer.Offered = from.carrier, c.Offered
		answer.Admission, answer.Detail = ledgerv1.Admission(c.Admission), c.Detail
		answer.Unassured = held
		from.submitter.AddCursor(answer)
	}
}

// notice describes a route, with its root if that is new, and says whether watchers have yet to hear it.
// If so, the caller must tell them.
func (in *intake) notice(now mempool.Route) (notice *ledgerv1.Cursor, changed bool) {
	told, known := in.told[now.Peer]
	in.told[now.Peer] = now
	// A key that a lineage has proved goes with the root that it began from.
	if now.Key != told.Key || known && (!now.Root.Equal(told.Root) || now.Frozen != told.Frozen) {
		in.senders.set(now.Peer, now.Key.Public)
	}
	notice = cursorOf(now)
	if !known || !told.Root.Equal(now.Root) {
		notice.TrustRoot = now.Root.Encode()
		return notice, true
	}
	return notice, moved(told, now)
}

func (in *intake) tell(notice *ledgerv1.Cursor, except *outbox.Box) {
	for _, w := range in.watchers[notice.GetPeer()] {
		if w.outbox != except {
			w.outbox.AddCursor(notice)
			w.outbox.Wake()
		}
	}
}

func (in *intake) announce(now mempool.Route) {
	told, known := in.told[now.Peer]
	if known && told.Key == now.Key && told.Root.Equal(now.Root) && !moved(told, now) {
		return
	}
	if notice, changed := in.notice(now); changed {
		in.tell(notice, nil)
	}
}

func moved(from, to mempool.Route) bool {
	return from.Pending != to.Pending || from.Frozen != to.Frozen || from.Full != to.Full
}

func (in *intake) announceAll() {
	for _, now := range in.pool.TakeMoved() {
		in.announce(now)
	}
}

// watch sets a relay's interest in an incoming route, and answers with the cursor.
func (in *intake) watch(box *outbox.Box, watch *ledgerv1.Watch) {
	peer := watch.GetPeer()
	in.with(func(pool *mempool.Pool) {
		in.watchers.set(box, watch)
		if watch.GetInterest() == ledgerv1.Interest_INTEREST_UNSPECIFIED {
			return
		}
		now, registered := pool.Route(peer)
		if !registered {
			// The watch stands, since the admin may be about to register the peer.
			box.AddCursor(&ledgerv1.Cursor{Peer: peer, Frozen: true, Detail: "not a registered peer"})
			return
		}
		in.announce(now)
		answer := cursorOf(now)
		answer.TrustRoot, answer.Unassured = now.Root.Encode(), pool.IsHeld(peer)
		box.AddCursor(answer)
	})
}

func cursorOf(r mempool.Route) *ledgerv1.Cursor {
	link := r.Pending.Link
	return &ledgerv1.Cursor{
		Peer: r.Peer, Pending: r.Pending.Segment, PendingLink: link[:], Included: r.Included, Frozen: r.Frozen,
		Full: r.Full,
	}
}
