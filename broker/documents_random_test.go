package broker_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// paperwork is a random history of calls and results with documents, quotas, periods, erasures and clocks.
type paperwork struct {
	offices
	*rand.Rand
	refs  document.Refs
	made  map[*brokertest.Ledger]*broker.Block
	saved int
	// lived is the time that has really passed at customs, and ended when each copy was last in a verdict there.
	lived    time.Duration
	ended    map[string]time.Duration
	erasures int
}

const (
	paperQuota  = 40
	paperPeriod = 3 * time.Minute
)

var paperServices = []string{"mirror", broker.Echo, broker.Worker}

func newPaperwork(t *testing.T, seed uint64, rules uint32) *paperwork {
	p := &paperwork{
		Rand: rand.New(rand.NewPCG(seed, 0)), made: map[*brokertest.Ledger]*broker.Block{},
		ended: map[string]time.Duration{},
	}
	p.offices = newOfficesUnder(t, rules, nil, map[string]contract.Contract{"mirror": {
		ReadsAttachments: true,
		Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) {
			for _, ref := range p.refs {
				if p.IntN(len(p.refs)) < 3 {
					_ = ctx.Attach(contract.Attachment{ID: ref.ID.String()}) // The service may not have it.
				}
			}
			return nil, nil
		},
	}})
	for _, l := range p.all {
		l.Begun = func(b *broker.Block) { p.made[l] = b }
		setQuota(l, registry.AllPeers, paperQuota)
	}
	for _, service := range paperServices {
		setPeriod(p.customs, service, paperPeriod)
	}
	return p
}

func (p *paperwork) someRefs() (refs document.Refs) {
	if len(p.refs) < 3 || p.IntN(4) == 0 {
		p.refs = append(p.refs, sized(fmt.Sprint("document ", len(p.refs)), 1+p.Uint64N(9)))
	}
	for range p.IntN(4) {
		if ref := p.refs[max(0, len(p.refs)-1-p.IntN(10))]; !refs.Has(ref.ID) {
			refs = append(refs, ref)
		}
	}
	return refs
}

func (p *paperwork) call() txn.Op {
	op := attaching(fmt.Sprint("k", p.IntN(1e9)), "customs/"+paperServices[p.IntN(3)], p.someRefs()...)
	op.Lane, op.Timeout, op.Long = uint8(p.IntN(3)), time.Duration(1+p.IntN(90))*time.Second, p.IntN(5) == 0
	if p.IntN(9) == 0 {
		op.SetLegs([]contract.Leg{{To: txn.AddressOf("bank/echo")}, {To: txn.AddressOf("customs/echo")}})
		op.Attachments = document.ListsOf(p.someRefs(), p.someRefs())
	}
	return op
}

// chores are some of what a ledger's gateways and apps may do.
func (p *paperwork) chores(l *brokertest.Ledger) []txn.Op {
	service := paperServices[1+p.IntN(2)]
	if l == p.customs {
		service = paperServices[p.IntN(3)]
	}
	ops := []txn.Op{{Kind: txn.Document, Action: txn.Expire, Service: service}}
	if refs := p.someRefs(); len(refs) > 0 && p.IntN(3) == 0 {
		ops = append(ops, onDocument(txn.Erase+txn.Action(p.IntN(2)), service, refs[0]))
	}
	for _, news := range l.Arrivals() {
		if fate := p.IntN(24); fate == 0 {
			news.Action, news.Body = txn.Troubled+txn.Action(p.IntN(3)), nil
		} else if fate > 8 {
			continue
		}
		ops = append(ops, news)
	}
	return ops
}

// block makes one of what the others have sent and of some operations, and checks the account.
func (p *paperwork) block(l *brokertest.Ledger, ops ...txn.Op) {
	var transactions [][]byte
	for _, other := range p.all {
		if other != l {
			transactions = append(transactions, other.Pending(l)...)
		}
	}
	block := l.Step(append(transactions, l.Sign("gateway", ops...))...)
	if err := p.made[l].Audit(l.State); err != nil || block.Due != l.View().Due() {
		p.Fatalf("after block %d of %s: %v", l.Env.Height, l.Name, err)
	}
	for _, result := range block.Results {
		if result.Code == event.Saved && l == p.port {
			p.saved++
		}
	}
	if l == p.customs {
		p.checkCustoms(block)
	}
}

// checkCustoms fails if a call was executed without its documents, or a period has ended early.
func (p *paperwork) checkCustoms(block brokertest.Block) {
	p.lived += p.customs.Env.Interval
	log := p.customs.Documents(&ledgerv1.DocumentsRequest{ErasuresFrom: uint64(p.erasures + 1)}).Erasures
	for _, e := range log {
		if p.erasures++; e.By == "~period" && p.lived-p.ended[e.Service+e.Id] < paperPeriod {
			p.Fatalf("%v came %v after the last call", e, p.lived-p.ended[e.Service+e.Id])
		}
	}
	for _, verdict := range p.verdicts(block) {
		for _, ref := range slices.Concat(verdict.Attachments, verdict.ResultAttachments) {
			if p.ended[verdict.Pair.To+ref.ID.String()] = p.lived; !recordAt(p.customs, verdict.Pair.To, ref).Held {
				p.Fatalf("the verdict %+v names a document that its service lacks", verdict)
			}
		}
	}
}

func (p *paperwork) setQuota(l *brokertest.Ledger, bytes uint64) {
	if setQuota(l, registry.AllPeers, bytes); l == p.customs {
		p.checkCustoms(l.Blocks[len(l.Blocks)-1])
	}
}

func (p *paperwork) wait(d time.Duration) {
	p.pass(d)
	p.lived += d
}

func (p *paperwork) step(guarded bool) {
	switch l := p.all[p.IntN(3)]; p.IntN(40) {
	case 0:
		p.wait(time.Duration(p.IntN(120)) * time.Second)
	case 1:
		if p.IntN(8) == 0 {
			p.wait(7 * 24 * time.Hour)
		}
	case 2:
		if p.pass(time.Hour); guarded {
			p.customs.Env.Doubt = []broker.Doubt{{Leapt: time.Hour}, {Unseen: time.Hour}}[p.IntN(2)]
		} else {
			p.lived += time.Hour
		}
	case 3, 4:
		p.setQuota(l, p.Uint64N(4*paperQuota))
	}
	p.block(p.port, append(p.chores(p.port), p.call(), p.call())...)
	p.block(p.customs, p.chores(p.customs)...)
	ops := p.chores(p.all[2])
	p.block(p.all[2], append(ops, attaching(fmt.Sprint(p.IntN(1e9)), "customs/echo", p.someRefs()...))...)
}

// Half of the histories begin under rules 7, and change them with transfers under way.
func TestA5TheAccountOfDocumentsBalancesInRandomHistories(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const steps = 120
			rules := document.Rules + uint32(seed%2)
			p := newPaperwork(t, seed, rules)
			for i := range steps {
				if i == steps/2 {
					for _, l := range p.all {
						if block := raise(l); l == p.customs {
							p.checkCustoms(block)
						}
					}
				}
				p.step(i > steps/2 || rules > document.Rules)
			}
			p.finish()
		})
	}
}

// finish lets all end. Nothing may then be wanted, lent or in use, and the period must have taken every copy.
func (p *paperwork) finish() {
	for _, l := range p.all {
		p.setQuota(l, 1<<20)
	}
	for i := range 40 {
		if i%10 == 5 {
			p.wait(7 * 24 * time.Hour)
		}
		for _, l := range p.all {
			ops := l.Arrivals()
			for _, service := range paperServices {
				ops = append(ops, txn.Op{Kind: txn.Document, Action: txn.Expire, Service: service})
			}
			p.block(l, ops...)
		}
	}
	if outcomes := len(p.port.Outcomes()) - 1; outcomes != p.saved {
		p.Errorf("%d of %d calls have outcomes", outcomes, p.saved)
	}
	for _, l := range p.all {
		left := l.Documents(&ledgerv1.DocumentsRequest{Transferring: true}).Transferring
		if left != nil || l.View().Due() {
			p.Errorf("%s has work left, or transfers with %v", l.Name, left)
		}
		for _, ref := range p.refs {
			if p.expect(l, onDocument(txn.Erase, broker.Echo, ref), event.Done); recordAt(l, "mirror", ref).Held {
				p.Errorf("%s has outlasted its period", ref.ID)
			}
		}
	}
}
