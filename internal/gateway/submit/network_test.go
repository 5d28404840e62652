package submit

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A network is a queueing model of members that call one hub. Each has a real Submitter, which gets the blocks that a
// broker would make. It runs in a test's fake time, on one goroutine, so a seed decides everything.
//
// Each route is a queue, and the routes take turns at the hub. Payments then queue for the hub's one worker, which
// takes them in any order, as its pairs' turns do. Notes are decided as they get in.
type network struct {
	*testing.T
	// random draws the load, and choices the rest, so that every design is offered the same calls.
	random, choices *rand.Rand
	block           time.Duration
	members         []*member
	conditions
	// atWorker has the payments that have got in. hubSpare and workerSpare are what is left of their rates.
	atWorker              []*modelledCall
	hubSpare, workerSpare float64
	turn                  int
	began                 time.Time
	calls                 []*modelledCall
}

// conditions may change from block to block. Rates are calls a second.
type conditions struct {
	// payments and notes are what each member offers. The first offers so many more.
	payments, notes, morePayments, moreNotes float64
	// hub and worker are what those pass, and granted is what the hub's blocks would hold.
	hub, worker, granted float64
	// way is the time from one ledger's block to the other.
	way time.Duration
	// unstated says that nobody knows of the queues, as at a slow link, or a worker that names no concurrency.
	unstated bool
	// The hub makes no blocks while it is down. While the members are, their apps keep their calls.
	hubDown, membersDown bool
}

const paymentTimeout, noteTimeout = 10 * time.Second, 10 * time.Minute

type modelledCall struct {
	from                 *member
	payment              bool
	sent, saved, arrives time.Time
	// ended is when its app heard of its refusal or its outcome.
	ended            time.Time
	refused, expired bool
}

type member struct {
	*Submitter
	box *Mailbox
	// unsent wait at the app, onRoute for the hub, and words are the hub's segments on their way back.
	unsent   []int
	onRoute  []*modelledCall
	words    []word
	receipts []*modelledCall
	// open and openPayments count the saved calls without a receipt, and heard says that the hub has taken some in.
	open, openPayments int
	heard              bool
}

// A word is what one of the hub's blocks says to a member.
type word struct {
	arrives         time.Time
	receipts        []*modelledCall
	grant           float64
	behind, swamped bool
	undecided       int
}

func newNetwork(t *testing.T, seed uint64, members int, block time.Duration, c conditions) *network {
	n := &network{T: t, random: rand.New(rand.NewPCG(seed, 0)), block: block, conditions: c, began: time.Now()}
	n.choices = rand.New(rand.NewPCG(seed, 1))
	for range members {
		n.members = append(n.members, &member{box: NewMailbox(new(Usage))})
	}
	n.restartGateways()
	return n
}

// restartGateways has them forget all. What they held goes back to the apps.
func (n *network) restartGateways() {
	for _, m := range n.members {
		m.Submitter, m.unsent = newSubmitter(nil, LimitsFor(20000, 32<<20, n.block, 0)), nil
	}
	for position, call := range n.calls {
		if call.saved.IsZero() && !call.refused {
			call.from.unsent = append(call.from.unsent, position)
		}
	}
}

func (n *network) run(span time.Duration) {
	for range span / n.block {
		for i, m := range n.members {
			payments, notes := n.payments, n.notes
			if i == 0 {
				payments, notes = payments+n.morePayments, notes+n.moreNotes
			}
			n.offer(m, payments, notes)
		}
		if time.Sleep(n.block); !n.hubDown {
			n.hubBlock()
		}
		for _, m := range n.members {
			if !n.membersDown {
				n.memberBlock(m)
			}
		}
	}
}

func (n *network) offer(m *member, payments, notes float64) {
	for at := n.random.ExpFloat64(); at < (payments+notes)*n.block.Seconds(); at += n.random.ExpFloat64() {
		call := &modelledCall{from: m, payment: n.random.Float64()*(payments+notes) < payments, sent: time.Now()}
		m.unsent, n.calls = append(m.unsent, len(n.calls)), append(n.calls, call)
	}
	for ; len(m.unsent) > 0 && !n.membersDown; m.unsent = m.unsent[1:] {
		position := m.unsent[0]
		op := txn.Op{Kind: txn.Send, Key: strconv.Itoa(position), Service: n.calls[position].service()}
		op.Peer, op.Timeout = contract.Address{Ledger: "hub", Service: op.Service}, n.calls[position].timeout()
		m.Add(m.box, uint64(position), []Entry{{Op: op}})
	}
}

func (c *modelledCall) service() string {
	if c.payment {
		return "pay"
	}
	return "note"
}

func (c *modelledCall) timeout() time.Duration {
	if c.payment {
		return paymentTimeout
	}
	return noteTimeout
}

func (m *member) hasArrival() bool {
	return len(m.onRoute) > 0 && !m.onRoute[0].arrives.After(time.Now())
}

func (n *network) hubBlock() {
	n.hubSpare = min(n.hubSpare, 1) + n.hub*n.block.Seconds()
	for idle := 0; n.hubSpare >= 1 && idle < len(n.members); n.turn++ {
		m := n.members[n.turn%len(n.members)]
		if idle++; !m.hasArrival() {
			continue
		}
		call := m.onRoute[0]
		m.onRoute, m.heard, idle, n.hubSpare = m.onRoute[1:], true, 0, n.hubSpare-1
		if call.payment {
			n.atWorker = append(n.atWorker, call)
		} else {
			call.decide()
		}
	}
	n.atWorker = slices.DeleteFunc(n.atWorker, func(c *modelledCall) bool { return c.isOverdue() && c.decide() })
	for n.workerSpare = min(n.workerSpare, 1) + n.worker*n.block.Seconds(); n.workerSpare >= 1 && len(n.atWorker) > 0; {
		// It takes any of the older half.
		i := n.choices.IntN(len(n.atWorker)/2 + 1)
		n.atWorker[i].decide()
		n.atWorker, n.workerSpare = slices.Delete(n.atWorker, i, i+1), n.workerSpare-1
	}
	undecided := map[*member]int{}
	for _, call := range n.atWorker {
		undecided[call.from]++
	}
	for _, m := range n.members {
		if !m.heard && len(m.receipts) == 0 {
			continue
		}
		w := word{arrives: time.Now().Add(n.way), receipts: m.receipts, grant: n.granted, undecided: undecided[m]}
		if w.behind, w.swamped = m.hasArrival() && !n.unstated, !n.unstated; w.behind {
			w.grant = n.hub
		}
		m.words, m.receipts, m.heard = append(m.words, w), nil, false
	}
}

func (c *modelledCall) isOverdue() bool { return time.Since(c.saved) > c.timeout() }

func (c *modelledCall) decide() bool {
	c.expired, c.from.receipts = c.isOverdue(), append(c.from.receipts, c)
	return true
}

// memberBlock saves all that the gateway has signed, and takes the hub's words.
func (n *network) memberBlock(m *member) {
	m.sign()
	var results []byte
	for i, b := range m.session.open {
		answer := event.BatchResult{Session: m.session.id, Sequence: m.session.first + uint64(i)}
		for _, t := range b.tickets {
			call := n.calls[t.position]
			call.saved, call.arrives = time.Now(), time.Now().Add(n.way)
			answer.Results, m.onRoute = append(answer.Results, event.Result{Code: event.Saved}), append(m.onRoute, call)
			if m.open++; call.payment {
				m.openPayments++
			}
		}
		results = answer.AppendTo(results)
	}
	if err := m.Settle(n.hear(m), results); err != nil {
		n.Fatal(err)
	}
	for _, reply := range m.box.Take() {
		if call := n.calls[reply.Position]; reply.Failure != nil {
			call.refused, call.ended = true, time.Now()
		}
	}
}

// hear makes a block's outcomes and notices as broker/backlog.go does.
func (n *network) hear(m *member) *ledgerv1.Block {
	block := &ledgerv1.Block{}
	var last *word
	whole, worker, receipts := event.Queue{}, event.Queue{Callee: "pay"}, 0
	for ; len(m.words) > 0 && !m.words[0].arrives.After(time.Now()); m.words = m.words[1:] {
		last = &m.words[0]
		for _, call := range last.receipts {
			outcome := event.Outcome{Timed: true, TimeoutMs: call.timeout().Milliseconds()}
			outcome.Place = event.Place{Peer: "hub", Pair: route.Pair{To: call.service()}}
			block.Outcomes, call.ended, receipts = outcome.AppendTo(block.Outcomes), time.Now(), receipts+1
			if m.open--; call.payment {
				m.openPayments--
			}
			if !call.expired {
				if whole.Passed++; call.payment {
					worker.Passed++
				}
			}
		}
	}
	if last == nil {
		return block
	}
	block.Notices = n.grantNotice(last.grant)
	whole.Open, worker.Open = uint64(max(0, m.open-last.undecided)), uint64(m.openPayments)
	if last.behind {
		whole.Waiting = whole.Open
	}
	if last.swamped {
		worker.Waiting = min(worker.Open, uint64(last.undecided))
	}
	for _, q := range []event.Queue{worker, whole} {
		if (q.Callee == "" || last.undecided > 0) && int(q.Open)+receipts >= 4 {
			block.Notices = (&event.Notice{Kind: event.Backlog, Peer: "hub", Queue: q}).AppendTo(block.Notices)
		}
	}
	return block
}

func (n *network) grantNotice(rate float64) []byte {
	each := 1 + uint64(rate)/uint64(max(4, len(n.members)))
	return event.AppendGrant(nil, "hub", route.Grant{Calls: each, Bytes: each << 10})
}
