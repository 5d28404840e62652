package broker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Why Apply turns a transaction down, beside the errors of route.Receiver.
var (
	ErrUnknownSigner    = errors.New("the signer is not a gateway or the admin of this ledger")
	ErrOutOfTurn        = errors.New("the batch is not the next of its session")
	ErrForgottenSession = errors.New("the batch's session is forgotten")
	ErrNoRoom           = errors.New("the block has no room for the transaction")
	ErrOverRate         = fmt.Errorf("%w: the source is over the intake rate in the terms", ErrNoRoom)
	ErrUnknownPeer      = errors.New("the source is not a registered peer")
	ErrFrozen           = errors.New("the source is frozen")
	ErrPardoned         = errors.New("the source contradicts itself here, but did so before it was thawed")
	ErrTooLarge         = errors.New("the delivery is over the size in the terms")
)

// Env is what the engine says about a block.
type Env struct {
	// Height counts from 1.
	Height uint64
	Time   time.Time
	// Clock, if set, is the ledger's clock, which may fall and must be the same on all nodes. Time is then that of
	// View.BlockTime.
	Clock time.Time
	// Doubt must be the same on all nodes too. An engine whose time rests on many machines' clocks may leave it out.
	Doubt Doubt
	// Interval is the usual time between blocks, which turns rates into amounts.
	Interval time.Duration
	// Finality is how long a block waits before apps and workers are shown it.
	Finality time.Duration
	// Steps, at least 2, is the block's capacity. Bytes bounds what its handlers produce; the engine
	// itself bounds the bytes of its transactions.
	Steps, Bytes int
	// FollowsPace says that the engine takes those three from the registry, once an admin has set them there.
	FollowsPace bool
	// Proposal comes from the node that proposed the block, and must be the same on all.
	Proposal Proposal
	// Limits bounds the runs of slow services. It too comes from the proposer. It has the limit of each service's
	// queued work, in the registry's order, and then likewise of each Send.
	Limits []Limit
	// Rests come from the proposer too.
	Rests []Rest
	// Orders are the admin's, to skip calls (R23). Any bytes are safe.
	Orders []byte
	// PassedOver names the peers whose deliveries the proposer has seen wait for room (R8). Any names are safe.
	PassedOver []string
	// Unheard comes from the proposer too.
	Unheard Unheard
	// Allow, if set, takes the place of Limits. It may read a clock, so it is only for a block that no other node runs.
	Allow func(Work) Allowance
	// CheckRotation, if set, refuses a trust root that the engine could not move to.
	CheckRotation func(route.TrustRoot) error
	// AfterRun, if set, hears whether each run of a handler takes effect. It is for handlers that write to
	// state which is not the broker's.
	AfterRun func(kept bool)
	// RanOutside, if set, reports whether the run that has just returned could write to such state.
	RanOutside func() bool
	// Effects, if set, is filled in by the time that End returns.
	Effects Effects
	// Account, if set, is filled in by the time of AfterHandlers. It needs Effects.
	Account *Account
	// AfterHandlers, if set, hears when the block will run no more handlers.
	AfterHandlers func()
}

// Stats counts what a block did.
type Stats struct {
	// Steps is Saved + Decided + Applied, and one for each operation that saved nothing.
	Steps, Saved, Decided, Applied int
	TransactionBytes, ProofBytes   int
	// Held pairs and the Backlog of messages in inboxes are what the block leaves behind.
	Held, Backlog uint64
	// Resumed is the steps that held pairs took when they were asked again. Crowded says that the block was then full.
	Resumed int
	Crowded bool
}

// Output is what a block made.
type Output struct {
	// Segments are in order within each route. Statements[i] is the seal of Segments[i]; any seals of older
	// segments follow, and then the claims.
	Segments   []Sealed
	Statements [][]byte
	Events     event.Block
	// Rotation is the trust root that attests all later blocks, if this block changed it.
	Rotation *route.TrustRoot
	// Due means that work is left, so the engine must make another block even with no transactions.
	Due   bool
	Stats Stats
	// Timing is for operators, and may be nil.
	Timing *ledgerv1.Timing
}

// Block is a block being made. It is for one goroutine.
type Block struct {
	state
	*scratch
	store kv.Store
	env   Env
	// nowMs is the block's time. clockMs is for deadlines and trust roots, and is less only while the ledger is ahead.
	nowMs, clockMs int64
	agenda         agenda
	// quotas are in the order of Env.Limits.
	quotas   []quota
	burnt    map[Work]int64
	runaways map[peersWork]int
	// turnOf has the routes of the pair whose head is being tried, or nil.
	turnOf   *peerRoutes
	skipping skipping
	rests    []Rest
	retries  retries
	backlogs backlogs
	granting granting
	outboxes drain
	// summonses are settled at the block's end.
	summonses []summons

	stats     Stats
	timing    *ledgerv1.Timing
	rotation  *route.TrustRoot
	adopted   *route.Key
	resealing []*peerRoutes
	freezes   []route.Freeze
	// moved has the peers whose Receiver the block has changed.
	moved []string
	// toldOfDocuments means that the block has its notice of that kind.
	toldOfDocuments bool
	// rehearsal means that the block has no time, and is never made.
	rehearsal bool
	// produced counts the bytes of the results, payloads, writes and logs that queued work made, and sendsWrote those
	// that operations made beside their own.
	produced, sendsWrote int
	writing              writing
	// worked counts the steps of queued work that were taken before End.
	worked int
	// appointmentTurns is how many more steps may go to timers and abandoned calls.
	appointmentTurns int
	// brokerKeys counts the keys given to handlers' sends.
	brokerKeys uint64
	// settledChild means that an outcome that is not hashed yet has a parent.
	settledChild bool

	// origin is what the calls of the operation being run record in the place of a parent.
	origin []byte
	tokens event.TokenList
	longs  event.LongList

	lastService *service
	handler     handlerContext
	intake      intake
	// decodings is nil until the block has foreseen a call that has a Decode.
	decodings *Decodings
}

// Begin starts a block on a store that has had Genesis.
func (b *Broker) Begin(store kv.Store, env Env) *Block {
	memory := b.takeScratch()
	block := &Block{
		state: b.newState(store, &memory.cache), scratch: memory, store: store, env: env, nowMs: env.Time.UnixMilli(),
	}
	lastRules := block.settings.versions.Rules
	block.adoptVersions()
	block.adoptModules()
	block.adoptPace()
	block.writing = block.newWriting()
	block.readClock()
	block.noteDoubt(lastRules)
	block.noteMarksBegin(lastRules)
	block.advanceStallClock()
	block.quotas = quotasOf(env.Limits, len(block.settings.Services))
	block.readOrders()
	block.readRests()
	block.readUnheard()
	block.agenda = block.readAgenda()
	block.retries.lead = block.retriesLead()
	block.appointmentTurns = (env.Steps + appointmentParts - 1) / appointmentParts
	block.handler.block = block
	block.adoptKey()
	return block
}

// service is nil unless it is registered. A step asks for the same one several times.
func (b *Block) service(name string) *service {
	if b.lastService == nil || b.lastService.Name != name {
		b.lastService = b.settings.services[name]
	}
	return b.lastService
}

func (b *Block) set(key, value []byte) {
	b.store.Set(key, b.arena.clone(value))
	b.value = value
}

// Room is how many more operations the block takes. Waiting calls and receipts that can move have a
// claim on up to half of it, so deliveries should be applied first.
func (b *Block) Room() int {
	claim := b.agenda.claim() + b.appointmentsClaim()
	return max(0, b.env.Steps-int(min(claim, uint64(max(0, b.env.Steps/2-b.worked))))-b.stats.Steps)
}

// Apply runs a transaction. After an error nothing has changed, and it need not be in the block.
func (b *Block) Apply(tx *txn.Tx) (err error) {
	if err := tx.CheckRules(b.settings.versions.Rules); err != nil {
		return err
	}
	var proofBytes int
	switch {
	case tx.Delivery != nil:
		proofBytes, err = tx.Delivery.ProofBytes(), b.deliver(tx)
	case tx.Announcement != nil:
		proofBytes, err = len(tx.Raw), b.takeKey(tx)
	case tx.Record != nil:
		err = b.takeRecord(tx.Record)
	default:
		warm(tx.Raw)
		err = b.runBatch(tx.Batch)
	}
	if err != nil {
		return err
	}
	b.stats.ProofBytes += proofBytes
	b.stats.TransactionBytes += len(tx.Raw)
	return nil
}

func (b *Block) runBatch(batch *txn.Batch) error {
	if signer := batch.Session.Signer; !b.settings.gateways[signer] && !b.settings.IsAdmin(signer) {
		return ErrUnknownSigner
	}
	next := b.nextSequence(batch.Session)
	if next == 0 {
		return ErrForgottenSession
	}
	if batch.Sequence != next {
		return fmt.Errorf("%w: it is %d, and the next is %d", ErrOutOfTurn, batch.Sequence, next)
	}
	if len(batch.Ops) > b.Room() {
		return ErrNoRoom
	}
	b.advanceSession(batch.Session, batch.Sequence)

	b.results = emptied(b.results)
	// A key that one operation replaces must not pass for a gateway's in the next.
	byAdmin := b.settings.IsAdmin(batch.Session.Signer)
	for run := range slices.Chunk(batch.Ops, runSteps) {
		b.runOps(batch, run, byAdmin)
	}
	b.origin = nil
	answer := event.BatchResult{Session: batch.Session, Sequence: batch.Sequence, Results: b.results}
	b.events.Results = answer.AppendTo(b.events.Results)
	return nil
}

func (b *Block) runOps(batch *txn.Batch, ops []txn.Op, byAdmin bool) {
	targets := b.prefetchOps(ops)
	for i := range ops {
		result := b.checkToken(batch, len(b.results), byAdmin)
		if result.Code.Refusal() {
			b.stats.Steps++
			b.results = append(b.results, result)
			continue
		}
		switch op := &ops[i]; op.Kind {
		case txn.Send:
			result = b.send(op, &targets[i])
		case txn.Withdraw:
			result = b.withdraw(op, &targets[i].key)
		case txn.Cancel:
			result = b.cancel(op, &targets[i].key)
		case txn.Vote, txn.Ballot, txn.Sign, txn.Join, txn.Leave, txn.Applied, txn.Swamped, txn.Renew, txn.EarlyBallot,
			txn.Retract, txn.Clear, txn.Keep:
			result = b.work(op)
		case txn.Report:
			result = b.takeReport(op)
		case txn.Complete:
			result = b.complete(op)
		case txn.Invoke:
			result = b.invoke(op)
		case txn.Document:
			result = b.takeDocument(op)
		case txn.Admin:
			result = b.administer(batch.Session.Signer, op.Body)
		}
		if result.Code != event.Saved {
			b.stats.Steps++
		}
		b.results = append(b.results, result)
	}
}

// End does the queued work that fits, cuts segments and writes the block's state. A block with
// nothing to do writes nothing and makes no statement. The Block is then spent.
func (b *Block) End() Output {
	b.workQueued()
	b.tendDocuments()
	b.decodings.close()
	b.dismissUnheard()
	b.finishEffects()
	if b.env.AfterHandlers != nil {
		b.env.AfterHandlers()
	}

	if b.rotation != nil {
		for _, peer := range b.settings.Peers {
			b.routesWith(peer.Name)
		}
	}
	b.measureOutput()
	out := Output{Rotation: b.rotation}
	b.agenda.sealing, b.outboxes = nil, b.drainOf(maps.Values(b.routes), (*peerRoutes).drainsOutboxes)
	for _, peer := range slices.Sorted(maps.Keys(b.routes)) {
		r := b.routes[peer]
		b.surveyLag(r)
		b.seal(r, &out)
		b.reportGrant(r)
		b.reportBacklog(r)
		b.timeSealing(r)
		if r.held.len() > 0 && !slices.Contains(b.agenda.holding, r) {
			b.agenda.holding = append(b.agenda.holding, r)
		}
		b.stats.Held += r.held.len()
		if r.dirty {
			b.saveRoutes(r)
		}
	}
	for _, r := range b.resealing {
		b.reseal(r, &out)
	}
	for _, p := range b.dirtyPairs {
		b.savePair(p)
	}
	b.forget()
	b.saveMoves()
	b.saveSchedule()
	for _, s := range b.dirtyShares {
		b.saveShare(s)
	}
	b.saveStallClock()
	out.Due = b.agenda.due()
	if out.Due {
		b.set(agendaKey, b.agenda.append(b.value[:0]))
	} else if b.store.Get(agendaKey) != nil {
		b.store.Delete(agendaKey)
	}
	out.Due = out.Due || b.documentsDue()

	b.events.Notices = b.tokens.AppendTo(b.events.Notices)
	b.events.Notices = b.longs.AppendTo(b.events.Notices, b.events.Verdicts)
	b.hashEvents()
	b.claimTree(route.OutcomesTopic, &b.outcomes, &out)
	b.claimTree(route.VerdictsTopic, &b.verdicts, &out)
	if b.rotation != nil {
		out.Statements = append(out.Statements, b.claim(route.RotationTopic, b.rotation.Encode()))
	}
	if b.adopted != nil {
		out.Statements = append(out.Statements, b.claim(route.KeyTopic, b.adopted.Append(nil)))
	}
	for _, freeze := range b.freezes {
		out.Statements = append(out.Statements, b.claim(route.FreezeTopic, freeze.Encode()))
	}
	b.stats.Backlog = b.agenda.backlog
	out.Events, out.Stats, out.Timing = b.takeEvents(), b.stats, b.timing
	if len(out.Events.Outcomes) > 0 || len(out.Events.Verdicts) > 0 {
		out.Events.Seed = slices.Clone(b.env.Proposal.Seed[:])
	}
	b.broker.keepScratch(b.scratch, b.stats.Steps)
	b.scratch = nil
	return out
}

func (b *Block) claim(topic route.Topic, value []byte) []byte {
	config := &b.broker.config
	return route.Claim{
		Topic: topic, Network: config.Network, Ledger: config.Ledger, Height: b.env.Height, Value: value,
	}.Statement()
}

func (b *Block) notice(kind event.NoticeKind, peer, text string) {
	notice := event.Notice{Kind: kind, Peer: peer, Text: text}
	b.events.Notices = notice.AppendTo(b.events.Notices)
}

func refuse(code event.Code, format string, args ...any) event.Result {
	return event.Result{Code: code, Detail: fmt.Sprintf(format, args...)}
}
