// Package mempool decides which transactions wait for a block, and in what order they are offered to it.
//
// It has no clock, lock, goroutine or I/O, so a simulation runs the very code that a ledger does.
//
// Each route and each signer has a queue. Run in order on the latest state, every transaction of a
// queue would take effect: so a gap, a replay or a bad proof never reaches a block (R12). What a queue
// would make of the state, its pending cursor or sequence, is only a hint. It is worked out again from
// the state after every block and every loss, and lapses when the queue does not move.
//
// Queues are bounded apart, so no route or signer can use up another's room (R9). See journal/mempool.md.
package mempool

import (
	"bytes"
	"errors"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// LapseBlocks is the number of blocks in a row that may pass a queue over, with room to spare, before it is dropped.
const LapseBlocks = 10

// Config describes the ledger.
type Config struct {
	Target    txn.Target
	Verifiers *route.Verifiers
	// BlockSteps and BlockBytes are a block's capacity, from which all the pool's limits follow.
	BlockSteps, BlockBytes int
	// BatchBytes, if set, lowers MaxBatchBytes.
	BatchBytes int
	// Accept, if set, may refuse a batch that is otherwise sound.
	Accept func(*txn.Tx) error
	// NowMs, if set, gives a recent block's time, so that a proof under an expired trust root is refused (R22).
	NowMs func() int64
	// IsHeld, if set, says that a peer's deliveries wait on purpose. They then do not lapse, or over a slow link they
	// might never be here when the wait ends.
	IsHeld func(peer string) bool
}

// State is the ledger's state after its last block, final or not: a *broker.View. It must not change
// until it is replaced.
type State interface {
	Registry() *registry.Registry
	Receiver(peer string) (receiver route.Receiver, frozen, known bool)
	// Moved names the peers whose receivers may have changed since another state gave its mark, unless it sets all.
	Moved(since route.Hash) (peers []string, all bool, mark route.Hash)
	// Rewound is the receiver as it stood after a segment that it has, or as it stands if that link is not kept.
	Rewound(peer string, segment uint64) route.Receiver
	// Pardons reports whether a seal may be from before its source was thawed, and so cannot freeze it.
	Pardons(seal *route.Seal, attestedMs int64) bool
	// PaidUntilMs is the time before which no block takes a peer's delivery, by the intake rate in its terms.
	PaidUntilMs(peer string) int64
	// Rehearse gives the next block's answer to each of a run of deliveries.
	Rehearse() func(delivery *txn.Tx) error
	// NextSequence is zero for a session that is forgotten.
	NextSequence(txn.Session) uint64
}

// Pool is the waiting transactions. It is not safe for concurrent use.
type Pool struct {
	config   Config
	state    State
	registry *registry.Registry

	// The slices fix the order, which is that of registration.
	lanes    []*lane
	signers  []*signer
	byPeer   map[string]*lane
	bySigner map[registry.Key]*signer
	// records is the queue of other members' records.
	records queue
	// mark is what the state's Moved gave.
	mark route.Hash
	// delivered is the load of all lanes.
	delivered load
	// crowded means that more steps waited for the last block than it holds.
	crowded bool
	// room is as in SetRoom, and taken the work that the last block took out of all queues.
	room, taken int
	// rebuilds counts the times that the queues were run again, after which no stage is of use.
	rebuilds int
}

type entry struct {
	tx *txn.Tx
	load
	// blocks counts those that were made while it waited for room.
	blocks int
	// rehearsed is set once it has waited or passed a rehearsal. If it fails in a block after all, its lane lapses.
	rehearsed bool
}

type queue struct {
	entries []entry
	load
	// waited counts the blocks in a row that left the first entry here, and spurned those that had room for it.
	waited, spurned int
	// taken is the work that the last block took out of it.
	taken int
}

func (q *queue) push(e entry) {
	q.entries = append(q.entries, e)
	q.load = q.plus(e.load)
}

// A lane is the queue of one incoming route.
type lane struct {
	queue
	peer             string
	maxDeliveryBytes uint64
	included         uint64
	pending          route.Receiver
	// frozen also holds while evidence of a fork waits here: nothing after it could take effect.
	frozen bool
	// keyless says that the state has no encryption key of the peer.
	keyless bool
	// current says that the lane has had no entry since it was read, and that the state has not moved its receiver.
	current bool
	// reread says that it has been read since TakeMoved last gave it.
	reread bool
	// stage, if set, has had the first entries. rehearsing says that a candidate has taken it away.
	stage      *stage
	rehearsing bool
}

// A signer is the queue of one gateway or admin. Its sessions share it, in order of arrival.
type signer struct {
	queue
	// next holds the sessions that have a batch in the queue.
	next map[txn.Session]uint64
}

// New returns an empty pool on the state.
func New(config Config, state State) *Pool {
	p := &Pool{config: config}
	p.adopt(state)
	p.rebuild(nil)
	return p
}

// Advance moves the pool to the state after one more block, which may hold transactions that the pool
// never saw. It drops those that can no longer take effect, and the queues that have lapsed.
func (p *Pool) Advance(state State) {
	p.adopt(state)
	queues := p.queues()
	heads := make([]*txn.Tx, len(queues))
	steps := 0
	for i, q := range queues {
		steps, q.taken = steps+q.steps, q.work()
		for j := range q.entries {
			q.entries[j].blocks++
		}
		if len(q.entries) > 0 {
			heads[i] = q.entries[0].tx
		}
	}
	p.crowded = steps > p.config.BlockSteps
	p.rebuild(nil)
	for _, l := range p.lanes {
		if len(l.entries) > 0 && p.waitsOnItself(l.peer) {
			l.entries[0].blocks = 0
		}
	}
	p.taken = 0
	for _, q := range queues {
		q.taken -= q.work()
		p.taken += q.taken
	}
	// Another proposer's room may be smaller than this node's.
	lapsed, wasFull := false, p.room > 0 && p.taken >= p.room/2
	for i, q := range queues {
		if len(q.entries) == 0 || q.entries[0].tx != heads[i] || i < len(p.lanes) && p.IsHeld(p.lanes[i].peer) {
			q.waited, q.spurned = 0, 0
			continue
		}
		if q.waited, q.spurned = q.waited+1, q.spurned+1; wasFull {
			q.spurned = 0
		}
		if q.spurned >= LapseBlocks {
			*q, lapsed = queue{}, true
		}
	}
	if lapsed {
		p.rebuild(nil)
	}
}

// IsHeld is as in Config.
func (p *Pool) IsHeld(peer string) bool { return p.config.IsHeld != nil && p.config.IsHeld(peer) }

// waitsOnItself reports whether an empty block would leave a peer's delivery out too. That crowds nobody (R30).
func (p *Pool) waitsOnItself(peer string) bool {
	return p.IsHeld(peer) || p.config.NowMs != nil && p.state.PaidUntilMs(peer) > p.config.NowMs()
}

// Rewind moves the pool back to an earlier state. The orphans, transactions of the lost blocks in
// their old order, go ahead of those that wait. They are taken whatever the room, since a ledger has
// only so many blocks that are not final.
func (p *Pool) Rewind(state State, orphans []*txn.Tx) {
	p.adopt(state)
	for _, tx := range slices.Backward(orphans) {
		if q := p.queueOf(tx.Raw); q != nil {
			q.entries = slices.Insert(q.entries, 0, entry{tx: tx, load: loadOf(tx)})
		}
	}
	p.rebuild(nil)
}

// Drop removes transactions, and those that depended on them.
func (p *Pool) Drop(lost []*txn.Tx) {
	set := make(map[*txn.Tx]bool, len(lost))
	for _, tx := range lost {
		set[tx] = true
	}
	p.rebuild(set)
}

// adopt takes a new state, and keeps the queues of the peers and signers that its registry has.
func (p *Pool) adopt(state State) {
	p.state = state
	if current := state.Registry(); current != p.registry {
		p.adoptRegistry(current)
	}
	moved, all, mark := state.Moved(p.mark)
	p.mark = mark
	for _, peer := range moved {
		p.byPeer[peer].current = false
	}
	if all {
		for _, l := range p.lanes {
			l.current = false
		}
	}
}

func (p *Pool) adoptRegistry(current *registry.Registry) {
	if p.registry == nil || !registry.Shared(current.Peers, p.registry.Peers) {
		p.adoptPeers(current.Peers)
	}
	oldSigners := p.bySigner
	p.registry, p.signers, p.bySigner = current, nil, map[registry.Key]*signer{}
	var admins []registry.Node
	for _, admin := range current.Admins() {
		admins = append(admins, registry.Node{Key: admin.Key})
	}
	for _, node := range append(admins, current.Gateways...) {
		if p.bySigner[node.Key] != nil {
			continue
		}
		s := oldSigners[node.Key]
		if s == nil {
			s = &signer{next: map[txn.Session]uint64{}}
		}
		p.signers, p.bySigner[node.Key] = append(p.signers, s), s
	}
}

func (p *Pool) adoptPeers(peers []registry.Peer) {
	old := p.byPeer
	p.lanes, p.byPeer = nil, make(map[string]*lane, len(peers))
	for _, peer := range peers {
		l := old[peer.Name]
		if l == nil {
			l = &lane{peer: peer.Name}
		}
		l.maxDeliveryBytes = peer.Accept.DeliveryBytes
		p.lanes, p.byPeer[peer.Name] = append(p.lanes, l), l
	}
}

// rebuild runs every queue on the state again, without the lost transactions.
func (p *Pool) rebuild(lost map[*txn.Tx]bool) {
	p.delivered, p.rebuilds = load{}, p.rebuilds+1
	p.rebuildRecords(func(e entry) bool { return !lost[e.tx] })
	for _, l := range p.lanes {
		if l.stage = nil; l.current && len(l.entries) == 0 {
			continue
		}
		l.pending, l.frozen, _ = p.state.Receiver(l.peer)
		// The lane may outlast the state, whose memory its root must not hold on to.
		l.pending.Root.Data = bytes.Clone(l.pending.Root.Data)
		l.included, l.current, l.reread = l.pending.Cursor.Segment, true, true
		l.keyless = l.pending.Key == route.HeldKey{}
		for _, e := range l.empty() {
			if e.rehearsed = true; !lost[e.tx] && !l.frozen {
				_ = p.extend(l, e) // whatever the error, the delivery is no longer of use
			}
		}
	}
	for _, s := range p.signers {
		clear(s.next)
		for _, e := range s.empty() {
			if !lost[e.tx] && e.tx.Batch.Sequence == p.NextSequence(e.tx.Batch.Session) && e.tx.Batch.Sequence > 0 {
				s.extend(e)
			}
		}
	}
}

func (q *queue) empty() []entry {
	entries := q.entries
	q.entries, q.load = nil, load{}
	return entries
}

// receiverFor returns what a delivery is to be checked against. One that ends at a segment which the
// state has is compared with the link taken then: a source restored from a backup forks there (R15).
func (p *Pool) receiverFor(l *lane, d *route.Delivery) route.Receiver {
	if last := d.Seal.Head.Segment; last <= l.included && last < l.pending.Cursor.Segment {
		return p.state.Rewound(l.peer, last)
	}
	return l.pending
}

// extend queues a delivery that continues the pending cursor, or proves a fork. It cuts off the segments
// that the ledger has, so that a relay cannot fill blocks with them.
func (p *Pool) extend(l *lane, e entry) error {
	l.current = false
	if e.tx.Announcement != nil {
		return p.extendKey(l, e)
	}
	intake, err := p.receiverFor(l, e.tx.Delivery).Check(p.config.Verifiers, e.tx.Delivery)
	forks := errors.Is(err, route.ErrFork)
	if err != nil && !forks {
		return err
	}
	if p.state.Pardons(&e.tx.Delivery.Seal, intake.AttestedMs) {
		if forks {
			return errPardonedFork
		} else if !e.rehearsed {
			return errUnrehearsed
		}
	}
	if forks {
		l.frozen = true
	} else {
		if len(intake.Fresh) < len(e.tx.Delivery.Bodies) {
			rest, raw := e.tx.Delivery.After(l.pending.Cursor.Segment)
			e.tx = &txn.Tx{Raw: raw, Delivery: rest}
			e.load = loadOf(e.tx)
		}
		l.pending = intake.Next
	}
	l.push(e)
	p.delivered = p.delivered.plus(e.load)
	return nil
}

// extendKey queues a later key or an opening among the peer's deliveries, which may change its trust root.
func (p *Pool) extendKey(l *lane, e entry) error {
	next, err := l.pending.Hear(p.config.Verifiers, e.tx.Announcement)
	if err != nil {
		return err
	}
	// A block may run its deliveries first, so none is taken under an opening's root until that is in the state.
	if !e.tx.Announcement.IsOpening() {
		l.pending = next
	} else if slices.ContainsFunc(l.entries, entry.isOpening) {
		return route.ErrReplay
	}
	l.push(e)
	p.delivered = p.delivered.plus(e.load)
	return nil
}

func (s *signer) extend(e entry) {
	s.push(e)
	s.next[e.tx.Batch.Session] = e.tx.Batch.Sequence + 1
}

func (p *Pool) queues() []*queue {
	queues := make([]*queue, 0, len(p.lanes)+1+len(p.signers))
	for _, l := range p.lanes {
		queues = append(queues, &l.queue)
	}
	queues = append(queues, &p.records)
	for _, s := range p.signers {
		queues = append(queues, &s.queue)
	}
	return queues
}

// queueOf returns the queue that an encoded transaction belongs in, or nil.
func (p *Pool) queueOf(raw []byte) *queue {
	if len(raw) > 0 && raw[0] == member.Tag {
		return &p.records
	}
	if session, _, err := txn.Peek(raw); err == nil && p.bySigner[session.Signer] != nil {
		return &p.bySigner[session.Signer].queue
	}
	if l := p.byPeer[route.SourceOf(raw)]; l != nil {
		return &l.queue
	}
	if a, err := route.DecodeAnnouncement(raw); err == nil && p.byPeer[a.Ledger] != nil {
		return &p.byPeer[a.Ledger].queue
	}
	return nil
}

// QueueOf names the queue that an encoded transaction would wait in. Order matters only within a queue.
func QueueOf(raw []byte) string {
	if session, _, err := txn.Peek(raw); err == nil {
		return string(session.Signer[:])
	}
	if a, err := route.DecodeAnnouncement(raw); err == nil {
		return a.Ledger
	}
	return route.SourceOf(raw)
}

// Find returns the waiting transaction with this encoding, or nil.
func (p *Pool) Find(raw []byte) *txn.Tx {
	if q := p.queueOf(raw); q != nil {
		for _, e := range q.entries {
			if bytes.Equal(e.tx.Raw, raw) {
				return e.tx
			}
		}
	}
	return nil
}

// Pending lists every transaction, in an order in which another pool would admit them.
func (p *Pool) Pending() []*txn.Tx {
	var txs []*txn.Tx
	for _, q := range p.queues() {
		for _, e := range q.entries {
			txs = append(txs, e.tx)
		}
	}
	return txs
}

// PassedOver names the peers with a delivery for which a block had no room. The first block that a delivery waits
// through says nothing, since it may have been cut before the delivery came.
func (p *Pool) PassedOver() (peers []string) {
	for _, l := range p.lanes {
		if len(l.entries) > 0 && l.entries[0].blocks > 1 {
			peers = append(peers, l.peer)
		}
	}
	return peers
}

// Size returns the number of transactions that need a block, and their bytes. A peer's first key needs none: it is used
// from the pool, and goes with the next block. A later key does, since the one before may have leaked.
func (p *Pool) Size() (transactions, size int) {
	for _, q := range p.queues() {
		transactions, size = transactions+len(q.entries), size+q.bytes
	}
	for _, l := range p.lanes {
		if l.keyless && len(l.entries) == 1 && l.entries[0].tx.Announcement != nil && !l.entries[0].isOpening() {
			transactions, size = transactions-1, size-l.bytes
		}
	}
	return transactions, size
}

// Due is Size, less the routes that are held.
func (p *Pool) Due() (transactions, size int) {
	transactions, size = p.Size()
	for _, l := range p.lanes {
		if len(l.entries) > 0 && p.IsHeld(l.peer) {
			transactions, size = transactions-len(l.entries), size-l.bytes
		}
	}
	return max(transactions, 0), max(size, 0)
}

// NextSequence is the session's first sequence that is in neither a block nor the pool.
func (p *Pool) NextSequence(session txn.Session) uint64 {
	if s := p.bySigner[session.Signer]; s != nil {
		if next, waiting := s.next[session]; waiting {
			return next
		}
	}
	return p.state.NextSequence(session)
}

// WaitingSequence is the session's first sequence that is in no block.
func (p *Pool) WaitingSequence(session txn.Session) uint64 { return p.state.NextSequence(session) }

// Route is the progress of one incoming route.
type Route struct {
	Peer string
	// Included is the last segment in a block, and Pending the last in a block or the pool.
	Included uint64
	Pending  route.Cursor
	// Root must attest the segment after Pending.
	Root         route.TrustRoot
	Frozen, Full bool
	// Key is the last that the peer announced, in a block or the pool.
	Key route.Key
}

// Route returns the route from a peer, if that is registered.
func (p *Pool) Route(peer string) (Route, bool) {
	l := p.byPeer[peer]
	if l == nil {
		return Route{}, false
	}
	return p.route(l), true
}

// Routes returns the route from every peer.
func (p *Pool) Routes() []Route {
	routes := make([]Route, len(p.lanes))
	for i, l := range p.lanes {
		routes[i] = p.route(l)
	}
	return routes
}

// TakeMoved returns the routes that New, Advance, Rewind or Drop may have changed since it was last called.
func (p *Pool) TakeMoved() (routes []Route) {
	for _, l := range p.lanes {
		if l.reread {
			routes, l.reread = append(routes, p.route(l)), false
		}
	}
	return routes
}

func (p *Pool) route(l *lane) Route {
	return Route{l.peer, l.included, l.pending.Cursor, l.pending.Root, l.frozen, p.laneFull(l), l.pending.Key.Key}
}
