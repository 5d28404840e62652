package relay

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/api/ferry/muster/v1/musterv1connect"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/transport/ledger"
)

// adoptedFor is how long a relay that has had to adopt one of a ledger's routes watches all the others.
const adoptedFor = 2 * time.Minute

// A post is a ledger that the relay attends. Only the goroutine of Run uses it, but for what never changes and reached.
type post struct {
	relay *relay
	name  string
	nodes []ledger.Node
	// ctx ends when the relay leaves.
	ctx     context.Context
	cancel  context.CancelFunc
	reached atomic.Bool

	rank int
	// A post that is not standing is left at visitUntil, or else when the relay goes off duty.
	standing                             bool
	visitUntil, adoptedUntil, mayHurryAt time.Duration
	// lostAt is since when the relay has been trying all the nodes and reaching none, or zero.
	lostAt, mayReportAt time.Duration
	// unattended are the nodes that the relay has not gone to, and said has the last word of each that it has tried.
	unattended []int
	said       map[int]word
	// link is held while the relay is on duty. It is also held while no node takes the relay in, since it logs why.
	link *link
}

// A word is a node's summons, which is nil while the node is out of reach.
type word struct {
	*musterv1.AttendResponse
	node musterv1connect.MusterServiceClient
}

// post returns the post at a ledger of the topology. The caller owes it a review.
func (r *relay) post(name string) *post {
	if p := r.posts[name]; p != nil {
		return p
	}
	v := r.view.Load()
	p := &post{
		relay: r, name: name, nodes: v.ledgers[name], rank: v.rank(name, r.config.Name),
		unattended: rand.Perm(len(v.ledgers[name])), said: map[int]word{},
	}
	p.ctx, p.cancel = context.WithCancel(r.ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.posts[name] = p
	return p
}

// review acts on all that is known of the post. Any node can put the relay on duty, so no faulty one can keep it off.
func (p *post) review() {
	if p.ctx.Err() != nil {
		return
	}
	now, acting := p.relay.now(), p.rank
	var reached bool
	for _, said := range p.said {
		reached = reached || said.AttendResponse != nil
		if said.GetShortHanded() {
			p.hurry(now)
		}
		if said.GetDuty() == musterv1.Duty_DUTY_CARRY {
			acting = 0
		} else if said.GetDuty() == musterv1.Duty_DUTY_WATCH {
			acting = min(acting, 1)
		}
	}
	if now < p.adoptedUntil {
		acting = min(acting, 1)
	}
	// A relay that has been taken off the roster stays only while no other carries.
	if acting > 0 && !p.relay.view.Load().roster.Has(p.relay.config.Name) {
		acting = p.rank
	}
	stays := p.standing || acting < decide.Watchers
	if !stays && now >= p.visitUntil {
		p.leave()
		return
	}
	if stays {
		p.attendUpTo(len(p.nodes))
	}
	p.noteReach(now, reached)
	failing := !reached && len(p.said) == len(p.nodes)
	p.act(acting, acting < decide.Watchers || p.standing && failing)
}

// act has the relay take a rank on the ledger's routes.
func (p *post) act(rank int, linked bool) {
	if linked && p.link == nil {
		p.link = p.relay.use(p.name)
	}
	if p.link != nil {
		p.link.setRank(rank)
	}
	if !linked {
		p.link.release()
		p.link = nil
	}
}

func (p *post) attendUpTo(nodes int) {
	for len(p.nodes)-len(p.unattended) < nodes {
		index := p.unattended[0]
		p.unattended = p.unattended[1:]
		p.relay.workers.Go(func() { p.attend(index) })
	}
}

func (p *post) leave() {
	p.act(max(p.rank, decide.Watchers), false)
	p.cancel()
	p.relay.mu.Lock()
	defer p.relay.mu.Unlock()
	delete(p.relay.posts, p.name)
}

// hear takes a node's word.
func (p *post) hear(node int, said word) {
	if p.ctx.Err() != nil {
		return
	}
	r := p.relay
	p.said[node] = said
	r.seek(said.GetLost())
	for _, peer := range said.GetOverdue() {
		r.check(way{p.name, peer})
		r.check(way{peer, p.name})
	}
	if p.review(); p.link == nil {
		return
	}
	if said.GetSegment() > 0 {
		p.link.expectHead(said.GetPeer(), said.GetSegment())
	}
	if said.GetKeyReplaced() {
		p.link.announced.replaces.Store(true)
		p.link.spreadKey()
	}
}

// adopted follows a takeover of one of a ledger's routes, by a relay that was not on duty there.
func (r *relay) adopted(source string) {
	if v := r.view.Load(); v.ledgers[source] != nil && v.roster.Has(r.config.Name) {
		p := r.post(source)
		p.adoptedUntil = r.now() + adoptedFor
		p.review()
		p.hurry(r.now())
	}
}
